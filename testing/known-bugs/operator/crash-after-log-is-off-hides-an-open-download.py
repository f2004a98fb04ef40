"""A download that began while the log was on is in neither a record nor a gap, if its gateway dies after `--log-to off`.

O-184. 11214fbf ends the chain with a clean last batch, though a request of its time is still open.
Right: `log --from` has the get, or a gap. With --control, the reader is killed and not the gateway.
"""

from scene import *

enter()


def scenario(work):
    farm = Cluster(work, "--gateways=1", "--storage=3")
    for bucket in ("masters", "audit"):
        must("mb", f"kh://{bucket}")
    farm.put("kh://masters/film", "x" * 60_000_000)
    must("bucket", "set", "kh://masters", "--log-to=kh://audit")
    reader = spawn("cat", "kh://masters/film")
    need(len(reader.stdout.read(1_000_000)) == 1_000_000, "nothing was read")
    must("bucket", "set", "kh://masters", "--log-to=off")
    time.sleep(2)
    if not CONTROL:
        farm.crash("gateway-0")
    reader.kill()
    must("cluster", "up", farm.dir, "--detach")
    log = lambda: must("log", "kh://masters/film", "--from=kh://audit", "--json")
    # A silent gateway's gap shows after two minutes.
    if not until(lambda: '"get"' in log() or '"gap"' in log(), 130, 3):
        return f"1 MB was read while the log was on, and 130 s later the log has {log()!r}"


main(scenario)
