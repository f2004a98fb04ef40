"""An S3 front with the least `memory` serves nothing if it has the keys of twenty tenants, though none is used.

Each key's connections are charged to the memory that bodies need. A front of any size has such a number.
Right: a get of 1 KB is answered. With --control it has four tenants' keys.
"""

import time

from scene import CONTROL, Cluster, code_of, main


def scenario(work):
    cluster = Cluster(work, "--s3", "--set=s3.threads=2", "--set=s3.memory=160MiB")
    cluster.put("kh://media/small", "x" * 1000)
    s3 = cluster.s3(read_timeout=6, retries={"total_max_attempts": 1})
    get = lambda: s3.get_object(Bucket="media", Key="small")["Body"].read()
    get()
    cluster.add_keys([f"tenant-{it}" for it in range(4 if CONTROL else 20)])
    time.sleep(8)
    ends = [code_of(get) for _ in range(3)]
    return set(ends) != {"ok"}, f"gets of 1 KB at an idle front end with {ends}"


main(scenario)
