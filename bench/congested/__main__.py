"""Small operations beside bulk when the network is the limit. It prints a line for each scene.

    python3 -m bench.congested          the main scenes, about 25 s each
    python3 -m bench.congested gateway:95 rack:flat:shallow:bbr far:flat

A scene is PLACE:LOAD[:OPTION...]. Each machine is a network namespace. Both directions of its link
queue in a FIFO one hop away, where the machine can neither see nor reorder them. There are 2 gateways,
7 storage nodes (three also hold the catalog's shard) and 4 client machines with 32 connections.

PLACE, the narrow link:
    gateway   each gateway's, 400 Mbit/s         storage   each storage machine's, 150 Mbit/s
    rack      one uplink for all clients, 500    client    one client machine's, 200
    far       the same at 100, 80 ms away        none      no link is narrow
    tunnel    each gateway's, about 800, through a program that stalls and pays for each packet, as between virtual machines
LOAD:
    0 is the control, with no bulk. 70, 95 or 120 is paced bulk at about that percentage of the link.
    flat adds ranges and puts that go as fast as they can. gets and puts are the same, one way only.
OPTION:
    shallow   queues of 4 ms, and not 200        bbr       every socket has BBR, and not CUBIC
    rival     somebody else's four TCP flows cross the link towards the clients, and leave 5 s before the end
    restart   all servers are killed for 2 s     busy      other programs fill the cores
    many      2,400 connections                  minio     one MinIO ($MINIO) in place of the cluster
    xN        the links are N times as fast      deep      queues of a second
    unpaced   the servers have pace_bulk = false
    s3        half of the bulk goes through S3 fronts in the gateways

A scene fails if a p99 is over both three times its control's and 5 ms more than it, if flat bulk keeps
under 90% of what plain TCP could carry, or if there is an error, an election or a false suspicion.
With a rival, bulk must keep a quarter of the link. After a restart, only the last 5 s are judged.

Run it from the repository's root. It needs root, ip and tc. The binary is $KEELHAUL, and $KEELHAUL_CLIENT may name another for the clients.
Exit status: 0 if every scene passes, 1 if one fails, 2 if a scene could not be set.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
import traceback
from collections.abc import Iterable
from pathlib import Path

from .network import run
from .play import Figures, play
from .scene import Scene

MAIN = """gateway:70 gateway:95 gateway:flat gateway:flat:shallow gateway:flat:bbr gateway:70:restart
storage:flat client:flat rack:95 rack:flat rack:flat:rival far:flat""".split()


def faults(scene: Scene, it: Figures, control: Figures | None) -> list[str]:
    found = [name for name in ("elections", "suspicions", "errors") if it[name]]
    for n, name in enumerate(("get", "put")):
        p99 = it["last_p99"][n] if "last_p99" in it else it[name][1]
        if control and not p99 <= max(3 * control[name][1], control[name][1] + 5):
            found.append(name)
    if scene.has("rival"):
        found += ["starved"] * (it["link"][0] - it["rival"] < 0.25)
    elif not scene.load.isdigit() and scene.place != "none" and it["link"][0] < 0.9:
        found.append("bulk")
    return found


def line(it: Figures) -> str:
    def times(values: Iterable[float]) -> str:
        return "/".join(f"{x:.1f}" if x < 100 else f"{x:.0f}" for x in values)

    text = f"{it['scene']:22} get {times(it['get']):17} put {times(it['put']):17} wire {times(it['wire_ms']):10}"
    text += f" {it['mb_s']:5.1f} MB/s link {'/'.join(f'{100 * x:.0f}' for x in it['link'])}%"
    text += (
        f" coded {100 * it['coded']:.0f}% resent {100 * it['resent']:.1f}% cores {it['cores']:.2f}"
    )
    for name in "elections", "suspicions", "left_behind", "errors":
        text += f" {name} {it[name]:.0f}" if it[name] else ""
    text += f" rival {100 * it['rival']:.0f}%" if "rival" in it else ""
    return text + (f" last p99 {times(it['last_p99'])}" if "last_p99" in it else "")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("scenes", nargs="*", default=MAIN)
    parser.add_argument("--seconds", type=int, default=12, help="measured in each scene")
    parser.add_argument(
        "--no-control", action="store_true", help="runs no controls, and so judges no p99"
    )
    parser.add_argument("--json", help="appends each scene's figures to this file")
    parser.add_argument(
        "--keep", help="keeps each scene's logs, reports, counters and sockets under this folder"
    )
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        scene = Scene(options.scenes[0], options.seconds)
        keep = Path(options.keep, scene.name) if options.keep else None
        print(json.dumps(play(scene, Path(options.inside), keep)), flush=True)
        os._exit(0)
    results: dict[str, Figures] = {}
    failed, worst = 0, 0.0

    def result(name: str) -> Figures:
        with tempfile.TemporaryDirectory() as work:
            words = [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
            ]
            words += [
                sys.executable,
                "-m",
                "bench.congested",
                name,
                f"--inside={work}",
                f"--seconds={options.seconds}",
            ]
            words += [f"--keep={options.keep}"] * bool(options.keep)
            results[name] = json.loads(run(words, timeout=options.seconds + 300))
        if options.json:
            with open(options.json, "a") as out:
                print(json.dumps(results[name]), file=out)
        return results[name]

    print(
        "Times are ms: p50/p99/p99.9, and p50/p99 of a plain round trip. A link is 100% with plain TCP."
    )
    for name in options.scenes:
        scene = Scene(name, options.seconds)
        if not options.no_control and scene.load != "0" and scene.control() not in results:
            print(line(result(scene.control())), flush=True)
        it, control = result(name), results.get(scene.control())
        found = faults(scene, it, control)
        failed += bool(found)
        if control and "last_p99" not in it:
            worst = max(worst, it["get"][1] / control["get"][1])
        print(line(it) + (f"  FAILS: {', '.join(found)}" if found else ""), flush=True)
    print(
        f"{failed} of {len(options.scenes)} scenes fail. The worst p99 of gets is {worst:.1f} times its control's."
    )
    return 1 if failed else 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        sys.exit(main())
    except Exception:  # noqa: BLE001 (its children must not run on)
        traceback.print_exc()
        os._exit(2)
