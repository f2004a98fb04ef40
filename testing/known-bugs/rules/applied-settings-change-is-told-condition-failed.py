"""A `ConfigureBucket` whose own commit has raised the revision is answered `ConditionFailed`.

Each bucket has one writer, which always sends the current revision, so no condition can rightly
fail. The root shard's leader is paused while the changes are under way. The first round, with no
pause, is the control.
"""

import json
import time

from scene import Cluster, main, need, raw, run, until

BUCKETS, ROUNDS = [f"bucket-{number}" for number in range(100)], 12


def reproduce(folder, cleanup):
    farm = Cluster(folder, cleanup, "--storage=3", "--gateways=1")
    client, members = farm.connect(), farm.nodes("catalog")
    need(all(client.make_bucket(bucket).code == 0 for bucket in BUCKETS), "no buckets")
    settings = lambda bucket: raw.decode(client.call("configure", {1: bucket}).body)

    def leader():
        status = json.loads(run("admin", "status", "--json", "--config", farm.config).stdout)
        leaders = [it["address"] for it in status["nodes"] if it.get("state") == "leader"]
        return status["healthy"] and [
            it["pid"] for it in members.values() if it["address"] in leaders
        ]

    for number in range(ROUNDS):
        paused = need(until(leader, 20), "no leader") if number else []
        revisions = [settings(bucket).get(1, [0])[0] for bucket in BUCKETS]
        need(client.want_slots(len(BUCKETS)) == len(BUCKETS), "too few slots")
        content, answers = f"round {number}".encode(), []
        for index, (bucket, revision) in enumerate(zip(BUCKETS, revisions)):
            change = {1: bucket, 2: revision, 3: {1: "policy", 2: content}}
            answers.append(client.start("configure", change))
            time.sleep(0.0002)
            if index == 50:
                farm.pause(paused)
        client.serve_until(lambda: all(it.code is not None for it in answers), 20)
        farm.wake(paused)
        failed = [bucket for bucket, it in zip(BUCKETS, answers) if it.code == 0x230]
        applied = [bucket for bucket in failed if content in settings(bucket).get(2, [b""])[0]]
        print(
            f"round {number}: {len(failed)} were told ConditionFailed, and {len(applied)} of those are in force"
        )
        if applied:
            return True, "a change that was told that it had failed has taken effect"
    return False, "no change that was told that it had failed took effect"


main(reproduce)
