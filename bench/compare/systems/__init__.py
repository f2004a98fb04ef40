"""The systems under test. Each has a `start(Setup)` that yields a `Cluster`, and then stops it."""

from . import ceph, keelhaul, keelhaul_s3, minio, seaweedfs

SYSTEMS = {
    "keelhaul": keelhaul,
    "keelhaul-s3": keelhaul_s3,
    "ceph": ceph,
    "minio": minio,
    "seaweedfs": seaweedfs,
}
