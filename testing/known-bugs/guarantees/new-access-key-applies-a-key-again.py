"""A repeat with the same idempotency key is applied again once its label, subject or S3 access key has changed.

Promise 3, against promises 40 and 106, which ask for this. The sharpest case needs no change of identity: a front's
default access key comes from its token, so a mere renewal of the token, with the same tenant and subject, forgets all keys.
operate/access says that a restarted job "may use a new token". Only that case decides the exit status.

Right: the newer write stays. In the control the front is restarted with the same token.
"""

from scene import *


def scenario(work):
    farm, again = Cluster(work), []
    token = lambda subject: farm.token(f"--subject={subject}", "--grant=all:*")

    def by_s3(client, name):
        said = json.loads(client.spawn("s3", "--listen=127.0.0.1:0", "--json").stdout.readline())
        farm.exports = {
            "AWS_ACCESS_KEY_ID": said["access_key"],
            "AWS_SECRET_ACCESS_KEY": said["secret_key"],
        }
        s3 = farm.s3(said["endpoint"])
        s3.meta.events.register(
            "before-sign.s3.*",
            lambda request, **_: request.headers.add_header("Idempotency-Key", "job-1"),
        )
        s3.put_object(Bucket="media", Key=name, Body=b"first")

    native = lambda client, name: client.put(
        f"kh://media/{name}", "first", "--idempotency-key=job-1"
    )
    usual = {"token": token("encoder")}
    cases = {
        "label": (native, usual | {"label": "host-2"}),
        "subject": (native, {"token": token("encoder-2")}),
        "native-renewal": (native, {"token": token("encoder")}),
        "s3-renewal": (by_s3, {"token": token("encoder")}),
    }
    for name, (put, changed) in cases.items():
        put(farm.client("before", **usual), name)
        farm.put(f"kh://media/{name}", "newer")
        put(farm.client("after", **(usual if CONTROL else changed)), name)
        again += [name] * (farm.text(f"kh://media/{name}") != "newer")
    return "s3-renewal" in again, f"the repeat replaced a newer write after: {again}"


main(scenario)
