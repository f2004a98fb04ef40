"""`cp -r` of many large files fails on a healthy cluster, because it wants more slots than it has.

It starts 256 files at a time, and each file of 128 MiB or more sends up to 8 parts at once. A client
has 512 slots. The parts that wait for one give up after 30 s, although the command is using all of
its link. Here the link has 100 Mbit/s, and the files are sparse. The run is cut short after 50 s.
The control sends the same files with `--jobs 8`.
"""

import signal
import subprocess

import scene


def copy(cluster, *flags):
    relay = scene.Relay(cluster.addresses()[0], rate=12e6)
    config = cluster.variant("relayed", gateways=[relay.address], discover=False)
    command = [
        scene.KEELHAUL,
        "cp",
        "-r",
        cluster.work / "masters",
        "kh://b/masters",
        "--config",
        config,
    ]
    with subprocess.Popen([*command, *flags], stderr=subprocess.PIPE, text=True) as cp:
        try:
            cp.wait(50 if not flags else 40)
        except subprocess.TimeoutExpired:
            cp.send_signal(signal.SIGKILL)
        errors = cp.communicate()[1].splitlines()
    ending = "was still running" if cp.returncode < 0 else f"exited with {cp.returncode}"
    print(
        f"{' '.join(['cp -r', *flags])} {ending}, with {relay.sent >> 20} MiB sent and {len(errors)} errors"
    )
    for line in errors[:1] + errors[1:][-1:]:
        print("    " + line.replace(f"{cluster.work}/", ""))
    # Any error counts: on some runs the timeout of a slow link comes before the lack of a slot.
    return len(errors)


def scenario(cluster):
    (cluster.work / "masters").mkdir()
    for number in range(100):
        with open(cluster.work / "masters" / f"{number}.mov", "wb") as file:
            file.truncate(256 << 20)
    scene.need(copy(cluster, "--jobs", "8") == 0, "the control failed")
    if failed := copy(cluster):
        return f"{failed} files failed on a healthy cluster, while bytes were flowing"


scene.main(scenario)
