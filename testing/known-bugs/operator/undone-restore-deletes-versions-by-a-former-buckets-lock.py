"""Undoing a restore gives a bucket the short, locked time of a deleted bucket of its name, and its versions are deleted.

A regression of 7bab25b5 (`stricter` in restrictions.rs). runbooks.md#restore says that the salvage undoes a restore.
Right: the bucket keeps its versions for ever, as before the restore. With --control, the deleted bucket had no lock.
"""

# Takes about 50 s.

import re

from scene import *

enter()


def scenario(work):
    farm = Cluster(work, "--gateways=1", "--storage=3")
    must("mb", "kh://masters")
    must("bucket", "set", "kh://masters", "--keep-old=5s", *([] if CONTROL else ["--lock"]))
    farm.back_up(work / "backup")
    must("rb", "kh://masters")
    must("mb", "kh://masters")
    must("bucket", "set", "kh://masters", "--keep-old=forever")
    for cut in ("first", "second", "third"):
        farm.put("kh://masters/film", cut)
    said = must("recover", farm.dir, "--yes", "--backup", work / "backup")
    must(
        "recover",
        farm.dir,
        "--yes",
        "--backup",
        re.search(r"\S*salvage-\d+\.backup", said).group(0),
    )
    versions = lambda: len(must("ls", "--versions", "--json", "kh://masters/film").splitlines())
    need(versions() == 3, "the undo has not brought them back")
    need(
        until(lambda: kh("admin", "resume-collection").returncode == 0, 30),
        "collection is still held",
    )
    if until(lambda: versions() < 3, 20, 1):
        time.sleep(2)
        return f"{versions()} of 3 versions are left, and the bucket has {must('bucket', 'show', 'kh://masters', '--json')}"


main(scenario)
