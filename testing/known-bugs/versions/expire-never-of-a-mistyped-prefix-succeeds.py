"""`admin expire --never` of a prefix that has no rule succeeds in silence, and the objects under it still expire.

Promise 248: `--never` removes a rule.

The rule is for `masters/`. The operator calls it off with `kh://bkt/masters`, with no last slash, and then
with `kh://bkt`. Both cover every one of these objects.

Right: each command fails or warns, or the objects stay. The control types the rule's own prefix.
"""

import time

import scene as it


def scenario(cluster):
    it.must("admin", "expire", "kh://bkt/masters/", "--after", "10s")
    for number in range(5):
        it.put(f"kh://bkt/masters/{number}", "frames")
    urls = ["kh://bkt/masters/"] if it.CONTROL else ["kh://bkt/masters", "kh://bkt"]
    ends = {url: it.kh("admin", "expire", url, "--never") for url in urls}
    ends = {url: (done.returncode, done.stdout + done.stderr) for url, done in ends.items()}
    time.sleep(20)
    left = sum(not it.kh("stat", f"kh://bkt/masters/{number}").returncode for number in range(5))
    return left < 5 and (
        0,
        "",
    ) in ends.values(), f"--never gave {ends}, and {left} of 5 objects are left"


it.main(scenario)
