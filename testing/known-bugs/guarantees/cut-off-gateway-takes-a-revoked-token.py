"""A gateway that has lost the root shard and the other gateways takes a revoked token, with no end.

Promise 125: within seconds of a revocation, the token's connections end. The gateway still reaches the storage
nodes and the second shard. A minute after the revocation, new connections with the token read and overwrite objects.

Right: by then it refuses the token, or everybody. In the control the network is whole.
"""

from scene import *


def scenario(work):
    farm = Cluster(work, "--catalog-shards=2", gateways=2)
    farm.restart("gateway-0", group=27000)
    farm.restart("gateway-1", group=27001)
    token, urls = (
        farm.token("--subject=encoder", "--grant=all:*"),
        [f"kh://media/{n}" for n in range(8)],
    )
    holder = farm.client("holder", through=farm.address("gateway-1"), token=token)
    owner = farm.client("owner", through=farm.address("gateway-0"))
    for url in urls:
        holder.put(url, "early")
    if not CONTROL:
        farm.cut(27001, ("catalog-0", "gateway-0"))
        farm.cut(27000, "gateway-1")
    revoked = owner.kh("admin", "revoke", token)
    print(revoked.stderr)
    for url in urls:
        owner.put(url, "secret")
    time.sleep(60)
    read = [it for it in urls if holder.kh("cat", it, "--timeout=3s").stdout == "secret"]
    for url in read:
        holder.kh("cp", "-", url, "--timeout=3s", input="spoilt")
    spoilt = [it for it in urls if owner.text(it) == "spoilt"]
    seen = f"revoke exits with {revoked.returncode}; 60 s later the token read {len(read)} of 8 new objects, and overwrote {len(spoilt)}"
    return read or spoilt, seen


main(scenario)
