"""A receiver of `notify` refuses one folder of 300 files. The event of another name then waits for minutes.

Right (promise 512): it comes within seconds. With --control, the receiver takes the folder's events too.
"""
# Takes about 40 s.

from events import name_of, notify, receiver
from scene import CONTROL, Cluster, main, until


def scenario(work):
    came = set()

    def take(record, _):
        came.add(name := name_of(record))
        return 415 if name.startswith("sidecars/") and not CONTROL else 200

    cluster = Cluster(work)
    notify(cluster, receiver(take))
    cluster.fill("sidecars", 300)
    cluster.put("kh://media/film.mov", "frames")
    has_come = until(lambda: "film.mov" in came, 30)
    return not has_come, f"the film's event {'came' if has_come else 'did not come'} within 30 s"


main(scenario)
