"""Stands in for the kubelets and for DNS: runs the pods that the control plane has scheduled.

A pod is a process in namespaces of its own, on the image's files, read-only, as the user and with the
arguments and volumes of its spec. It has a new address at each start. There is no container engine, so
no limit, seccomp profile or liveness probe acts.
"""

import base64
import contextlib
import itertools
import os
import shlex
import subprocess
import time
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from plane import Json, Plane

HOSTS_BYTES = 4000


@dataclass
class Running:
    process: subprocess.Popen[bytes]
    address: str
    is_stopping: bool = False
    shown: Json | None = None


class Pods:
    def __init__(self, plane: Plane, namespace: str, root: Path, entrypoint: list[str]):
        self.plane, self.namespace, self.root, self.entrypoint = plane, namespace, root, entrypoint
        self.api, self.folder = f"/api/v1/namespaces/{namespace}", plane.folder
        self.running: dict[str, Running] = {}
        self.numbers = itertools.count(2)
        self.crashes: list[str] = []
        for place in ["proc", "dev"]:
            (root / place).mkdir(exist_ok=True)
        for file in [root / "etc/hosts", root / "dev/urandom", self.folder / "hosts"]:
            file.touch()

    def run(self) -> None:
        while True:
            for pod in self.plane.call("GET", f"{self.api}/pods")["items"]:
                # It may have been deleted or changed since the list was made.
                with contextlib.suppress(urllib.error.HTTPError):
                    if pod["spec"].get("nodeName"):
                        self.attend(pod)
            self.publish_names()
            time.sleep(0.1)

    def attend(self, pod: Json) -> None:
        name, uid = pod["metadata"]["name"], pod["metadata"]["uid"]
        is_deleted = "deletionTimestamp" in pod["metadata"]
        if uid not in self.running:
            self.running[uid] = self.start(pod)
        own = self.running[uid]
        if is_deleted and not own.is_stopping:
            own.is_stopping = True
            own.process.terminate()
        code = own.process.poll()
        phase = "Running" if code is None else "Succeeded" if code == 0 else "Failed"
        is_ready = code is None and not is_deleted and is_ready_at(pod, own.address)
        status = {
            "phase": phase,
            "podIP": own.address,
            "podIPs": [{"ip": own.address}],
            "conditions": [{"type": "Ready", "status": str(is_ready)}],
        }
        if status != own.shown:
            self.plane.call("PATCH", f"{self.api}/pods/{name}/status", {"status": status})
            own.shown = status
            if code or code == 0 and pod["spec"]["restartPolicy"] == "Always" and not is_deleted:
                self.crashes.append(f"{name} has ended with {code}")
        if is_deleted and code is not None:
            now = {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}}
            self.plane.call("DELETE", f"{self.api}/pods/{name}", now)

    def start(self, pod: Json) -> Running:
        spec, number, root = pod["spec"], next(self.numbers), self.root
        container, security = spec["containers"][0], spec["securityContext"]
        volumes = {it["name"]: self.prepare(pod, it) for it in spec["volumes"]}
        steps = [
            f"ip link add eth0 type veth peer name v{number} netns {os.getpid()}",
            f"nsenter -t {os.getpid()} -n ip link set v{number} master sw0 up",
            f"ip address add 10.77.0.{number}/24 dev eth0",
            "ip link set eth0 up; ip link set lo up",
            f"mount --bind -o ro {root} {root}; mount -t proc proc {root}/proc",
            f"mount --bind /dev/urandom {root}/dev/urandom",
            f"mount --bind -o ro {self.folder}/hosts {root}/etc/hosts",
        ]
        for it in container["volumeMounts"]:
            mode = "ro" if it.get("readOnly") else "rw"
            steps.append(f"mount --bind -o {mode} {volumes[it['name']]} {root}{it['mountPath']}")
        user = f"--userspec={security['runAsUser']}:{security['runAsGroup']}"
        steps.append(
            shlex.join(["exec", "chroot", user, str(root), *self.entrypoint, *container["args"]])
        )
        environment = {it["name"]: it["value"] for it in container.get("env", [])}
        with open(self.folder / f"{pod['metadata']['name']}.log", "a") as log:
            command = ["unshare", "--net", "--mount", "sh", "-ec", "\n".join(steps)]
            environment["PATH"] = os.environ["PATH"]
            process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        return Running(process, f"10.77.0.{number}")

    def prepare(self, pod: Json, volume: Json) -> Path:
        """Gives the folder of a volume, as a kubelet lays it out."""
        folder: Path = self.folder / "volumes" / pod["metadata"]["uid"] / volume["name"]
        if claim := volume.get("persistentVolumeClaim"):
            bound = self.plane.call(
                "GET", f"{self.api}/persistentvolumeclaims/{claim['claimName']}"
            )
            folder = self.folder / bound["spec"]["volumeName"]
            (folder / "lost+found").mkdir(mode=0o700, parents=True, exist_ok=True)
        folder.mkdir(parents=True, exist_ok=True)
        group = pod["spec"]["securityContext"]["fsGroup"]
        os.chown(folder, 0, group)
        folder.chmod(0o2775)
        if (secret := volume.get("secret")) and not (folder / "..data").exists():
            files = self.plane.call("GET", f"{self.api}/secrets/{secret['secretName']}")["data"]
            (folder / "..1").mkdir()
            (folder / "..data").symlink_to("..1")
            for name, body in files.items():
                (folder / "..1" / name).write_bytes(base64.b64decode(body))
                (folder / "..1" / name).chmod(secret["defaultMode"])
                (folder / name).symlink_to(f"..data/{name}")
        return folder

    def publish_names(self) -> None:
        path = f"/apis/discovery.k8s.io/v1/namespaces/{self.namespace}/endpointslices"
        lines = [
            f"{it['addresses'][0]} {group['metadata']['labels']['kubernetes.io/service-name']}"
            f".{self.namespace}.svc\n"
            for group in self.plane.call("GET", path)["items"]
            for it in group["endpoints"] or []
            if it["conditions"]["ready"]
        ]
        # In place and of one length, since it is mounted, and read meanwhile.
        with open(self.folder / "hosts", "r+") as hosts:
            hosts.write("".join(lines).ljust(HOSTS_BYTES) + "\n")


def is_ready_at(pod: Json, address: str) -> bool:
    container = pod["spec"]["containers"][0]
    if not (get := container.get("readinessProbe", {}).get("httpGet")):
        return True
    port = next(it["containerPort"] for it in container["ports"] if it["name"] == get["port"])
    try:
        with urllib.request.urlopen(f"http://{address}:{port}{get['path']}", timeout=0.3):
            return True
    except OSError:
        return False
