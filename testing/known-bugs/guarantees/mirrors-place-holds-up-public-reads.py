"""Public reads of a running mirror's destination hang while its root can confirm no write.

The mirror saves its place in the bucket's settings, and nobody may read those while that save is unconfirmed.
Right: the last copies are served for as long as the gateway's lease lasts. With --control no mirror runs.
"""

# Takes about 50 s.

import signal
import time
import urllib.request

from scene import CONTROL, Cluster, main, need, until


def scenario(work):
    east, west = Cluster(work, name="east"), Cluster(work, "--s3", name="west")
    east.must("bucket", "set", "kh://media", "--feed")
    east.put("kh://media/a", "saved")
    mirror = ("mirror", "kh://media", "kh://media", "--dest-config", west.config)
    east.must(*mirror, "--once")
    west.s3().put_bucket_acl(Bucket="media", ACL="public-read")
    if not CONTROL:
        east.spawn(*mirror)

    def is_served():
        try:
            return urllib.request.urlopen(f"{west.endpoint}/media/a", timeout=15).read() == b"saved"
        except OSError:
            return False

    time.sleep(5)
    need(until(is_served, 20), "it cannot be read at first")
    west.signal(signal.SIGSTOP, ("storage-1", "storage-2"))
    time.sleep(10)
    served = is_served()
    return not served, f"the public object is served: {served}"


main(scenario)
