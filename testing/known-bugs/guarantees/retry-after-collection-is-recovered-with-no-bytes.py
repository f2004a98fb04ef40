"""A put commits, and its shard goes back before any note of that has arrived. The old copy collects its bytes,
and then confirms its retry. A recovery from the other folders has the first attempt's record, and no bytes.

Promises 1 and 135. The keeper leaves no succession for a name that has no object.

Right: the object can be read. In the control the retry comes before the collection.
"""

# Takes about 60 s.

import time
from pathlib import Path

from scene import CONTROL, Cluster, main, must


def exchange(farm):
    farm.kill("")
    for node in farm.nodes("catalog"):
        present = Path(node["data_dir"])
        between = present.rename(present.with_suffix(".between"))
        present.with_suffix(".old").rename(present)
        between.rename(present.with_suffix(".old"))


def scenario(work):
    farm = Cluster(work, "--set=keeper.abandon_after=2s")

    def put():
        farm.put("kh://media/film", "1" * 1000, "--idempotency-key=job-17")

    farm.kill("")
    farm.snapshot("catalog")
    notes = {it: it.read_bytes() for it in farm.dir.glob("nodes/storage-*/data/notes-*")}
    must("cluster", "up", farm.dir, "--detach")
    put()
    exchange(farm)
    for file, before in notes.items():
        file.write_bytes(before)

    if CONTROL:
        for node in farm.nodes(("catalog", "storage", "gateway")):
            farm.start(node["name"])
        put()
    must("cluster", "up", farm.dir, "--detach")
    time.sleep(20)
    put()
    exchange(farm)
    must("recover", farm.dir, "--yes")
    film = farm.text("kh://media/film")
    return not film, f"the confirmed object reads {film and film[0]}"


main(scenario)
