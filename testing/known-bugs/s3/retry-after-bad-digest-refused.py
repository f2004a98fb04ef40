"""A large put with an Idempotency-Key is damaged on its way, and rightly refused. Its retries, with
the true body, are then refused too, as if the key had been used. The control is a small put.
"""

import base64
import hashlib
import random
import time

from s3front import MIB, brief, main


def attempts(front, size):
    true = random.Random(size).randbytes(size)
    damaged = bytes([true[0] ^ 1]) + true[1:]
    md5 = base64.b64encode(hashlib.md5(true).digest()).decode()
    headers, answers = {"idempotency-key": "job-1", "content-md5": md5}, []
    for body, pause in [(damaged, 1), (true, 1), (true, 10), (true, 0)]:
        try:
            answers.append(brief(front.signed("PUT", f"/videos/{size}", body, headers)))
        except OSError as error:
            answers.append(type(error).__name__)
        time.sleep(pause)
    stored = front.signed("HEAD", f"/videos/{size}").status
    print(
        f"{size // MIB} MiB: damaged, {answers[0]}; then true, {answers[1:]}; a head gets {stored}"
    )
    assert answers[0] == "400 BadDigest"
    return answers[1] == "200"


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    assert attempts(front, 4 * MIB), "the control failed"
    if not attempts(front, 100 * MIB):
        return "The retry of a put that saved nothing was refused, and so were the next two."


main(reproduce)
