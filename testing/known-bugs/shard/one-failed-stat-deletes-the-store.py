"""One lookup of a store's marker file fails at a start, and the member deletes its store."""

import signal
import time

import rig
from rig import note


def keeps_its_objects(folder, *faults):
    server = rig.Single(folder)
    assert server.start()
    client = rig.Client(server.dir)
    client.make_bucket()
    # This is enough to flush the store, after which the log is trimmed, as in any long life.
    names = client.save(rig.numbered("saved", 6000), weight=3800)
    client.connection.socket.close()
    tables = lambda: len(list(server.catalog.glob("**/*.sst")))
    assert rig.until(tables, 10)
    time.sleep(3)
    server.stop(signal.SIGTERM)
    before = tables()

    server.start(rig.with_faults(folder.with_suffix(".faults"), *faults))
    assert not any((folder.with_suffix(".faults") / it).exists() for it in faults)
    server.stop()
    note(f"faults {faults}: the catalog had {before} table files, and now has {tables()}")
    if not server.start():
        note(f"  with no fault it now refuses to start: {rig.said(server.log, 'damaged')[-1]}")
        return False
    missing = rig.Client(server.dir).missing(names)
    note(f"  {missing} of {len(names)} saved objects are not found")
    server.stop()
    return missing == 0


def scene(folder):
    assert keeps_its_objects(folder / "control"), "the control lost objects"
    if keeps_its_objects(folder / "serve", "stat"):
        return False, "a lookup that failed once cost nothing"
    return True, "a lookup that failed once made `keelhaul serve` delete its whole catalog"


rig.play(scene)
