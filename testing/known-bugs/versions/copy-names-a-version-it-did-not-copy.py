"""An S3 copy's `x-amz-copy-source-version-id` names one version, and the copy has another's bytes.

Promises 105 and 364. The source is being overwritten. There is no key, and no fault.

Right: the copy has the bytes of the version that its answer names. In the control nobody overwrites.
"""

import os
import threading

from scene import CONTROL, main

ROUNDS = 300


def scenario(cluster):
    s3, (_, client), is_over = cluster.s3(), cluster.library(), threading.Event()
    client.keep_old("bkt", "forever")
    client.put("bkt", "source", b"first")

    def overwrite():
        while not CONTROL and not is_over.is_set():
            client.put("bkt", "source", os.urandom(16))

    writer, wrong = threading.Thread(target=overwrite, daemon=True), 0
    writer.start()
    for _ in range(ROUNDS):
        try:
            named = s3.copy_object(Bucket="bkt", Key="copy", CopySource="bkt/source").get(
                "CopySourceVersionId"
            )
        except s3.exceptions.ClientError:
            continue
        wrong += bool(named) and client.get("bkt", "source", version=int(named)) != client.get(
            "bkt", "copy"
        )
    is_over.set(), writer.join()
    return (
        wrong > 0,
        f"{wrong} of {ROUNDS} copies have other bytes than the version that their answer names",
    )


main(scenario)
