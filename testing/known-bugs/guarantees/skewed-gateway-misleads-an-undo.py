"""With one gateway's clock 20 s wrong, an undo by time gives the wrong version, and exits with 0.

Promises 158 and 226. Each name gets "draft", "good", the chosen time, and "bad". In one, "good" goes through a
gateway that is ahead. In the other, "bad" goes through one that is behind. The cluster is healthy.

Right: both names are "good" again, or the undo fails. In the control all clocks are true.
"""

from scene import *


def scenario(work):
    farm, skew = Cluster(work, gateways=3), 0 if CONTROL else 20
    farm.must("bucket", "set", "kh://media", "--keep-old=30d")
    farm.restart("gateway-1", wrong_clock(work, skew))
    farm.restart("gateway-2", wrong_clock(work, -skew))
    true, ahead, behind = [
        farm.client(f"via-{n}", through=farm.address(f"gateway-{n}")) for n in range(3)
    ]
    routes = {"kh://media/show/ahead": (ahead, true), "kh://media/show/behind": (true, behind)}
    for url, (good, _) in routes.items():
        true.put(url, "draft")
        good.put(url, "good")
    then = moment()
    for url, (_, bad) in routes.items():
        bad.put(url, "bad")
    time.sleep(25)
    status = json.loads(true.kh("admin", "status", "--json").stdout)
    undo = true.kh("undo", "-r", "kh://media/show", "--since", then)
    texts = [true.text(it) for it in routes]
    seen = f"healthy: {status['healthy']}, warnings: {status.get('warnings')}; the undo exits with {undo.returncode}, and leaves {texts}"
    return undo.returncode == 0 and texts != ["good", "good"], seen


main(scenario)
