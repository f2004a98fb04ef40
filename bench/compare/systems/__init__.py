"""The systems under test. Each has a `start(Setup)` that yields a `Cluster`, and then stops it."""

from . import ceph, keelhaul, seaweedfs

SYSTEMS = {"keelhaul": keelhaul, "ceph": ceph, "seaweedfs": seaweedfs}
