"""An operator's longer expiry rule cancels the owner's shorter lifecycle rule for the same prefix.

Promises 248 (the shortest of overlapping rules wins), 113 (a setting reads back as it was set) and 161.

Right: objects go after the owner's 3 s, and S3 still shows the rule. A refusal of the operator's rule is
right too. In the control, the operator's rule has a shorter prefix, which covers the same objects.
"""

from scene import CONTROL, kh, lines, main, put, wait_for


def scenario(cluster):
    s3 = cluster.s3()
    cluster.set_lifecycle("bkt", "tmp/", 3000)
    kh("admin", "expire", "kh://bkt/tmp" if CONTROL else "kh://bkt/tmp/", "--after", "30d")
    put("kh://bkt/tmp/a", "scratch")
    took = wait_for(lambda: not lines("ls", "kh://bkt/tmp/"), 20)
    try:
        shown = [it["ID"] for it in s3.get_bucket_lifecycle_configuration(Bucket="bkt")["Rules"]]
    except s3.exceptions.ClientError as error:
        shown = error.response["Error"]["Code"]
    fate = "is there after 20 s" if took is None else f"went after {took:.0f} s"
    return took is None or shown != [
        "scratch"
    ], f"under a rule of 3 s the object {fate}; S3 shows {shown}"


main(scenario)
