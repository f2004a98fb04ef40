"""A `bucket set` that is refused has already added its feed, which can never be taken back.

Promises 63 (a change that was refused is not in force), 33 and 113.

Right: after the refusal the bucket is as before. The control leaves out `--feed`.
"""

from scene import CONTROL, kh, lines, main, must, need


def scenario(_):
    must("bucket", "set", "kh://bkt", "--keep-old", "30d", "--lock")
    before = lines("bucket", "show", "kh://bkt")
    done = kh("bucket", "set", "kh://bkt", "--keep-old", "1d", *([] if CONTROL else ["--feed"]))
    need(done.returncode, "the lock allowed a shorter time")
    after = lines("bucket", "show", "kh://bkt")
    return (
        after != before,
        f"the command said {done.stderr.strip()!r}, and feed is now {after[0]['feed']}",
    )


main(scenario)
