"""An object that is written again with the same bytes expires at the second site by its *first* write's age.

Promises 295 (every write from before `complete_ms` is at the destination), 190 (`--once`) and 248 (a rewritten object
starts afresh). second-site.md has the operator set the same expiry rule at both sites, and the changelog says to copy an
object onto itself to restart its expiry.

Right: both objects are at the second site for as long as they are at the first. With --control, they get other bytes.
"""

from scene import *

enter()
RULE = 30


def scenario(work):
    shape = ("--gateways=1", "--storage=3")
    west, east = Cluster(work, *shape, name="west"), Cluster(work, *shape, name="east")
    for site in (east, west):
        must("mb", "kh://masters", "--feed", "--config", site.config)
        must("admin", "expire", "kh://masters/", f"--after={RULE}s", "--config", site.config)
    to_west = (
        "mirror",
        "kh://masters",
        "kh://masters",
        "--delete",
        "--connections=2",
        "--dest-config",
        west.config,
    )
    names = lambda site: [
        json.loads(it)["name"]
        for it in must("ls", "-r", "--json", "kh://masters", "--config", site.config).splitlines()
    ]
    spawn(*to_west)
    for name in ("put-again", "touched"):
        east.put(f"kh://masters/{name}", "frames")
    need(until(lambda: len(names(west)) == 2, 8), "the mirror copies nothing")
    first = time.monotonic()

    time.sleep(RULE * 0.6)
    east.put("kh://masters/put-again", "other frames" if CONTROL else "frames")
    if CONTROL:
        east.put("kh://masters/touched", "other frames")
    else:
        must("cp", "kh://masters/touched", "kh://masters/touched")
    written_ms = time.time() * 1000

    time.sleep(max(0, first + RULE + 6 - time.monotonic()))
    must(*to_west, "--once")
    shown = json.loads(must("bucket", "show", "kh://masters", "--json", "--config", west.config))
    complete_ms = shown["mirrors"][0]["complete_ms"]
    at_west, at_east = names(west), names(east)
    need(len(at_east) == 2, "the machine is too slow: they have expired at the first site")
    if at_west != at_east:
        return f"""the first site has {at_east}, and the second {at_west}, though `mirror --once` succeeded and
                   complete_ms is {(complete_ms - written_ms) / 1000:.0f} s after those writes"""


main(scenario)
