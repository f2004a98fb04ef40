"""A pipe's upload that has nothing to send times out, if its gateway dies while its shard is down.

Right: it waits, as it does if its gateway lives, and goes on once it has bytes. With --control the gateway lives.
"""

# Takes about 40 s.

from scene import *


def scenario() -> tuple[bool, str]:
    cluster, data = Cluster("--catalog-shards=1", gateways=2), os.urandom(2 * MIB)
    upload = spawn(KEELHAUL, "cp", "-", "kh://b/piped", "--timeout=8s")
    upload.stdin.write(data[:MIB])
    upload.stdin.flush()

    def carriers() -> list[str]:
        gateways = ("gateway-0", "gateway-1")
        return [it for it in gateways if cluster.metrics(it)["uploaded_bytes_total"]]

    need(until(carriers, 20), "it does not begin")
    time.sleep(2)
    down = [f"catalog-0-{number}" for number in range(3)] + ([] if CONTROL else carriers()[:1])
    for name in down:
        os.kill(cluster.nodes[name]["pid"], signal.SIGKILL)
    time.sleep(20)
    for child in [spawn(KEELHAUL, "cluster", "start", cluster.dir, it) for it in down]:
        child.wait()
    need(until(lambda: not kh("ls", "kh://b").returncode, 60), "the cluster does not come back")
    error = upload.communicate(data[MIB:], 40)[1].decode()
    return upload.returncode != 0, f"it exits with {upload.returncode}: {error.strip()}"


main(scenario)
