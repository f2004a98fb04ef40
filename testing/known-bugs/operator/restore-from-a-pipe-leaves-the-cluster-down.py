"""`recover --backup <(zcat catalog.backup.gz)` passes every check, ends a healthy cluster, and can then never load.

Promises 137 ("run it again"), 334 and 136: a file that will not do is refused before anything changes.

Right: it restores, or refuses while the cluster still serves. With --control the backup is unpacked to a file first.
"""

from scene import *

enter()


def scenario(work):
    cluster = Cluster(work, "--gateways=1", "--storage=3")
    must("mb", "kh://media")
    cluster.put("kh://media/film", "frames")
    cluster.back_up(work / "catalog.backup")
    subprocess.run(["gzip", "-k", work / "catalog.backup"], check=True)
    file = work / "catalog.backup" if CONTROL else f"<(zcat {work}/catalog.backup.gz)"
    reads = lambda: kh("cat", "kh://media/film", "--timeout=5s").stdout == "frames"
    for more in (f"--backup {file}", f"--backup {file}", ""):
        command = ["bash", "-c", f"{KEELHAUL} recover {cluster.dir} --yes {more}"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=150)
        say(f"recover {more} exits with {done.returncode}:", done.stderr.strip().splitlines()[-1:])
        if reads():
            return None
    return "the cluster is down, and neither the same command nor a plain `recover` brings it back"


main(scenario)
