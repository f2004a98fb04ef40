"""A put with a retention is saved without it if its front dies, and the version can then be removed.

Promises 2, 155 and 366. The front's answers from its gateway take 0.3 s, and it is killed once the object can be seen.
The client then repeats its put, with `If-None-Match: *`, at another front, and learns that the object is there.

Right: the version has its retention, or there is none. In the control the front is killed after its answer.
"""

from concurrent.futures import ThreadPoolExecutor

from scene import *


def scenario(work):
    farm = Cluster(work, "--s3")
    s3, where = farm.s3(), {"Bucket": "vault", "Key": "deed"}
    s3.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)
    link = Relay(farm.address("gateway-0"), down=lambda _: time.sleep(0.3))
    front = farm.client("far", through=link.address).spawn("s3", "--listen=127.0.0.1:0", "--json")
    far = farm.s3(
        json.loads(front.stdout.readline())["endpoint"], retries={"total_max_attempts": 1}
    )
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=365)
    put = where | {
        "Body": b"deed",
        "IfNoneMatch": "*",
        "ObjectLockMode": "COMPLIANCE",
        "ObjectLockRetainUntilDate": end,
    }
    first = ThreadPoolExecutor().submit(code_of, far.put_object, **put)
    need(
        until(lambda: code_of(s3.head_object, **where) == "ok", 30, 0.01),
        "the object never appeared",
    )
    CONTROL and first.result()
    front.kill()
    codes = first.result(), code_of(s3.put_object, **put)
    time.sleep(5)
    head = s3.head_object(**where)
    removal = code_of(s3.delete_object, **where, VersionId=head["VersionId"])
    retention = head.get("ObjectLockRetainUntilDate")
    return (
        removal == "ok",
        f"the put and its repeat: {codes}; the version's retention: {retention}; removing it: {removal}",
    )


main(scenario)
