"""The number that `ls --versions` shows stops selecting its version, though that version is still kept.

Promises 152 (a list gives an id that never changes), 150 and 209. The command and Python show only
`version`, and never the id. Once that has risen again, `cat`, `stat` and `undo` say that the version
"no longer exists", and `rm -f --version` succeeds and removes nothing.

Right: a number from the list selects its version for as long as that is kept. The control tags only once.
"""

from scene import CONTROL, kh, lines, main, must, put, time

URL = "kh://bkt/pilot.mov"


def scenario(cluster):
    s3 = cluster.s3()

    def tag(state):
        tags = {"TagSet": [{"Key": "state", "Value": state}]}
        s3.put_object_tagging(Bucket="bkt", Key="pilot.mov", Tagging=tags)

    must("bucket", "set", "kh://bkt", "--keep-old", "forever")
    put(URL, "the good cut")
    tag("encoded")
    [listed] = lines("ls", URL, "--versions")
    number = listed.get("id") or listed.get("version_id") or listed["version"]
    if not CONTROL:
        tag("published")
    put(URL, "bad")
    time.sleep(6)
    codes = {it: kh(it, URL, "--version", number).returncode for it in ("cat", "stat")}
    codes["undo"] = kh("undo", URL, "--version", number, "--dry-run").returncode
    codes["rm -f"] = kh("rm", "-f", URL, "--version", number).returncode
    stays = any(it["size"] == 12 for it in lines("ls", URL, "--versions"))
    return any(
        codes.values()
    ) or stays, f"for the listed number {number}, exit codes are {codes}; kept after `rm`: {stays}"


main(scenario, settings=["keeper.grace=1s"])
