"""After a restore, a feed's reader gets `Invalid` in place of `CursorExpired`.

guide/feeds: every reader gets `CursorExpired`, and that is the error from which it tells a reader to recover.
The bucket is newer than the backup, and is made again. No change is skipped in silence.

Right: `CursorExpired`. In the control the backup has the bucket.
"""

from scene import *


def scenario(work):
    farm, backup = Cluster(work), work / "catalog.backup"

    def make():
        farm.must("mb", "-p", "kh://jobs")
        farm.must("bucket", "set", "kh://jobs", "--feed")
        farm.put("kh://jobs/1", "job")

    CONTROL or farm.back_up(backup)
    make()
    cursor = json.loads(
        farm.spawn("watch", "kh://jobs", "--from=start", "--json").stdout.readline()
    )["cursor"]
    CONTROL and farm.back_up(backup)
    must("recover", farm.dir, "--yes", "--backup", backup)
    farm.healthy()
    make()
    error = farm.kh("watch", "kh://jobs", f"--from={cursor}", within=20).stderr
    return "no longer has" not in error, f"the old cursor gets: {error}"


main(scenario)
