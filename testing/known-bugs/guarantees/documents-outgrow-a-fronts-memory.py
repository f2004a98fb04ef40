"""A front whose `memory` is 160 MiB takes far more while it is sent large XML documents that it refuses.

A document is charged six times its size, but never more than 4 MiB.
Right: "the `memory` in a front's config bounds the whole process".
With --control, it is sent as many bytes in documents of a tenth of the size.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scene import CONTROL, Cluster, code_of, main, need

RULES, COUNT = (10, 800) if CONTROL else (100, 80)
RULE = "<CORSRule><AllowedMethod>GET</AllowedMethod>" + "<AllowedOrigin/>" * 2500 + "</CORSRule>"
DOCUMENT = f"<CORSConfiguration>{RULE * RULES}</CORSConfiguration>".encode()


def scenario(work):
    cluster, clients = Cluster(work, "--s3", "--set=s3.threads=4", "--set=s3.memory=160MiB"), []
    for keys in cluster.add_keys(["default"] * 4):
        cluster.exports |= keys
        clients.append(s3 := cluster.s3(retries={"total_max_attempts": 1}))
        s3.meta.events.register(
            "before-call.s3.*", lambda params, **_: params.update(body=DOCUMENT)
        )
    time.sleep(4)
    request = {"Bucket": "media", "CORSConfiguration": {"CORSRules": []}}
    with ThreadPoolExecutor(40) as pool:
        put = lambda number: code_of(clients[number % 4].put_bucket_cors, **request)
        ends = set(pool.map(put, range(COUNT)))
    need("InvalidAccessKeyId" not in ends, "the front has not read its keys")
    status = Path(f"/proc/{cluster.nodes('s3-0')[0]['pid']}/status").read_text()
    peak = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    return peak > 160, f"the front has had {peak} MiB resident, and answered {ends}"


main(scenario)
