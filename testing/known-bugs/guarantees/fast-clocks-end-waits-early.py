"""With fast monotonic clocks on a shard's members, `grace`, `multipart_expiry` and `feed_retention` end early.

Promises 53, 64 and 428. Each is 120 s. The clocks run four times as fast, and all wall clocks are true.
A real oscillator is wrong by parts in a million, so this takes a broken one, or a broken hypervisor.

Right: after 100 s the replaced version, the upload's part and the feed's change are still there. The control has true clocks.
"""

# Takes about 50 s.

from scene import *


def scenario(work):
    waits = [f"--set=keeper.{it}=120s" for it in ("grace", "multipart_expiry", "feed_retention")]
    farm, url = Cluster(work, "--set=catalog.election_timeout=3s", *waits), "kh://media/film"
    farm.must("bucket", "set", "kh://media", "--feed")
    fast = preload(work, "testing/system/shard/errors.c") | {
        "DATA_DIR": "",
        "TROUBLE": "",
        "CLOCK_SPEED": "1" if CONTROL else "4",
    }
    for member in farm.nodes("catalog"):
        farm.restart(member["name"], fast)
    began, version = time.monotonic(), farm.put(url, "1" * 500_000)
    cursor = json.loads(
        farm.spawn("watch", "kh://media", "--from=start", "--json").stdout.readline()
    )["cursor"]
    farm.put(url, "2")
    upload = farm.must("upload", "begin", "kh://media/master").strip()
    farm.must("cp", "-", "kh://media/master", f"--upload={upload}", "--part=1", input="part")

    def has_change():
        watch = farm.spawn("watch", "kh://media", f"--from={cursor}", "--json")
        return watch.stdout.readline() and not watch.kill()

    tests = {
        "grace": lambda: farm.kh("cat", url, f"--version={version}").returncode != 3,
        "multipart_expiry": lambda: upload in farm.must("upload", "ls", "kh://media"),
        "feed_retention": has_change,
    }
    need(
        all(it() for it in tests.values()),
        f"something is missing at once: { {k: bool(v()) for k, v in tests.items()} }",
    )
    ended = {}
    while time.monotonic() < began + 100 and len(ended) < 3:
        ended |= {
            name: round(time.monotonic() - began)
            for name, holds in tests.items()
            if name not in ended and not holds()
        }
        time.sleep(2)
    return ended, f"of three waits of 120 s, these ended early, after so many seconds: {ended}"


main(scenario)
