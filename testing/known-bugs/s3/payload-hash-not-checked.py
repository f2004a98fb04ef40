"""A body that does not match its x-amz-content-sha256 is saved, and acknowledged.

That happens with a URL for a prefix, and with a signature of version 2. The controls are a signature
of version 4, and a chunked body at the same URL. A completion's and a policy's Content-MD5 are not
checked either.
"""

import base64
import email.utils
import hashlib
import hmac

from s3front import between, brief, main

HASH = hashlib.sha256(b"the true body").hexdigest()
ALTERED = b"the trUe body"
WRONG_MD5 = {"content-md5": base64.b64encode(hashlib.md5(b"other").digest()).decode()}


def version_2(front):
    date = email.utils.formatdate(usegmt=True)
    text = f"PUT\n\n\n{date}\nx-amz-content-sha256:{HASH}\n/videos/a"
    signature = base64.b64encode(hmac.digest(front.secret_key.encode(), text.encode(), "sha1"))
    authorization = f"AWS {front.access_key}:{signature.decode()}"
    headers = {"date": date, "x-amz-content-sha256": HASH, "authorization": authorization}
    return front.plain("PUT", "/videos/a", ALTERED, headers)


def completion(front):
    upload = between(front.must("POST", "/videos/a?uploads").body, "UploadId")
    etag = front.must("PUT", f"/videos/a?partNumber=1&uploadId={upload}", b"part").headers["etag"]
    parts = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    xml = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"
    return front.signed("POST", f"/videos/a?uploadId={upload}", xml.encode(), WRONG_MD5)


def reproduce(scene):
    front, accepted = scene.front(), []
    front.must("PUT", "/videos")
    options = ["--prefix", "--method=PUT", "--endpoint", front.endpoint]
    url = scene.run("presign", "kh://videos/", *options).stdout.strip() + "a"
    claim = {"x-amz-content-sha256": HASH}
    for name, send in {
        "control, version 4": lambda: front.signed("PUT", "/videos/a", ALTERED, payload=HASH),
        "control, URL for a prefix, chunked": lambda: front.plain(
            "PUT", url, iter([ALTERED]), claim
        ),
        "URL for a prefix": lambda: front.plain("PUT", url, ALTERED, claim),
        "version 2": lambda: version_2(front),
        "a completion's MD5": lambda: completion(front),
        "a policy's MD5": lambda: front.signed(
            "PUT", "/videos?policy", b'{"Statement":[]}', WRONG_MD5
        ),
    }.items():
        front.must("PUT", "/videos/a", b"old")
        answer = send()
        print(f"{name}: {brief(answer)}; the object holds {front.must('GET', '/videos/a').body}")
        assert answer.status == 400 or not name.startswith("control"), "a control failed"
        if answer.status < 300:
            accepted.append(name)
    if accepted:
        return f"A body that fails its digest was accepted: {'; '.join(accepted)}."


main(reproduce)
