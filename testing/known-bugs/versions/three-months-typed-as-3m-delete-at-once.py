"""`--keep-old 3m` and `admin expire --after 3m`, meant as months, delete for good within seconds, and print nothing.

The specification says that `m` is minutes, so this is a judgement. But `3M` is refused because it "could be
minutes or months", and `3m2w` because "the m is meant for months". `6m` does the same, with a longer wait.

Right: each command refuses, or the data is still there 10 s later. The control types `90d`.
"""

import time

import scene as it


def scenario(cluster):
    it.must("mb", "kh://plain")
    it.must("bucket", "set", "kh://bkt", "--keep-old", "30d")
    for number in range(5):
        it.put("kh://bkt/film", str(number))
        it.put(f"kh://plain/masters/{number}", "frames")
    time.sleep(185)
    typed = "90d" if it.CONTROL else "3m"
    ends = [
        it.kh("bucket", "set", "kh://bkt", "--keep-old", typed, input=""),
        it.kh("admin", "expire", "kh://plain/masters/", "--after", typed, input=""),
    ]
    time.sleep(10)
    lists = ["kh://bkt/film", "--versions"], ["kh://plain/masters/"]
    left = [len(it.kh("ls", *each, "--json").stdout.splitlines()) for each in lists]
    said = [(done.returncode, done.stdout + done.stderr) for done in ends]
    return left != [
        5,
        5,
    ], f"{typed} gave {said}; {left[0]} of 5 versions and {left[1]} of 5 objects are left"


it.main(scenario)
