"""After a `--keep-old off` that was cut short, every interface says that versions are kept, and half are not.

Promises 150, 113 and 424 (`bucket show` tells the truth). O-130 lets such a change hold for some names
and says that it "shows as pending", but the command, Python and S3 all hide that, and nothing finishes it.

Right: whenever `bucket show` says 30d and no more, and S3 says Enabled, an overwritten object is kept.
The control leaves out the change.
"""

from scene import CONTROL, kh, lines, main, must

NAMES = [f"show/{number}" for number in range(40)]


def scenario(cluster):
    s3, (_, client) = cluster.s3(), cluster.library()
    must("bucket", "set", "kh://bkt", "--keep-old", "30d")
    before = lines("bucket", "show", "kh://bkt")
    if not CONTROL:
        cluster.cut_short("bucket", "set", "kh://bkt", "--keep-old", "off")
    masters = {(name, client.put("bkt", name, b"the master").version) for name in NAMES}
    for name in NAMES:
        client.put("bkt", name, b"a mistake")
    lost = masters - {(it.name, it.version) for it in client.list_versions("bkt")}
    after, status = (
        lines("bucket", "show", "kh://bkt"),
        s3.get_bucket_versioning(Bucket="bkt")["Status"],
    )
    return bool(lost) and (after == before or status == "Enabled"), (
        f"`bucket show` says {after[0]['keep_old']}, S3 says {status}, `admin status` exits with "
        f"{kh('admin', 'status').returncode}, and {len(lost)} of 40 overwritten objects were not kept"
    )


main(scenario, shards=2)
