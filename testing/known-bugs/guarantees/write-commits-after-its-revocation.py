"""A write takes effect after `admin revoke` has succeeded, and replaces what the owner has written since.

Promises 125 and 431. The puts have reached their gateway, whose packets to the second shard are being lost. The
token is revoked, the owner writes the names through another gateway, and the network mends.

Right: once `revoke` has succeeded, the token changes nothing. In the control no packet is lost.
"""

from scene import *


def scenario(work):
    farm = Cluster(work, "--catalog-shards=2", gateways=2)
    farm.restart("gateway-1", group=27001)
    token, urls = (
        farm.token("--subject=encoder", "--grant=all:*"),
        [f"kh://media/{n}" for n in range(8)],
    )
    holder = farm.client("holder", through=farm.address("gateway-1"), token=token)
    owner = farm.client("owner", through=farm.address("gateway-0"))
    for url in urls:
        holder.put(url, "early")
    (work / "spoilt").write_text("spoilt")
    CONTROL or farm.cut(27001, "catalog-1")
    puts = [holder.spawn("cp", work / "spoilt", it) for it in urls]
    time.sleep(0.5)
    revoked = owner.kh("admin", "revoke", token)
    for put, url in zip(puts, urls):
        put.kill()
        owner.put(url, "mended")
    CONTROL or farm.heal()
    time.sleep(15)
    spoilt = [it for it in urls if owner.text(it) == "spoilt"]
    seen = f"revoke exits with {revoked.returncode}; the token then replaced {len(spoilt)} of 8 objects written after that"
    return spoilt and not revoked.returncode, seen


main(scenario)
