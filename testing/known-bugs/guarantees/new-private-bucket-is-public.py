"""A stranger reads an object of a new, private bucket, because a deleted bucket of that name was public.

Promises 130 and 361: a later bucket of that name is private. One client deletes the bucket. Another makes it
as soon as it is gone, before that delete has returned, and puts an object.

Right: the unsigned GET is refused. In the control a second passes before the put.
"""

from scene import *


def scenario(work):
    farm, leaks = Cluster(work, "--s3"), 0
    s3 = farm.s3()
    for bucket in [f"site-{n}" for n in range(5)]:
        stranger = lambda: begin("GET", f"{farm.endpoint}/{bucket}/secret").getresponse()
        s3.create_bucket(Bucket=bucket, ACL="public-read")
        need(stranger().status in (403, 404), "the object exists already")
        threading.Thread(target=s3.delete_bucket, kwargs={"Bucket": bucket}).start()
        need(
            until(lambda: code_of(s3.create_bucket, Bucket=bucket) == "ok", 10, 0.01),
            "it cannot be made again",
        )
        time.sleep(CONTROL)
        s3.put_object(Bucket=bucket, Key="secret", Body=b"secret")
        leaks += stranger().read() == b"secret"
    return leaks, f"a stranger read the private object in {leaks} of 5 tries"


main(scenario)
