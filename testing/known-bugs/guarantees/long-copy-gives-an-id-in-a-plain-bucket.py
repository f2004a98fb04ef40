"""An S3 copy of over 10 s gives a version id in a bucket that keeps no versions, if the front cannot read the settings.

Right: it gives none. With --control it is the storage nodes that hold the copy up, and not the catalog.
"""

import signal
import threading

from scene import CONTROL, Cluster, main


def scenario(work):
    cluster, role = Cluster(work, "--s3"), "storage" if CONTROL else "catalog"
    cluster.put("kh://media/film", "frames" * 9000)
    s3 = cluster.s3()
    cluster.signal(signal.SIGSTOP, role)
    threading.Timer(13, cluster.signal, [signal.SIGCONT, role]).start()
    version = s3.copy_object(Bucket="media", Key="copy", CopySource="media/film").get("VersionId")
    return version, f"the copy's version id is {version}"


main(scenario)
