"""Promises 74, 79 and 112: a request that its client has given up returns its place, and holds back nobody.

A gateway of 1 GiB serves S3 with the default settings. A live upload's writer rests. 1,100 viewers, one
at a time, follow it over HTTP, read what there is, and close their connections. No two are ever
connected at once. Right: the front goes on serving a plain GET.
With --wait, they ask instead for a name that does not exist yet, through a `--wait 10m` URL, and give up.
With --control they read a saved object.
"""

# Takes about 170 s.

from scene import *


def scenario():
    cluster, waits = Cluster("--gateway-memory=1GiB", "--gateway-s3"), "--wait" in sys.argv
    must("cp", "-", "kh://b/tv/poster", input=b"first frames")
    writer = spawn(KEELHAUL, "cp", "--live", "-", "kh://b/tv/channel", bufsize=0)
    writer.stdin.write(b"first frames")
    url = cluster.url_for("kh://b/tv/", "--follow", "--wait=10m")

    def view(name, patience):
        with contextlib.suppress(OSError), send_http(url, "GET", name) as viewer:
            viewer.settimeout(patience)
            answer = b""
            while b"first frames" not in answer and (more := viewer.recv(4096)):
                answer += more
            return b"first frames" in answer

    need(view("channel", 20), "the upload cannot be followed")
    for viewers in range(1, 1101):
        if waits and not CONTROL:
            view("next-segment", 0.005)
        elif not view("poster" if CONTROL else "channel", 10):
            break
    note(viewers, "viewers have come and gone")
    start = time.monotonic()
    is_served = until(lambda: view("poster", 10), 150)
    took, held = time.monotonic() - start, cluster.metrics()["s3_connections"]
    seen = "was answered after" if is_served else "got no answer in"
    return (
        took > 30,
        f"a plain GET {seen} {took:.0f} s, and the front counts {held:.0f} connections, though no viewer is left",
    )


main(scenario)
