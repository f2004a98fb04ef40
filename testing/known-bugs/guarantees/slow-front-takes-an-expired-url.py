"""A gateway that serves S3, and whose clock is ten minutes slow, takes an expired presigned URL.

Right: an expired URL fails, as an expired token does. With --control its clock is right.
"""

import time
from pathlib import Path

from scene import CONTROL, Cluster, begin, main, wrong_clock


def scenario(work: Path) -> tuple[bool, str]:
    farm = Cluster(work, "--gateway-s3")
    farm.put("kh://media/a", "secret")
    url = farm.presign("kh://media/a", "--expires=5s")
    farm.restart("gateway-0", None if CONTROL else wrong_clock(work, -600))
    time.sleep(10)
    answer = begin("GET", url).getresponse()
    return answer.status == 200, f"the expired URL got {answer.status} {answer.read()[:200]}"


main(scenario)
