"""`apply --give-up` waits for ever, and names nothing, if the last copy of one chunk is damaged.

Promise 436, and runbooks "Several dead machines": the change ends, and the object is listed as lost.
Two of six nodes die, and the rebuild meets one flipped bit in a last copy. That group's move can never end, so the
dead nodes never leave the map. The status goes on advising the `--give-up` that has been given.

Right: the command ends, either way, and names the object. In the control no bit is flipped.
"""

# Takes about 100 s.

from scene import CONTROL, main, must, need, note, said

NODES = [f"storage-{n}" for n in range(6)]


def scene(farm):
    farm.up("--storage=6", settings=["keeper.dead_after=4s"])
    farm.write("a", 200, 2000)
    body = farm.random.randbytes(100_000)
    must(farm.client("cp", "-", "kh://media/unlucky", stdin=body))
    farm.healthy()
    places = {name: place for name in NODES if (place := farm.find(name, body[40_000:40_032]))}
    need(len(places) == 3, f"the object is on {list(places)}")
    last, *dead = places
    farm.kill(*dead)
    if not CONTROL:
        path, offset = places[last]
        with open(path, "r+b") as file:
            file.seek(offset)
            file.write(bytes([body[40_000] ^ 1]))
    topology = farm.topology()
    must(
        farm.generate(
            topology | {"nodes": [it for it in topology["nodes"] if it["name"] not in dead]}
        )
    )
    done = farm.client("admin", "apply", farm.dir, "--give-up", ",".join(dead), within=100)
    note(said(done))
    report = farm.show("afterwards")
    if done.returncode != 124:
        return False, f"the command ended ({said(done)})"
    return (
        True,
        f"after 100 s the command still waits on {report['changes']}; lost_objects is {report['lost_objects']}",
    )


main(scene)
