"""Promises 141, 70 and 80: an answer whose bytes are moving is never failed, whatever another tenant does.

`keelhaul ls` lists 1,000 names of 900 bytes over a link of 1 Mbit/s, and reads all the time. The gateway
has 1 GiB, nearly all free. Another tenant, which is limited to 8 MiB, runs ten downloads.
Right: the list arrives, as it does in 8 s with --control, where that tenant has no limit.
"""

from scene import *


def scenario():
    cluster = Cluster("--gateway-memory=1GiB")
    need(Load(cluster).tell("name 1000 900").finish(60).get("name ok") == 1000, "no names")
    token = must("token", cluster.dir, "--tenant=farm", "--subject=a", "--grant=all:*")
    config = cluster.variant("farm", token=token.decode().strip())
    must("mb", "kh://b", "--config", config)
    if not CONTROL:
        must("admin", "limit", "farm", "--memory=8MiB")
    other = Load(cluster, config)
    need(other.tell("fill 1").finish(60).get("fill ok"), "no objects")
    other.tell("*mid 10 100 5")
    link = SlowLink(cluster.nodes["gateway-0"]["address"], 125_000)
    far = cluster.variant("far", gateways=[link.address], discover=False, connections=1)
    start, done = time.monotonic(), kh("ls", "kh://b/name/", "--config", far)
    names = len(done.stdout.splitlines())
    seen = f"ls exited with {done.returncode} after {time.monotonic() - start:.0f} s, with {names} names"
    return (
        done.returncode != 0 or names != 1000,
        f"{seen} and {link.moved[1] // KIB} KiB received {said(done)}",
    )


main(scenario)
