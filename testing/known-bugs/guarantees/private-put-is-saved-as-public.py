"""The repeat of a put with `x-amz-acl: private` is saved in a public bucket, if its receipt expires meanwhile.

Promise 362. The first put was deleted before the bucket was published. The repeat's head comes within `retention`
(here 10 s), and its body 60 s later.

Right: the repeat is replayed or refused. In the control its head comes late too.
"""

# Takes about 60 s.

from scene import *


def scenario(work):
    farm = Cluster(work, "--s3", "--set=keeper.retention=10s", "--set=keeper.retry_window=10s")
    s3, url = farm.s3(), f"{farm.endpoint}/media/secret"
    from botocore.auth import S3SigV4Auth
    from botocore.awsrequest import AWSRequest
    from botocore.credentials import Credentials

    def put(pause):
        headers = {"x-amz-acl": "private", "Idempotency-Key": "job-1", "Content-Length": "6"}
        request = AWSRequest("PUT", url, data=b"secret", headers=headers)
        keys = Credentials(farm.exports["AWS_ACCESS_KEY_ID"], farm.exports["AWS_SECRET_ACCESS_KEY"])
        S3SigV4Auth(keys, "s3", "us-east-1").add_auth(request)
        link = begin("PUT", url, dict(request.headers))
        time.sleep(pause)
        with contextlib.suppress(OSError):
            link.send(b"secret")
            return link.getresponse().status

    need(put(0) == 200, "the first put failed")
    farm.must("rm", "kh://media/secret")
    s3.put_bucket_acl(Bucket="media", ACL="public-read")
    time.sleep(60 * CONTROL)
    status, read = put(60 * (not CONTROL)), begin("GET", url).getresponse().status
    return read == 200, f"the repeat gets {status}, and a stranger's GET {read}"


main(scenario)
