"""A follow is told that its upload was aborted. The writer then wakes, and the upload is saved.

Promises 9 and 173. All settings are the defaults. The writer is paused until the follow ends, for 100 s at most.

Right: the follow gives the saved bytes, or the upload fails too, or the follow's error does not say that it is unsaved.
In the control the pause lasts 5 s.
"""

# Takes about 40 s.

from scene import *


def scenario(work):
    farm, url = Cluster(work), "kh://media/news"
    writer = farm.spawn("cp", "-", url, "--live", stdin=subprocess.PIPE)
    print("one", file=writer.stdin, flush=True)
    follower = farm.spawn("cat", url, "--follow", "--wait=20s")
    need(follower.stdout.readline() == "one\n", "the follow did not begin")
    writer.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    until(lambda: follower.poll() is not None, 5 if CONTROL else 100)
    pause = time.monotonic() - began
    writer.send_signal(signal.SIGCONT)
    writer.communicate("two\n", timeout=60)
    error, saved = follower.communicate(timeout=60)[1], farm.text(url)
    seen = f"after a pause of {pause:.0f} s the writer exits with {writer.returncode}, and {saved!r} is saved"
    return saved and re.search(
        "(?i)abort|has not been saved", error
    ), f"{seen}; the follower exits with {follower.returncode} {error}"


main(scenario)
