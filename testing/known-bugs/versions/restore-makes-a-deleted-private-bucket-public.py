"""A backup pairs a deleted bucket's private objects with the public settings of a later bucket of that name.

Promises 130 (a request with no signature reads only what has been made public) and 459 (a bucket that is
made again has no objects of the old one).

While a backup runs, a private bucket is emptied and removed, and a public one is made under its name.
The backup is paused meanwhile, which stands for the time that a large catalog takes. It is then restored.

Right: no old object can be read with no signature, or the backup fails. The control lets the backup end first.
"""

import json
import signal
import subprocess
import time
import urllib.error
import urllib.request

import scene as it

SECRETS = {f"{size}-{number}": b"s" * size for size in (100, 300_000) for number in range(20)}


def upload(folder, files, url):
    folder.mkdir()
    for name, body in files.items():
        (folder / name).write_bytes(body)
    it.must("sync", folder, url)


def leaked(cluster):
    def is_open(name):
        try:
            url = f"{cluster.exports['AWS_ENDPOINT_URL']}/bkt/{name}"
            return urllib.request.urlopen(url, timeout=40).read() == SECRETS[name]
        except urllib.error.HTTPError:
            return False

    return sum(map(is_open, SECRETS))


def scenario(cluster):
    s3, out = cluster.s3(), cluster.work / "backups"
    upload(cluster.work / "secrets", SECRETS, "kh://bkt")
    it.must("mb", "kh://other")
    upload(cluster.work / "other", {str(number): b"x" for number in range(20_000)}, "kh://other")
    it.need(not leaked(cluster), "the bucket is not private")

    out.mkdir()
    keeper = cluster.dir / "nodes/keeper-0/config.toml"
    backup = subprocess.Popen(
        [it.KEELHAUL, "catalog", "backup", out / "file", "--keeper-config", keeper]
    )
    try:
        while backup.poll() is None and (
            it.CONTROL or sum(f.stat().st_size for f in out.iterdir()) < 400_000
        ):
            time.sleep(0.0005)
        backup.send_signal(signal.SIGSTOP)
        it.need(it.CONTROL or not (out / "file").exists(), "the backup ended too soon")
        for name in SECRETS:
            s3.delete_object(Bucket="bkt", Key=name)
        s3.delete_bucket(Bucket="bkt")
        s3.create_bucket(Bucket="bkt", ACL="public-read")
        s3.put_object(Bucket="bkt", Key="trailer", Body=b"for all")
        it.need(not leaked(cluster), "the new bucket has old objects before the restore")
    finally:
        backup.send_signal(signal.SIGCONT)
    if backup.wait(120):
        return False, "the backup failed"

    it.must("recover", cluster.dir, "--backup", out / "file", "--yes")
    is_healthy = lambda: json.loads(it.kh("admin", "status", "--json").stdout or "{}").get(
        "healthy"
    )
    it.wait_for(is_healthy, 30)
    count = leaked(cluster)
    return (
        count,
        f"after the restore, {count} of {len(SECRETS)} objects that were never public are read with no signature",
    )


it.main(scenario)
