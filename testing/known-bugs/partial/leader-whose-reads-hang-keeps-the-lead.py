"""A leader's disk answers no read of its store, and still takes the syncs of its log. It keeps the lead, so its
shard cannot be read, though both followers are well."""

from scene import *


def scene(farm, is_control):
    library = farm.root / "disk.so"
    need(
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", HERE / "disk.c", "-o", library]).returncode
        == 0,
        "cc",
    )
    env = lambda name: (
        {"LD_PRELOAD": str(library), "DISK_FAULTS": str(farm.root / name)}
        if "catalog" in name
        else {}
    )
    # The small cache stands for a store that is larger than the cache.
    farm.up("--gateways=2", "--storage=3", settings=["catalog.cache=64KiB"], env=env)
    # Long names fill the store's memory sooner, and it then writes a table file.
    need(
        farm.write("a", 3000, 10) and farm.write("b" * 1000, 15000, 0),
        "the objects cannot be written",
    )
    has_table = lambda name: any(
        it.stat().st_size > 100_000 for it in farm.home(name).glob("data/store-*/*.sst")
    )
    need(
        until(lambda: all(map(has_table, farm.names("catalog"))), 10),
        "the stores have not been flushed",
    )
    farm.healthy()
    leader, sample = farm.members(0)[0], list(farm.saved)[:3000:100]
    need(not farm.unreadable(sample), "the objects cannot be read with no fault")
    if not is_control:
        (farm.root / leader).mkdir()
        (farm.root / leader / "hang-reads").touch()
    time.sleep(10)
    farm.show("after 10 s")
    failed = farm.unreadable(sample)
    report = farm.show("after the reads")
    leads = next(it["leader"] for it in report["shards"]) == f"127.0.0.1:{farm.port(leader)}"
    if failed:
        farm.kill(leader)
        note(f"with the leader killed, {len(farm.unreadable(sample))} reads fail")
    return (
        bool(failed),
        f"{len(failed)} of {len(sample)} reads fail after 30 s of retries; the same member leads: {leads}",
    )


main(scene)
