"""Two requests that are answered with a 4xx, and have taken effect.

One is a form whose success_action_redirect is empty or relative. The other makes a public bucket with
a key that may make buckets but not publish them. The control is a form with an absolute URL.
"""

import base64
import json

from s3front import Front, brief, main, timestamp


def post(front, redirect):
    now = timestamp()
    fields = {
        "key": "a",
        "success_action_redirect": redirect,
        "x-amz-algorithm": "AWS4-HMAC-SHA256",
        "x-amz-credential": f"{front.access_key}/{now[:8]}/us-east-1/s3/aws4_request",
        "x-amz-date": now,
    }
    conditions = [{"bucket": "videos"}, *({name: value} for name, value in fields.items())]
    policy = json.dumps({"expiration": "2099-01-01T00:00:00Z", "conditions": conditions})
    policy = base64.b64encode(policy.encode()).decode()
    fields |= {"policy": policy, "x-amz-signature": front.signature(now[:8], policy), "file": "new"}
    part = '--edge\r\nContent-Disposition: form-data; name="{}"\r\n\r\n{}\r\n'
    body = "".join(part.format(*it) for it in fields.items()) + "--edge--\r\n"
    return front.plain(
        "POST", "/videos", body, {"content-type": "multipart/form-data; boundary=edge"}
    )


def reproduce(scene):
    token = scene.run("token", scene.folder, "--grant=manage,write:*").stdout.strip()
    keys = scene.scratch / "keys.toml"
    keys.write_text(
        '[[key]]\naccess_key = "own"\nsecret_key = "secret"\n'
        f'[[key]]\naccess_key = "maker"\nsecret_key = "secret"\ntoken = "{token}"\n'
    )
    front, wrong = scene.front("--keys", keys), []
    front.must("PUT", "/videos")
    assert post(front, "https://example.com/done").status == 303, "the control failed"
    for redirect in ["", "/done"]:
        front.must("PUT", "/videos/a", b"old")
        answer, holds = post(front, redirect), front.must("GET", "/videos/a").body
        print(
            f"A form that redirects to {redirect!r}: {brief(answer)}, and the object holds {holds}"
        )
        if 400 <= answer.status < 500 and holds != b"old":
            wrong.append("a form overwrote its object")
    maker = Front(front.endpoint, "maker", "secret")
    answer = maker.signed("PUT", "/public", headers={"x-amz-acl": "public-read"})
    found = front.signed("HEAD", "/public").status
    print(f"CreateBucket with public-read: {brief(answer)}, and a head of the bucket gets {found}")
    if 400 <= answer.status < 500 and found == 200:
        wrong.append("a bucket was made")
    if wrong:
        return f"Though refused with a 4xx, {' and '.join(dict.fromkeys(wrong))}."


main(reproduce)
