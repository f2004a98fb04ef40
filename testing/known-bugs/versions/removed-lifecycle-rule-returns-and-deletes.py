"""A lifecycle rule that `admin expire --never` has removed comes back by itself, and deletes objects.

Promises 1, 67, 113, 248 and 251. After `--never`, `admin policy` and S3 both say that the bucket has no
rule, and nothing expires. Any later change of versioning puts the rule in force again.

Right: a rule that is shown as gone stays gone. It is also right if `--never` refuses, or leaves the
owner's rule in force and shown. The control makes no change of versioning.
"""

from scene import CONTROL, kh, lines, main, must, need, put, time


def scenario(cluster):
    s3 = cluster.s3()

    def is_shown():
        try:
            return bool(s3.get_bucket_lifecycle_configuration(Bucket="bkt")["Rules"])
        except s3.exceptions.ClientError as error:
            need("NoSuchLifecycle" in str(error), error)
            return "kh://bkt/takes/" in must("admin", "policy")

    cluster.set_lifecycle("bkt", "takes/", 3000)
    need(is_shown(), "the rule was not set")
    kh("admin", "expire", "kh://bkt/takes/", "--never")
    if is_shown():
        return False, "the owner's rule is still shown after `--never`"
    for number in range(10):
        put(f"kh://bkt/takes/{number}", "frames")
    time.sleep(7)
    need(len(lines("ls", "kh://bkt/takes/")) == 10, "the rule is hidden, and still deletes")
    if not CONTROL:
        must("bucket", "set", "kh://bkt", "--keep-old", "2s")
    time.sleep(10)
    left = len(lines("ls", "kh://bkt/takes/", "--versions"))
    return (
        left < 10,
        f"{left} of 10 objects are left in any version; the rule is back: {is_shown()}",
    )


main(scenario)
