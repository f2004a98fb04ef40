"""With `--space 0`, `set` goes on adding versions, so usage passes both quotas without bound.

guide/quotas: "`--space 0` leaves a tenant only reads and deletes". Promise 244 bounds the overshoot. Promise 160 says
that `set` goes on. The versions share their bytes, so what really grows is the catalog, by up to 4 KiB each.

Right: usage stops growing. In the control the writes are puts.
"""

from scene import *


def scenario(work):
    farm, url = Cluster(work), "kh://media/film"
    farm.must("bucket", "set", "kh://media", "--keep-old=30d")
    farm.put(url, "x" * 10 * MIB)
    farm.must("admin", "quota", "default", "--space=0", "--objects=1")
    time.sleep(5)
    usage = lambda: farm.must("quota").splitlines()[-1].split()
    before = usage()
    for n in range(100):
        farm.kh(*(["cp", "-"] if CONTROL else ["set"]), url, f"--attribute=note={n}{'x' * 3000}")
    time.sleep(3)
    return (
        usage() != before,
        f"at the quota, usage went from {' '.join(before)!r} to {' '.join(usage())!r}",
    )


main(scenario)
