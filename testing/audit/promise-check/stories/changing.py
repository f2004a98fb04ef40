"""Changes of nodes and of keys, and what must not be lost or let in meanwhile."""

import os
import shutil
import time
from typing import Any

from farm import Node, until
from recovery import INSTALL, Recovery
from teller import Teller
from telling import story_apart


def twin(farm: Any, old: Any) -> Any:
    """A node of the same name at a new address, with an empty disk. It has not been started."""
    old.kill()
    farm.retired.append(old)
    farm.nodes[old.name] = Node(farm, old.name, old.machine)
    farm.generate()
    return farm.nodes[old.name]


@story_apart(446)
def move_nodes(it: Teller, nemesis: Any) -> None:
    farm, apply = nemesis.farm, ("admin", "apply", nemesis.farm.dir)
    it.make().put("a", data := os.urandom(3_000_000))
    twin(farm, farm.nodes["catalog-0-0"]).start()
    it.exits([446], 0, *apply)
    nemesis.heal()
    for member in farm.shard(0)[1 : farm.members // 2 + 1]:
        member.kill()
    it.expect(
        [446], "a put that needs the new member", it.elsewhere().make().code("put", "a"), "OK"
    )
    nemesis.heal()
    (new := twin(farm, old := farm.nodes["storage-0"])).start()
    it.exits([332], old.name, *apply)
    new.kill()
    new.wipe()
    shutil.move(old.data, new.data)
    new.start()
    until(lambda: not farm.report().get("obstacles"), 20)
    it.exits([332], 0, *apply)
    it.expect([332], "the object is whole", it.get("a") == data)


@story_apart(433)
def revoke_beside_a_former_gateway(it: Teller, nemesis: Any) -> None:
    farm, gateway = nemesis.farm, nemesis.farm.nodes["gateway-2"]
    revoke = "admin", "revoke", it.make().granted("read").token
    farm.retire([gateway])
    farm.generate()
    it.run("admin", "apply", farm.dir)
    it.exits([433], gateway.name, *revoke)
    it.run("admin", "forget-gateway", gateway.name)
    it.exits([433], 0, *revoke)


@story_apart(447)
def install_a_key_that_does_not_fit(it: Teller, nemesis: Any) -> None:
    farm = nemesis.farm
    it.make().put("a", b"bytes")
    key = farm.nodes["gateway-0"].home / "node.key"
    own = key.read_bytes()
    shutil.copy(farm.nodes["gateway-2"].home / "node.key", key)
    time.sleep(4)
    lines = (farm.logs / "gateway-0.log").read_text().splitlines()
    it.expect([447], "it warns", any("WARN" in line and "certificate" in line for line in lines))
    found = it.send("get", {1: it.bucket, 2: "a"}, via="gateway-0")
    it.expect([447], "a get on a new connection", found, b"bytes")
    it.soon([95], "whether it is healthy meanwhile", lambda: farm.report()["healthy"], False)
    key.write_bytes(own)


@story_apart(340)
def restart_retired_nodes(it: Teller, nemesis: Any) -> None:
    """They come back with their old configs, in the middle of a recovery."""
    farm, recovery = nemesis.farm, Recovery(nemesis, asleep=nemesis.farm.all())
    it.make().put("a", b"bytes")
    old = {path: path.read_text() for path in farm.dir.glob("nodes/*/config.toml")}
    recovery.run(stop_at=INSTALL)
    new = {path: path.read_text() for path in old}
    farm.power_cut(farm.all())
    for path, text in old.items():
        path.write_text(text)
    for node in farm.all():
        node.start()
    for command in (["cat", it.url("a")], ["ls"], ["mb", "kh://late"]):
        it.exits([340], 1, *command)
    for path, text in new.items():
        path.write_text(text)
    (again := Recovery(nemesis)).installed = 0
    it.expect([137], "the repeat", (again.run().is_done, it.get("a")), (True, b"bytes"))
