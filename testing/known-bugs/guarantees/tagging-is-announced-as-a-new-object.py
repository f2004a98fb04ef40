"""`notify` posts `ObjectCreated` when an object is only tagged, so a receiver that tags it never stops.

Right: one upload gives one such event, as at S3. With --control, the receiver only reads the tags.
"""

import time

from events import is_put, name_of, notify, receiver
from scene import CONTROL, Cluster, main, need, until


def scenario(work):
    cluster = Cluster(work, "--s3")
    s3, sequencers = cluster.s3(), set()

    def encode(record, _):
        sequencer = record["s3"]["object"]["sequencer"]
        if is_put(record) and sequencer not in sequencers:
            sequencers.add(sequencer)
            film = {"Bucket": "media", "Key": name_of(record)}
            if CONTROL:
                s3.get_object_tagging(**film)
            else:
                s3.put_object_tagging(**film, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        return 200

    notify(cluster, receiver(encode))
    cluster.put("kh://media/film.mov", "frames")
    need(until(lambda: sequencers, 30), "no event comes")
    time.sleep(5)
    return len(sequencers) > 1, f"one upload gave {len(sequencers)} ObjectCreated events in 5 s"


main(scenario)
