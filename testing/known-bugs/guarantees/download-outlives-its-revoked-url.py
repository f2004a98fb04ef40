"""A download goes on to its end after its URL has been revoked.

Promise 129 (S-17). The bearer reads 1 MiB of 128, and waits until 10 s after `presign --revoke` has returned.

Right: it gets no more than was already in buffers. In the control the request begins after the revocation.
"""

from scene import *


def scenario(work):
    farm, size = Cluster(work, "--s3"), 128 * MIB
    farm.must("cp", "--exec", f"head -c {size} /dev/zero", "kh://media/master")
    url = farm.presign("kh://media/", "--prefix")
    CONTROL and farm.presign("--revoke", url)
    answer, late = begin("GET", url + "master").getresponse(), 0
    answer.read(MIB)
    farm.presign("--revoke", url)
    time.sleep(10)
    with contextlib.suppress(OSError, http.client.HTTPException):
        while piece := answer.read(MIB):
            late += len(piece)
    return (
        late > size // 2,
        f"status {answer.status}; {late // MIB} MiB of 128 were read from 10 s after the revocation on",
    )


main(scenario)
