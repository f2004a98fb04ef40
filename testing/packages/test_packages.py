"""Installs the packages in the folder $PACKAGES as docs/guide/install.md says, and tries them.

The servers go into a throwaway copy of this machine, which needs root.
"""

import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import unittest
from pathlib import Path

HERE = Path(__file__).parent
PACKAGES = Path(os.environ["PACKAGES"])
GUIDE = (HERE / "../../docs/guide/install.md").read_text()

# It bounds a hang, and is not a speed target.
TIMEOUT_S = 120


def guide(heading: str) -> list[str]:
    """The shell commands in a section of the guide."""
    section = GUIDE.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def shell(script: str, prefix=(), **options) -> str:
    command = [*prefix, "bash", "-euo", "pipefail", "-c", script]
    ended = subprocess.run(
        command, check=False, capture_output=True, text=True, timeout=TIMEOUT_S, **options
    )
    if ended.returncode != 0:
        raise AssertionError(f"{script}\nexit {ended.returncode}:\n{ended.stdout}{ended.stderr}")
    return ended.stdout.strip()


def eventually(attempt):
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            return attempt()
        except AssertionError:
            if time.monotonic() > deadline:
                raise
        time.sleep(0.1)


def require(test: unittest.TestCase, is_there, what: str):
    if not is_there:
        test.assertNotEqual(os.environ.get("CI"), "true", f"CI must have {what}")
        test.skipTest(f"it needs {what}")


class Machine:
    """A container with its own systemd, which has the packages in /packages."""

    def __init__(self, test: unittest.TestCase):
        require(
            test, os.geteuid() == 0 and shutil.which("systemd-nspawn"), "root and systemd-nspawn"
        )
        folder = test.enterContext(tempfile.TemporaryDirectory())
        self.console = test.enterContext(tempfile.TemporaryFile("w+"))
        files = {"stdin": subprocess.DEVNULL, "stdout": self.console, "stderr": self.console}
        self.boot = subprocess.Popen([HERE / "machine", folder], **files)
        self.init = eventually(self.find_init)
        test.addCleanup(self.power_off)
        eventually(lambda: self.run("systemctl is-active basic.target"))

    def find_init(self) -> str:
        if self.boot.poll() is not None:
            self.console.seek(0)
            raise RuntimeError(f"the container did not boot:\n{self.console.read()}")
        return shell(
            f"pgrep --exact systemd --parent $(pgrep --exact systemd-nspawn -P {self.boot.pid})"
        )

    def run(self, script: str, folder: str = "/root") -> str:
        enter = ["nsenter", "--target", self.init, "--mount", "--pid", "--net", "--uts", "--ipc"]
        environment = {
            "PATH": "/usr/local/bin:/usr/sbin:/usr/bin",
            "KEELHAUL_CONFIG": "/root/farm/client.toml",
        }
        return shell(f"cd {folder}\n{script}", enter, env=environment)

    def power_off(self):
        # Everything in a container ends with its first process.
        os.kill(int(self.init), signal.SIGKILL)
        self.boot.wait(TIMEOUT_S)


