"""A restore clears a bucket's lock and a version's retention, and locked versions can then be removed.

Promises 155 to 157. After the backup, one bucket is locked, and in another a version gets a year's retention in
COMPLIANCE mode. The shard is sound at the restore, so `recover` has both in its salvage.

Right: neither version can be removed afterwards. In the control the backup is made after the locks.
"""

from scene import *


def scenario(work):
    farm, backup = Cluster(work, "--s3"), work / "catalog.backup"
    farm.must("bucket", "set", "kh://media", "--keep-old=90d")
    version = farm.put("kh://media/film", "frames")
    s3, where = farm.s3(), {"Bucket": "vault", "Key": "deed"}
    s3.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)
    where["VersionId"] = s3.put_object(**where, Body=b"deed")["VersionId"]
    CONTROL or farm.back_up(backup)
    farm.must("bucket", "set", "kh://media", "--keep-old=90d", "--lock")
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=365)
    s3.put_object_retention(**where, Retention={"Mode": "COMPLIANCE", "RetainUntilDate": end})
    CONTROL and farm.back_up(backup)

    def removed():
        farm.kh("rm", "kh://media/film", f"--version={version}")
        farm.kh("rm", "kh://vault/deed", "--all-versions")
        return [
            it
            for it in ("kh://media/film", "kh://vault/deed")
            if farm.kh("stat", it).returncode == 3
        ]

    need(not removed(), "the locks did not hold at first")
    done = kh("recover", farm.dir, "--yes", "--backup", backup)
    print(done.stdout)
    farm.healthy()
    gone = removed()
    return (
        gone,
        f"recover exits with {done.returncode}; locked versions that `rm` then removed for good: {gone}",
    )


main(scenario)
