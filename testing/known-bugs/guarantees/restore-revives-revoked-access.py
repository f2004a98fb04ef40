"""A restore lets a revoked token, subject and URL in again, and makes a private bucket public again.

Promises 125, 129, 130, 431 and 432. All four are withdrawn after the backup. The root shard is sound at the
restore, so `recover` has them all in its salvage. With `--recover` there is no backup: the root's members come
back on old disks, and plain `recover` is run.

Right: what was withdrawn stays so, or the restore is refused. In the control the copy is made after the withdrawals.
"""

from scene import *


def scenario(work):
    farm, backup = Cluster(work, "--s3"), work / "catalog.backup"
    farm.put("kh://media/film", "frames")
    stolen = farm.token("--subject=encoder", "--grant=all:*")
    holders = {"token": farm.client("stolen", token=stolen)}
    holders["subject"] = farm.client(
        "leaver", token=farm.token("--subject=leaver", "--grant=all:*")
    )
    urls = {"URL": farm.presign("kh://media/", "--prefix"), "stranger": f"{farm.endpoint}/media/"}
    farm.s3().put_bucket_acl(Bucket="media", ACL="public-read")

    def readers(name):
        native = [who for who, it in holders.items() if it.text(f"kh://media/{name}")]
        return native + [
            who for who, it in urls.items() if begin("GET", it + name).getresponse().status == 200
        ]

    copy = (
        (lambda: farm.snapshot("catalog"))
        if "--recover" in sys.argv
        else (lambda: farm.back_up(backup))
    )
    need(len(readers("film")) == 4, "not all four could read at first")
    CONTROL or copy()
    farm.must("admin", "revoke", stolen)
    farm.must("admin", "revoke", "--subject=leaver")
    farm.presign("--revoke", urls["URL"])
    farm.s3().put_bucket_acl(Bucket="media", ACL="private")
    need(not readers("film"), "the withdrawals did not hold")
    CONTROL and copy()

    if "--recover" in sys.argv:
        farm.roll_back("catalog")
    done = kh("recover", farm.dir, "--yes", *(["--backup", backup] if backup.exists() else []))
    print(done.stdout, done.stderr)
    farm.healthy()
    farm.put("kh://media/secret", "written afterwards")
    found = readers("secret")
    return (
        found,
        f"recover exits with {done.returncode}; an object written afterwards is read by: {found}",
    )


main(scenario)
