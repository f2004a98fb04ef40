"""S3 lists that are under way hold memory that nothing counts, so a gateway outgrows its whole budget.

Promises 378, 181 and 12: a gateway's HTTP clients stay within `s3.memory`, which "pays for its bodies, its
documents and its connections".

A gateway has node.memory = 256MiB, of which s3.memory = 192MiB. That allows 384 clients. 380 list a
bucket of 1,000 long names at once, and read their answers. Right: the gateway's anonymous memory stays
under its budget and 64 MiB of slack. To answer some with SlowDown is right.

With --control the same lists are made eight at a time. With --completions the requests are instead
completions of an upload that has 10,000 tiny parts.
"""

import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scene import CONTROL, brief, main, texts

CLIENTS, BUDGET_MIB, SLACK_MIB = 380, 256, 64


def reproduce(scene):
    front, other, pid = (
        scene.own_front("gateway-0"),
        scene.own_front("gateway-1"),
        scene.pid("gateway-0"),
    )
    other.must("PUT", "/videos")
    if "--completions" in sys.argv:
        upload = (
            "/videos/a?uploadId="
            + texts(other.must("POST", "/videos/a?uploads").body, "UploadId")[0]
        )
        puts = [f"{upload}&partNumber={n + 1}" for n in range(10_000)]
        parts = "".join(f"<Part><PartNumber>{n}</PartNumber><ETag>a</ETag></Part>" for n in [1, 2])
        request = (
            "POST",
            upload,
            f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(),
        )
    else:
        puts, request = [f"/videos/{n:01000}" for n in range(1000)], ("GET", "/videos?list-type=2")
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(lambda path: other.must("PUT", path), puts))

    sizes, done = [], threading.Event()

    def watch():
        while not done.wait(0.02):
            status = Path(f"/proc/{pid}/status").read_text()
            sizes.append(int(status.split("RssAnon:")[1].split()[0]) // 1024)

    threading.Thread(target=watch, daemon=True).start()
    with ThreadPoolExecutor(8 if CONTROL else CLIENTS) as threads:
        answers = Counter(threads.map(lambda _: brief(front.signed(*request)), range(CLIENTS)))
    done.set()
    return max(sizes) > BUDGET_MIB + SLACK_MIB, (
        f"a gateway of {BUDGET_MIB} MiB went from {sizes[0]} to {max(sizes)} MiB; the answers: {dict(answers)}"
    )


main(
    reproduce, "--gateway-s3", f"--gateway-memory={BUDGET_MIB}MiB", "--set=gateway.s3.memory=192MiB"
)
