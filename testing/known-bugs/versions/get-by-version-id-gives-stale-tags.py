"""After a version's tags have changed, a native get by its number gives the old ones, and a head the new.

Promises 5, 49 and 150: once anyone has seen a change, nobody later sees what was there before it.

A version is written with `state=draft` through S3, and is then tagged `state=final`. Python's `head` and
`reader` both ask for it by its id. The reader's answer changes later, with no write, once `grace` has passed.

Right: the two agree, or the reader fails. The control writes the last tag with the put.
"""

import time

import scene as it


def scenario(cluster):
    it.must("bucket", "set", "kh://bkt", "--keep-old", "forever")
    s3, at, (keelhaul, client) = cluster.s3(), {"Bucket": "bkt", "Key": "film"}, cluster.library()
    version = s3.put_object(
        **at, Body=b"frames", Tagging="state=final" if it.CONTROL else "state=draft"
    )["VersionId"]
    if not it.CONTROL:
        s3.put_object_tagging(
            **at, VersionId=version, Tagging={"TagSet": [{"Key": "state", "Value": "final"}]}
        )

    def by_get():
        try:
            with client.reader("bkt", "film", version=int(version)) as reader:
                return reader.info.attributes["s3:tagging"]
        except keelhaul.NotFound:
            return None

    head, get = client.head("bkt", "film", version=int(version)).attributes["s3:tagging"], by_get()
    time.sleep(15)
    return get not in (
        head,
        None,
    ), f"head gave {head}; then get gave {get}; after grace, {by_get()}"


it.main(scenario, settings=["keeper.grace=5s"])
