"""A backup joins a private bucket's objects to the public policy of a later bucket of that name. After a restore, strangers read them.

Promises 130 and 361. The bucket is emptied, deleted, made again and made public while a backup runs. The script pauses
the command to stand for a large catalog, whose backup takes minutes or hours.

Right: the objects, which were never public, cannot be read with no signature. With --control the backup ends first.
"""

import urllib.error
import urllib.request

from scene import *

enter("s3-tools")


def scenario(work):
    cluster = Cluster(work, "--gateways=1", "--storage=3", "--s3", "--set=keeper.grace=1h")
    s3 = s3_client(cluster)
    must("mb", "kh://site"), must("mb", "kh://bulk")
    (work / "site").mkdir()
    for number in range(200):
        (work / f"site/secret-{number}").write_text("private")
    must("sync", work / "site", "kh://site")
    (work / "bulk").mkdir()
    for number in range(15000):
        (work / f"bulk/{number}").touch()
    must("cp", "-r", work / "bulk", "kh://bulk/")

    (work / "out").mkdir()
    file = work / "out/catalog.backup"
    backup = spawn("catalog", "backup", file, "--keeper-config", cluster.keeper)
    if CONTROL:
        backup.wait(60)
    else:
        until(lambda: any(it.stat().st_size for it in (work / "out").iterdir()), 30, 0.0005)
        backup.send_signal(signal.SIGSTOP)
        need(not file.exists(), "the backup was too quick")
    must("rm", "-r", "kh://site/"), must("rb", "kh://site"), must("mb", "kh://site")
    s3.put_bucket_acl(Bucket="site", ACL="public-read")
    backup.send_signal(signal.SIGCONT)
    if backup.wait(60):
        return say("the backup failed:", backup.stdout.read())

    must("recover", cluster.dir, "--backup", file, "--yes")
    need(cluster.healthy(), "not healthy")
    for number in range(200):
        try:
            text = urllib.request.urlopen(f"{s3.meta.endpoint_url}/site/secret-{number}").read()
            return f"a stranger reads secret-{number}: {text}"
        except urllib.error.HTTPError as error:
            need(error.code in (403, 404), f"the front says {error}")


main(scenario)
