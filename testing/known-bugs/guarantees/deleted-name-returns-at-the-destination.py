"""A mirror that wakes from a pause writes a name that the source has deleted, after another has vouched for the copy.

Promises 188 and 286: "a pause of any length". A mirror is paused in the middle of a put. The source deletes the name.
After `feed_retention` (here 3 s) a second mirror compares the buckets, and goes on running. The first wakes.
With `--cut` the first can no longer reach the source, and the name then stays.

Right: the destination's feed shows no put of the name. In the control the source's feed keeps its changes for the usual day.
"""

# Takes about 60 s.

from scene import *


def scenario(work):
    east = Cluster(work, *([] if CONTROL else ["--set=keeper.feed_retention=3s"]), name="east")
    west, url = Cluster(work, name="west"), "kh://media/film"
    for site in (east, west):
        site.must("bucket", "set", "kh://media", "--feed")
    is_armed, is_paused = threading.Event(), threading.Event()

    def pause_at_the_body(piece):
        if is_armed.is_set() and len(piece) > 10_000:
            is_armed.clear()
            mirror.send_signal(signal.SIGSTOP)
            is_paused.set()
            return False

    to_east = Relay(
        east.address("gateway-0"), up=lambda _: not ("--cut" in sys.argv and is_paused.is_set())
    )
    to_west = Relay(west.address("gateway-0"), up=pause_at_the_body)
    command = (
        "mirror",
        "kh://media",
        "kh://media",
        "--delete",
        "--connections=1",
        "--timeout=2m",
        "--dest-config",
    )
    mirror = east.client("first", through=to_east.address).spawn(
        *command, west.client("first", through=to_west.address).config
    )
    east.put("kh://media/other", "other")
    need(until(lambda: west.text("kh://media/other"), 30), "the mirror copies nothing")
    time.sleep(5)
    is_armed.set()
    east.put(url, "x" * 12_000)
    need(is_paused.wait(20), "the put was not seen")
    east.must("rm", url)
    time.sleep(25)
    east.must(*command, west.config, "--once")
    east.spawn(*command, west.config)
    watch = west.spawn("watch", url)
    time.sleep(3)
    need(west.text(url) is None, "the put landed early")
    mirror.send_signal(signal.SIGCONT)
    time.sleep(15)
    watch.kill()
    changes = watch.stdout.read().splitlines()
    return any(
        "put" in it for it in changes
    ), f"the destination's feed has {changes}; the name is there 15 s later: {bool(west.text(url))}"


main(scenario)
