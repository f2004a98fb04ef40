"""The status is healthy, and `apply` succeeds, while no gateway can read saved objects.

A shard is added whose ports are open to the keepers and not to the gateways. Then that is mended, and
the gateways lose the storage nodes instead.
"""

from scene import *


def scene(farm, is_control):
    farm.up("--gateways=2", "--storage=3")
    need(farm.write("a", 40, 5000), "the objects cannot be written")
    members = [f"catalog-1-{n}" for n in range(3)]

    def add_shard(topology):
        model = next(it for it in topology["nodes"] if it["role"] == "catalog")
        topology["nodes"] += [
            model | {"name": it, "domain": it, "shard": 1, "port": 7000 + 2 * n}
            for n, it in enumerate(members)
        ]

    farm.edit_topology(add_shard)
    done = run("generate", farm.dir / "topology.toml", farm.dir)
    need(done.returncode == 0, f"generate: {said(done)}")
    for name in members:
        need(
            run("catalog", "--config", farm.home(name) / "config.toml", "--create").returncode == 0,
            "--create",
        )
    farm.start(*members)
    if not is_control:
        farm.cut(farm.names("gateway"), members)
    applied = farm.client("admin", "apply", farm.dir, within=30)
    failed = farm.unreadable(timeout="20s")
    is_healthy = farm.show(f"apply gave {applied.returncode}, and {len(failed)} reads failed")[
        "healthy"
    ]

    farm.heal()
    farm.healthy()
    need(not farm.unreadable(), "the objects cannot be read with no fault")
    if not is_control:
        farm.cut(farm.names("gateway"), farm.names("storage"))
    failed_too = farm.unreadable(timeout="20s")
    is_healthy_too = farm.show(f"{len(failed_too)} reads failed")["healthy"]
    note(
        f"gateways that have logged `cut off`: {[it for it in farm.names('gateway') if 'cut off' in farm.log(it)]}"
    )
    return (failed and is_healthy) or (failed_too and is_healthy_too), (
        f"new shard: apply exited with {applied.returncode}, {len(failed)} of 40 unreadable, healthy={is_healthy}; "
        f"storage: {len(failed_too)} of 40 unreadable, healthy={is_healthy_too}"
    )


main(scene)
