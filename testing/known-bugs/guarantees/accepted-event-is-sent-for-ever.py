"""A receiver answers 202 at once, and ends the answer when its job is done. `notify` takes that for no answer.

Right: the event comes once, since "an answer of 2xx says that the receiver has taken charge of it".
With --control, the answer has `Content-Length: 0`.
"""

import time

from events import notify, receiver
from scene import CONTROL, Cluster, main, need, until


def scenario(work):
    jobs = []

    def take(record, handler):
        jobs.append(record)
        handler.send_response(202)
        if CONTROL:
            handler.send_header("Content-Length", "0")
        handler.end_headers()
        time.sleep(4)

    cluster = Cluster(work)
    notify(cluster, receiver(take, "HTTP/1.0"), "--answer-within=2s")
    cluster.put("kh://media/film.mov", "frames")
    need(until(lambda: jobs, 30), "no event comes")
    until(lambda: len(jobs) > 2, 12)
    return len(jobs) > 1, f"an event that was answered with 202 came {len(jobs)} times"


main(scenario)
