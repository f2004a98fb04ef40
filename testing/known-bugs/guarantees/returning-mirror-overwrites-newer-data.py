"""When the first site returns, its mirror replaces and deletes what the second site has confirmed since.

Promises 1 and 5 at the second site. The operator has skipped the step that revokes the mirror's token. The second
site's bucket keeps no versions, which is the default. The script also says what the lag had lost.

Right: the mirror stops at an object that it did not write. In the control its token is revoked.
"""

from scene import *


def scenario(work):
    east, west = Cluster(work, name="east"), Cluster(work, name="west")
    east.must("bucket", "set", "kh://media", "--feed")
    own = west.client("mirror", token=west.token("--subject=mirror-0", "--grant=all:media"))
    command = (
        "mirror",
        "kh://media",
        "kh://media",
        "--delete",
        "--connections=2",
        "--dest-config",
        own.config,
    )
    mirror, urls = east.spawn(*command), ["kh://media/film", "kh://media/poster"]
    for url in urls:
        east.put(url, "first")
        need(until(lambda: west.text(url), 30), "the mirror copies nothing")
    time.sleep(6)
    mirror.kill()
    east.put(urls[0], "second")
    east.must("rm", urls[1])
    east.kill("")
    at_failover = [west.text(it) for it in urls]
    CONTROL and west.must("admin", "revoke", "--subject=mirror-0")
    for url in urls:
        west.put(url, "third")
    must("cluster", "up", east.dir, "--detach")
    east.spawn(*command)
    time.sleep(15)
    now = [west.text(it) for it in urls]
    return (
        now != ["third"] * 2,
        f"the second site had {at_failover} at the failover, then confirmed 'third' for both, and now has {now}",
    )


main(scenario)
