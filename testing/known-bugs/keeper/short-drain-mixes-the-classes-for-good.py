"""Draining two spinning disks, and taking them back, leaves large objects on the solid-state ones for good.

Promises 317 and 164. There are five solid-state domains and seven spinning ones, so 4+2 is kept on the spinning ones.
During the drain the classes are pooled, which makes ten domains, so the keeper makes 6+3 groups. Groups are never removed,
so the classes now come apart only with nine spinning domains. Nothing warns of it.

Right: with the first topology back, large objects go to spinning disks alone. In the control only one node is drained.
"""

# Takes about 50 s.

from scene import CONTROL, main, must, need, write_toml


def scene(farm):
    def apply(drained):
        node = lambda n: {
            "name": f"hdd-{n}",
            "domain": f"hdd-{n}",
            "port": 9100 + 4 * n,
            "drain": n < drained,
        }
        spinning = [
            node(n) | {"role": "storage", "machine": "local", "class": "hdd"} for n in range(7)
        ]
        write_toml(farm.dir / "topology.toml", first | {"nodes": first["nodes"] + spinning})
        must(farm.cluster("apply"))

    on_solid_state = lambda: sum(
        count for name, count in farm.chunks().items() if not name.startswith("hdd")
    )
    farm.up("--storage=5", settings=["storage.capacity=256MiB"])
    first = farm.topology()
    apply(0)
    farm.write("a", 20, 1 << 20, jobs=2)
    need(on_solid_state() == 0, "the classes are not apart")
    apply(1 if CONTROL else 2)
    apply(0)
    farm.write("b", 20, 1 << 20, jobs=2)
    held = on_solid_state()
    return (
        held > 0,
        f"the solid-state disks have {held} pieces of large objects, and the scheme is {farm.report()['scheme']}",
    )


main(scene)
