"""A notifier is away for longer than the feed keeps changes. The deletes in that gap are never posted.

Right (promise 512): "each event is delivered at least once". With --control the feed keeps them for a day.
"""
# Takes about 40 s.

import time

from events import is_put, name_of, notify, receiver
from scene import CONTROL, Cluster, main, need, until


def scenario(work):
    cluster, events = Cluster(work, f"--set=keeper.feed_retention={'24h' if CONTROL else '3s'}"), []
    url = receiver(lambda it, _: events.append((name_of(it), is_put(it))) or 200)
    first = notify(cluster, url)
    cluster.put("kh://media/film", "frames")
    need(until(lambda: events, 30), "no event comes")
    first.terminate()
    first.wait()
    cluster.must("rm", "kh://media/film")
    time.sleep(20)
    notify(cluster, url)
    cluster.put("kh://media/later", "frames")
    need(until(lambda: ("later", True) in events, 60), "the second notifier posts nothing")
    has_come = until(lambda: ("film", False) in events, 5)
    return not has_come, f"the delete was {'' if has_come else 'not '}posted"


main(scenario)
