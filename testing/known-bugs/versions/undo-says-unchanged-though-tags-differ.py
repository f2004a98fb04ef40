"""An undo succeeds as "unchanged" and leaves the wrong tags, if the name was once restored from that version.

Promises 154 (an undo gives exactly its source's bytes and metadata) and 223.

Right: after `undo --version V` succeeds, the object has V's tags. In the control, the current object was
made by a put of the same bytes, and not by an earlier undo.
"""

from scene import CONTROL, main, must


def scenario(cluster):
    s3, at = cluster.s3(), {"Bucket": "bkt", "Key": "pilot.mov"}
    must("bucket", "set", "kh://bkt", "--keep-old", "30d")
    good = s3.put_object(**at, Body=b"good", Tagging="qc=passed")["VersionId"]
    s3.put_object(**at, Body=b"bad")
    if CONTROL:
        s3.put_object(**at, Body=b"good", Tagging="qc=passed")
    else:
        must("undo", "kh://bkt/pilot.mov", "--version", good)
    s3.put_object_tagging(**at, Tagging={"TagSet": [{"Key": "qc", "Value": "failed"}]})
    said = must("undo", "kh://bkt/pilot.mov", "--version", good).splitlines()[-1]
    wanted = s3.get_object_tagging(**at, VersionId=good)["TagSet"]
    found = s3.get_object_tagging(**at)["TagSet"]
    return (
        found != wanted,
        f"undo said '{said}'; version {good} has {wanted}, and the object has {found}",
    )


main(scenario)