class Packages(unittest.TestCase):
    def test_the_checksums_are_those_of_all_four(self):
        self.assertEqual(shell("sha256sum --check SHA256SUMS", cwd=PACKAGES).count(": OK"), 4)

    def test_the_debian_package_runs_a_cluster_and_leaves_its_data(self):
        machine = Machine(self)
        machine.run(guide("The Debian package")[0], "/packages")
        units = self.run_a_cluster(machine, "/usr")

        processes = f"systemctl show --property MainPID {units}"
        before = machine.run(processes)
        machine.run("dpkg --install /packages/*.deb")
        self.assertEqual(machine.run(processes), before, "an upgrade restarted nodes")

        machine.run("dpkg --purge keelhaul")
        self.assertEqual(set(machine.run(processes).split()), {"MainPID=0"})
        self.assertNotIn("keelhaul", machine.run("find /etc/systemd /usr/bin /usr/lib/systemd"))
        self.assertTrue(machine.run("ls /var/lib/keelhaul/catalog-0-0/data"))

    def test_the_tarball_runs_a_cluster(self):
        machine = Machine(self)
        machine.run("".join(guide("The tarball")), "/packages")
        self.run_a_cluster(machine, "/usr/local")

    def test_the_image_is_whole_and_serves_with_nothing_else(self):
        require(self, os.geteuid() == 0, "root")
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        image = self.enterContext(tarfile.open(next(PACKAGES.glob("*.oci.tar"))))

        def blob(entry: dict) -> bytes:
            body = image.extractfile("blobs/" + entry["digest"].replace(":", "/")).read()
            found = ["sha256:" + hashlib.sha256(body).hexdigest(), len(body)]
            self.assertEqual(found, [entry["digest"], entry["size"]])
            return body

        manifest = json.loads(blob(json.load(image.extractfile("index.json"))["manifests"][0]))
        config = json.loads(blob(manifest["config"]))["config"]
        subprocess.run(["tar", "-xzC", root], input=blob(manifest["layers"][0]), check=True)
        root.chmod(0o755)
        # Both end with the shell, which is the first process of their namespace.
        inside = ["unshare", "--net", "--pid", "--kill-child", f"--mount-proc={root}/proc"]
        (root / "proc").mkdir()
        program = f"chroot --userspec={config['User']} {root} {config['Entrypoint'][0]}"
        store = config["WorkingDir"] + "/store"
        script = f"""ip link set lo up
            {program} serve {store} >/dev/null 2>&1 &
            export KEELHAUL_CONFIG={store}/client.toml
            until {program} mb kh://films 2>/dev/null; do kill -0 $!; sleep 0.1; done
            echo from an image | {program} cp - kh://films/hello >/dev/null
            {program} cat kh://films/hello"""
        self.assertEqual(shell(script, inside), "from an image")

    def run_a_cluster(self, machine: Machine, prefix: str) -> str:
        """Runs all the machines of the example topology on this one, and gives their units."""
        example = f"{prefix}/share/doc/keelhaul/examples/topology.toml"
        machine.run(
            rf"sed -E 's/10\.0\.0\./127.0.0./; s/, data_dir = [^ ]+//' {example} >topology.toml"
        )
        generate, *steps = guide("Running nodes as services")
        machine.run(generate)
        for bundle in machine.run("ls -d /root/bundles/*").split():
            machine.run("".join(steps), bundle)
        units = " ".join(machine.run("cat bundles/*/units").split())
        eventually(lambda: machine.run("keelhaul admin status --timeout 2s"))
        eventually(
            lambda: self.assertEqual(
                set(machine.run(f"systemctl is-active {units}").split()), {"active"}
            )
        )
        machine.run("keelhaul mb kh://films; keelhaul cp $(which keelhaul) kh://films/master")

        # Every node has crashed, and systemd alone brings them back.
        machine.run(f"systemctl kill --signal KILL {units}")
        machine.run("keelhaul cat kh://films/master --timeout 2m | cmp - $(which keelhaul)")
        restarts = lambda: set(machine.run(f"systemctl show --property NRestarts {units}").split())
        eventually(lambda: self.assertEqual(restarts(), {"NRestarts=1"}))
        self.assertEqual(set(machine.run("ps -C keelhaul -o user=").split()), {"keelhaul"})

        # A unit that is stopped must end by itself, and not at its timeout.
        one_machine = " ".join(machine.run("cat bundles/two/units").split())
        machine.run(f"systemctl stop {one_machine}")
        results = machine.run(f"systemctl show --property Result {one_machine}")
        self.assertEqual(set(results.split()), {"Result=success"})
        return units

    def install_for_a_user(self) -> tuple[Path, dict[str, str]]:
        """Puts the program and the wheel in a new folder, and gives an environment that has them."""
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shell(f"{sys.executable} -m venv venv", cwd=folder)
        shell(f"tar -xzf {PACKAGES}/*.tar.gz --strip-components=1", cwd=folder)
        environment = {"PATH": f"{folder}/venv/bin:{folder}/bin:/usr/bin:/bin", "PIP_NO_INDEX": "1"}
        shell(guide("The libraries")[0], cwd=PACKAGES, env=environment)
        return folder, environment

    def test_the_transcoding_example_publishes_once_and_plays(self):
        require(
            self,
            all(map(shutil.which, ["chromium", "curl", "ffmpeg"])),
            "chromium, curl and ffmpeg",
        )
        _, environment = self.install_for_a_user()
        # It ends by itself if it hangs, and then stops all that it has started.
        farm = [HERE / "../../examples/transcode/farm.py"]
        ended = subprocess.run(farm, env=environment, check=False, capture_output=True, text=True)
        self.assertEqual(ended.returncode, 0, ended.stdout + ended.stderr)
        self.assertIn("published once", ended.stdout)

    def test_the_wheel_needs_nothing_else(self):
        folder, environment = self.install_for_a_user()
        environment["KEELHAUL_CONFIG"] = f"{folder}/store/client.toml"
        serve = [folder / "bin/keelhaul", "serve", folder / "store"]
        server = self.enterContext(
            subprocess.Popen(serve, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        )
        self.addCleanup(server.kill)
        eventually(lambda: shell("keelhaul mb kh://films", env=environment))
        program = "import keelhaul; keelhaul.Client().put('films', 'hello', b'from a wheel')"
        shell(f'python -c "{program}"', cwd=folder, env=environment)
        self.assertEqual(shell("keelhaul cat kh://films/hello", env=environment), "from a wheel")
