"""After `rm -r` and `rb`, the notifier exits at once, and drops the events that it has not yet posted.

Right (promise 512): every delete is posted. With --control, the empty bucket is left.
"""

import time

from events import is_put, name_of, notify, receiver
from scene import CONTROL, Cluster, main, need, until

COUNT = 1000


def scenario(work):
    puts, deletes = set(), set()

    def take(record, _):
        time.sleep(0 if is_put(record) else 0.2)
        (puts if is_put(record) else deletes).add(name_of(record))
        return 200

    cluster = Cluster(work)
    notifier = notify(cluster, receiver(take), "--jobs=16")
    cluster.fill("show", COUNT)
    need(until(lambda: len(puts) == COUNT, 60), "the puts' events do not come")
    cluster.must("rm", "-r", "kh://media/")
    if not CONTROL:
        cluster.must("rb", "kh://media")
    until(lambda: len(deletes) == COUNT or notifier.poll() is not None, 60)
    time.sleep(1)
    return len(deletes) < COUNT, f"{COUNT - len(deletes)} of {COUNT} deletes were never posted"


main(scenario)
