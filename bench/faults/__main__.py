"""What users feel when a machine half works, or a job asks for too much.

    python3 -m bench.faults table                     all 65 single faults, about 15 s each
    python3 -m bench.faults table 'leader:*' storage:pause+storage:pause --through go
    python3 -m bench.faults overload 2 10             so many times the load that it can serve
    python3 -m bench.faults hedges                    the share of calls that are hedged with no fault

The cluster has 3 gateways, 7 storage nodes, 2 shards and 2 keepers, with default timings. The table's
columns are the longest wait of a small operation during the fault and after its mend, in ms, and the
longest bulk transfer. Its row `none` is the control: a long wait there is the machine's noise.

Run it as root from the repository's root. It needs cc, ip, tc, nft, util-linux and e2fsprogs, and 6 GB
under $TMPDIR or /dev/shm. The binary is $KEELHAUL, and $KEEP_LOGS may name a folder for the logs.
Exit status: 0 if the goals are met, 1 if one is missed, 2 if the scene could not be set.
"""

import argparse
import os
import signal
import sys
import traceback

from . import hedges, overload, table
from .faults import FAULTS


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    scenes = parser.add_subparsers(required=True)
    faults = scenes.add_parser("table", epilog="The faults: " + ", ".join(FAULTS))
    faults.set_defaults(scene=table.main)
    faults.add_argument("faults", nargs="*", default=["*"], metavar="PATTERN")
    faults.add_argument("--repeats", type=int, default=1)
    faults.add_argument("--hold", type=int, default=6, help="seconds")
    faults.add_argument("--through", choices=("rust", "go", "s3"), default="rust")
    faults.add_argument("--scale", type=float, default=1, help="multiplies the rates, but for Go's")
    crowd = scenes.add_parser("overload")
    crowd.set_defaults(scene=overload.main)
    crowd.add_argument("levels", nargs="+", type=float)
    crowd.add_argument("--cores", type=int, default=1, help="that all the servers share")
    crowd.add_argument("--seconds", type=int, default=12)
    crowd.add_argument("--stolen", type=float, default=0, help="the share of each machine's time")
    calm = scenes.add_parser("hedges")
    calm.set_defaults(scene=hedges.main)
    calm.add_argument("--seconds", type=int, default=30)
    calm.add_argument("--scale", type=float, default=1, help="multiplies the rates")
    for scene in (faults, crowd, calm):
        scene.add_argument("--members", type=int, choices=(3, 5), default=3)
    options = parser.parse_args()

    if os.environ.get("FAULTS_PID") != str(os.getpid()):
        os.environ["FAULTS_PID"] = str(os.getpid())
        again = [sys.executable, "-Bum", "bench.faults", *sys.argv[1:]]
        os.execvp("unshare", ["unshare", "--net", "--mount", *again])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        return int(not options.scene(options))
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        return 2


sys.exit(main())
