"""A deleted bucket's access log comes back, and records the requests to a later bucket of that name.

Promises 305 (deleting the bucket ends its log) and 62 (bucket replays change nothing). No fault: the DeleteBucket is repeated with
its key, and the new bucket has --keep-old. Right: nothing of the new bucket is logged. With --control there is no repeat.
"""

import time

import scene


def play():
    with scene.cluster(without=("s3-1",)) as farm:
        kh = lambda *words: scene.shell(*farm.command(*words))
        delete = lambda: (
            scene.s3(
                farm, "s3-0", "DELETE", "media", headers={"idempotency-key": "clean-up"}
            ).status
        )
        kh("mb", "kh://old-team")
        kh("bucket", "set", "kh://media", "--log-to=kh://old-team")
        assert delete() == 204
        kh("mb", "kh://media")
        kh("bucket", "set", "kh://media", "--keep-old=30d")
        assert "old-team" not in kh("bucket", "show", "kh://media")
        assert scene.IS_CONTROL or delete() == 204
        time.sleep(4)
        kh("cp", __file__, "kh://media/secret-title")
        time.sleep(4)
        is_logged = "secret-title" in farm.run("log", "kh://media", "--from=kh://old-team").stdout
        shown = " ".join(kh("bucket", "show", "kh://media").split())
    return is_logged, f"the new bucket's put is in the old log: {is_logged}; {shown}"


scene.main(play)
