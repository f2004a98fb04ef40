"""A full shard goes on storing receipts for deletes of names that do not exist, until it is dead.

Each catalog member gets a disk of its own: a tmpfs of 280 MiB, in a private mount namespace. A
token that may only delete, under one prefix, then deletes names that were never there. The control
is the state in which the shard has just become full: puts are refused, and gets are served.
"""

import os
import random
import shutil
import subprocess
import sys
import time

from scene import Cluster, main, name_of, need, raw, run

DISK_MIB, FLOOD_S = 280, 100


def reproduce(folder, cleanup):
    mount = lambda *flags: subprocess.run(["mount", "-t", "tmpfs", *flags], check=True)
    mount("farm", folder)
    cleanup.callback(subprocess.run, ["umount", "--lazy", folder])
    farm = Cluster(folder, cleanup, "--storage=3", "--gateways=1")
    disks = [farm.home(name) / "data" for name in farm.nodes("catalog")]
    farm.command("down")
    for disk in disks:
        disk.rename(disk.with_name("aside"))
        disk.mkdir()
        mount(f"-osize={DISK_MIB}m", "disk", disk)
        shutil.copytree(disk.with_name("aside"), disk, dirs_exist_ok=True)
    need(farm.command("up", "--detach").returncode == 0, "the cluster does not start again")

    token = lambda grant: run("token", farm.dir, "--tenant=rude", grant).stdout.decode().strip()
    need(farm.connect(0, token("--grant=manage:*")).make_bucket("own").code == 0, "no bucket")
    victim, rude = farm.connect(), farm.connect(0, token("--grant=delete:own/scratch/"))
    need(victim.make_bucket("films").code == 0, "no bucket")
    need(victim.put("films", "master", b"saved").code == 0, "no object")
    free_mib = lambda: [shutil.disk_usage(disk).free >> 20 for disk in disks]
    letters = bytes(33 + byte % 94 for byte in range(256))

    def flood():
        """Sends 2,000 deletes, and says how many succeeded."""
        answers = []
        for _ in range(20):
            for _ in range(rude.want_slots(100, within=1)):
                name = b"scratch/" + random.randbytes(1000).translate(letters)
                answers.append(rude.start("delete", {1: "own", 2: name, 3: raw.key()}, credit=0))
            is_done = lambda: answers and all(it.code == 0 for it in answers[-100:])
            if not rude.serve_until(is_done, 2):
                break
        return sum(it.code == 0 for it in answers)

    def state(when):
        put, get = (
            farm.connect().put("films", "new", b"x", more={6: 1}, time_left_ms=3000),
            farm.connect().get("films", "master"),
        )
        print(f"{when}: free MiB {free_mib()}; put: {name_of(put)}; get: {name_of(get)}")
        return get.code == 0

    deadline, before, after = time.monotonic() + FLOOD_S, 0, 0
    while b"nearly full" not in farm.connect().put("films", "new", b"x").payload:
        need(time.monotonic() < deadline, "the shard does not become full")
        before += flood()
    need(state(f"control, full after {before} deletes"), "the control fails")
    accepted_at = time.monotonic()
    while time.monotonic() < min(deadline, accepted_at + 15):
        if count := flood():
            after, accepted_at = after + count, time.monotonic()
    rude.socket.close()
    time.sleep(15)
    serves = state(f"15 s after {after} more deletes, with the sender gone")
    delete = farm.connect().call("delete", {1: "films", 2: "master", 3: raw.key()}, 5000)
    print("a delete that would free room:", name_of(delete))
    if not serves or delete.code != 0:
        return True, "deletes of nothing have filled the members' disks, and the shard has stopped"
    if max(free_mib()) < 64:
        return True, "deletes of nothing have used up every member's reserve, but it still serves"
    return False, "the full shard has kept its reserve, and serves reads and deletes"


if "--inside" not in sys.argv:
    if subprocess.run(["unshare", "-Urm", "true"]).returncode != 0:
        print("NO SCENE: it needs a mount namespace")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-Urm", sys.executable, "-B", *sys.argv, "--inside"])
main(reproduce)
