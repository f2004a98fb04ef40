"""One read of the Raft log fails while the log is opened, and the disk is sound ever after.

docs/operate/catalog.md says that a member "first assumes that the error will pass, and opens its
files again". Instead raft-engine cuts the file off at that place, and the saved writes are gone.
"""

import rig
from rig import note


def single_server(folder, *faults):
    """Returns whether every saved object is there after a crash and a start with `faults`."""
    server = rig.Single(folder)
    assert server.start()
    client = rig.Client(server.dir)
    client.make_bucket()
    names = client.save(rig.numbered("saved", 2000))
    server.stop()
    log = next(server.catalog.glob("log-*/*.raftlog"))
    written = lambda: len(log.read_bytes().rstrip(b"\0"))
    before = written()

    server.start(rig.with_faults(folder.with_suffix(".faults"), *faults))
    assert not any((folder.with_suffix(".faults") / it).exists() for it in faults)
    server.stop()
    note(f"serve, faults {faults}: its log had {before} bytes, and now has {written()}")
    if not server.start():
        note(f"  with no fault it now refuses to start: {rig.said(server.log, 'damaged')[-1]}")
        next(server.catalog.glob("log-*/tally")).unlink()
        assert server.start()
        note("  the tally was deleted, as catalog.md suggests")
    missing = rig.Client(server.dir).missing(names)
    note(f"  {missing} of {len(names)} saved objects are not found")
    server.stop()
    return missing == 0


def silently(folder):
    """The same after a power cut, which leaves the unsynced `tally` as it was seconds before."""
    server = rig.Single(folder)
    assert server.start()
    client = rig.Client(server.dir)
    client.make_bucket()
    tally = next(server.catalog.glob("log-*/tally"))
    written_back = tally.read_bytes()
    names = client.save(rig.numbered("saved", 2000))
    server.stop()
    tally.write_bytes(written_back)
    assert server.start(rig.with_faults(folder.with_suffix(".faults"), "read"))
    missing, errors = rig.Client(server.dir).missing(names), rig.said(server.log, "ERROR")
    note(f"serve, after a power cut: {missing} of {len(names)} are not found; errors {errors}")
    server.stop()
    return missing == 0


def shard_of_three(folder):
    """A power cut, and then each member's first attempt to read its log meets one error."""
    cluster = rig.Cluster(folder)
    client = rig.Client(cluster.dir)
    client.make_bucket()
    names = client.save(rig.numbered("saved", 2000))
    cluster.stop(*cluster.members)
    for name in cluster.members:
        cluster.start(name, environment=rig.with_faults(cluster.home(name) / "faults", "read"))
    if cluster.is_healthy(10):
        return rig.Client(cluster.dir).missing(names) == 0
    for name in cluster.members:
        kept = [it.stat().st_size for it in cluster.data(name).glob("damaged/log-*/*.raftlog")]
        note(f"{name}: {cluster.said(name, 'the data is damaged')[-1][-70:]}; damaged/ has {kept}")
    note(f"  {cluster.said(cluster.members[0], 'not ready')[-1]}")
    return False


def scene(folder):
    assert single_server(folder / "control"), "the control lost objects"
    kept = [single_server(folder / "serve", "read"), silently(folder / "cut")]
    if all([*kept, shard_of_three(folder / "cluster")]):
        return False, "a read that failed once cost nothing"
    return True, "a read that failed once destroyed saved writes on a sound disk"


rig.play(scene)
