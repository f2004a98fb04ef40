"""A URL that has expired goes on following a live upload, and on writing one, with bytes made after its end.

Promise 129 (S-17): a URL fails at every front once it has expired. Each URL lasts 3 s. New bytes are written 15 s later.

Right: both streams are cut. In the control the URLs last an hour and are revoked, which does cut them.
"""

from scene import *


def scenario(work):
    farm, life = Cluster(work, "--s3"), "--expires=" + ("1h" if CONTROL else "3s")
    writer = farm.spawn("cp", "-", "kh://media/camera", "--live", stdin=subprocess.PIPE)
    print("early", file=writer.stdin, flush=True)
    reading = farm.presign("kh://media/", "--prefix", "--follow", "--wait=10s", life)
    follow = begin("GET", reading + "camera").getresponse()
    need(follow.readline() == b"early\n", "the follow did not begin")
    writing = farm.presign("kh://media/", "--prefix", "--method=PUT", "--live", life)
    upload = begin("PUT", writing + "news", {"Transfer-Encoding": "chunked"})
    upload.send(b"6\r\nearly\n\r\n")
    time.sleep(1)
    for url in (reading, writing) if CONTROL else ():
        farm.presign("--revoke", url)
    time.sleep(17)
    need(
        begin("GET", reading + "camera").getresponse().status == 403,
        "the URL still opens new requests",
    )

    bugs = []
    print("late", file=writer.stdin, flush=True)
    with contextlib.suppress(OSError, http.client.HTTPException):
        if follow.readline() == b"late\n":
            bugs.append("the follow got bytes that were written 15 s after its URL had expired")
    with contextlib.suppress(OSError, http.client.HTTPException):
        upload.send(b"5\r\nlate\n\r\n0\r\n\r\n")
        upload.getresponse()
    if farm.text("kh://media/news"):
        bugs.append("the live PUT took bytes 15 s after its URL had expired, and was saved")
    return bugs, "; ".join(bugs) or "both streams were cut"


main(scenario)
