"""Promises 87 and 76: while one shard is down, the names of the other shards are not affected.

A gateway of 1 GiB has two shards behind it, and 100 idle watches of a bucket, which begin again if they
fail. The second shard's members pause. A name of the root shard is then read over HTTP, again and again.
Right: each read succeeds at once, as with --control, which has the same outage and no watches.
With --lists there are 100 loops of lists in place of the watches.
"""

from concurrent.futures import ThreadPoolExecutor

from scene import *


def scenario():
    cluster = Cluster("--gateway-memory=1GiB", "--catalog-shards=2", "--s3")
    for n in range(16):
        must("cp", "-", f"kh://b/tv/{n}", input=b"frames")
    url = cluster.url_for("kh://b/tv/")
    if not CONTROL:
        Load(cluster).tell("*list 100 1000" if "--lists" in sys.argv else "*watch 100 200")
    time.sleep(2)
    for pid in [it["pid"] for name, it in cluster.nodes.items() if name.startswith("catalog-1-")]:
        os.kill(pid, signal.SIGSTOP)
        cleanup.callback(os.kill, pid, signal.SIGCONT)
    reads = ThreadPoolExecutor(16).map(
        lambda n: kh("cat", f"kh://b/tv/{n}", "--timeout=3s"), range(16)
    )
    sound = [n for n, done in enumerate(reads) if done.returncode == 0]
    need(0 < len(sound) < 16, "the names are all in one shard")
    answers, end = [], time.monotonic() + 30
    while (start := time.monotonic()) < end:
        with send_http(url, "GET", sound[0]) as client:
            client.settimeout(90)
            answers.append((client.recv(12)[9:].decode(), round(time.monotonic() - start, 1)))
        time.sleep(0.5)
    note(
        "a native get of that name exits with",
        kh("cat", f"kh://b/tv/{sound[0]}", "--timeout=3s").returncode,
    )
    bad = [(status, seconds) for status, seconds in answers if status != "200" or seconds > 3]
    return bool(
        bad
    ), f"{len(bad)} of {len(answers)} reads of a sound shard failed or took over 3 s {bad}"


main(scenario)
