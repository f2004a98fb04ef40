"""An undo of one name goes through a gateway that is 20 s ahead, and slow to answer. It replaces a write made meanwhile.

Right (promise 158): a name that is written after the undo began is left alone. --control leaves the clock right.
"""

import datetime
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from clocks import set_clock, start_with_clocks
from scene import CONTROL, main, must, nodes, run_at

FILM = "kh://media/film"


async def scene(farm):
    start_with_clocks(farm, nodes(gateway=2))
    sound, fast = farm.all("gateway")
    put = lambda text: run_at(sound, "cp", "-", FILM, text=text).check_returncode()
    must(farm, "bucket", "set", "kh://media", "--keep-old=1d")
    put("first")
    time.sleep(1)
    then = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    time.sleep(1)
    put("a mistake")
    set_clock([fast], 0 if CONTROL else 20)
    time.sleep(3)
    fast.signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        undo = pool.submit(run_at, fast, "undo", FILM, "--since", then)
        time.sleep(1.5)
        put("newer")
        fast.signal(signal.SIGCONT)
    print(undo.result().stdout, undo.result().stderr)
    if (text := must(farm, "cat", FILM)) != "newer":
        return f"a write that came after the undo began is replaced by {text!r}"


main(scene)
