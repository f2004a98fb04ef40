"""A bucket that is made again serves the bytes of the deleted bucket's object, to a get by version.

Promise 459 (it has no objects of the old one). While there was no bucket, the same get was refused.

Right: "not found". In the control the bucket is not made again.
"""

from scene import CONTROL, kh, main, must, put


def scenario(_):
    version = put("kh://bkt/a", "of the old bucket")
    must("rm", "-r", "kh://bkt", "--all-versions")
    must("rb", "kh://bkt")
    if not CONTROL:
        must("mb", "kh://bkt")
    done = kh("cat", "kh://bkt/a", "--version", version)
    return (
        done.returncode == 0,
        f"cat --version exited with {done.returncode}, and gave {done.stdout!r}",
    )


main(scenario)
