"""`undo --since` and `rm -r` fail on a name of 1,024 bytes, the longest that is allowed.

Promises 455 (a request at the limit works), 226 and 422.

Right: both succeed. The control's name has 1,023 bytes.
"""

from datetime import UTC, datetime

from scene import CONTROL, kh, main, must, put, time


def scenario(_):
    url = "kh://bkt/" + "x" * (1023 if CONTROL else 1024)
    must("bucket", "set", "kh://bkt", "--keep-old", "forever")
    put(url, "good")
    time.sleep(0.5)
    then = datetime.now(UTC).isoformat()
    time.sleep(0.5)
    put(url, "bad")
    runs = [kh("undo", url, "--since", then), kh("rm", "-r", url)]
    codes = [it.returncode for it in runs]
    return any(
        codes
    ), f"undo and rm -r exited with {codes} {runs[0].stderr.split('x: ')[-1].strip()}"


main(scenario)
