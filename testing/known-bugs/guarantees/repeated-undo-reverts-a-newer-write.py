"""An undo that is interrupted and run again, as the guide says, reverts a write that its first run would spare.

Promises 154, 158 and 225. While the first run is under way, a name that it has already put back is written anew.

Right: the write stays, or the second run refuses. A fix may have the first run print more options for the second:
give them here. In the control the first run is not interrupted, and is the only one.
"""

from scene import *


def scenario(work):
    farm = Cluster(work)
    farm.must("bucket", "set", "kh://media", "--keep-old=30d")
    (work / "show").mkdir()
    for n in range(4000):
        (work / f"show/{n:05}").write_text("old")
    farm.must("cp", "-r", work / "show", "kh://media/show")
    command = ("undo", "-r", "kh://media/show", "--since", moment())
    farm.must("rm", "-r", "kh://media/show")
    first = farm.spawn(*command)
    url = next(it for it in first.stdout if it.startswith("restored")).split()[1]
    farm.put(url, "newer")
    if CONTROL:
        first.stdout.read()
    else:
        first.terminate()
        need(first.wait(), "the first run had ended")
        farm.kh(*command)
    return farm.text(
        url
    ) != "newer", f"the name that was written during the undo has {farm.text(url)!r}"


main(scenario)
