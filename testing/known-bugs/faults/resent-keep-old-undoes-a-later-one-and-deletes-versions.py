"""`bucket set --keep-old 5s` is applied a second time, over a later `--keep-old forever`, and kept versions are deleted.

Promises 150, 63, 201 and 9. The first change is seen to be in force before the second is made. Its gateway is paused, and then
killed, in the time for which it holds its answer back. Right: `forever` stays. With --control no gateway fails.
"""

import signal
import time

import scene
from scene import shell


def play():
    with scene.cluster() as farm:
        first, second, third = farm.all("gateway")
        other = lambda *words: shell(farm.program, *words, "--config", scene.config(farm, [third]))
        second.kill()  # So that the command begins at the first.
        short = scene.run(farm, [first, second], "bucket", "set", "kh://media", "--keep-old=5s")
        assert scene.until(lambda: "5s" in other("bucket", "show", "kh://media"), 10, 0.01)
        if not scene.IS_CONTROL:
            first.signal(signal.SIGSTOP)
        other("bucket", "set", "kh://media", "--keep-old=forever")
        assert "forever" in other("bucket", "show", "kh://media")
        for _ in range(5):
            other("cp", __file__, "kh://media/master")
        if not scene.IS_CONTROL:
            assert short.poll() is None, "the pause came too late"
            first.kill()
        scene.heal(farm)
        code = short.wait()
        time.sleep(15)
        kept = len(other("ls", "--versions", "kh://media/").splitlines())
        shown = " ".join(other("bucket", "show", "kh://media").split())
    return kept != 5, f"the first command exits with {code}; {kept} of 5 versions are left; {shown}"


scene.main(play)
