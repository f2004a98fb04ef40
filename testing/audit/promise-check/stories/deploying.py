"""Topologies, bundles, profiles and a cluster on one machine. None of these uses the rig's own nodes."""

import contextlib
import copy
import json
import os
import subprocess
from typing import Any

from farm import inline
from teller import Teller
from telling import story

from stories.mirroring import second_site


def plainly(it: Teller, *arguments: object, **variables: str) -> tuple[int, str]:
    """A command with no `--config`."""
    environment = {"PATH": os.environ["PATH"], "XDG_CONFIG_HOME": str(it.folder)} | variables
    command = [it.scene["program"], *map(str, arguments)]
    done = subprocess.run(
        command, input="", capture_output=True, check=False, text=True, env=environment, timeout=90
    )
    it.note("command", arguments, f"exit {done.returncode}", done.stderr)
    return done.returncode, done.stdout


def topology() -> dict[str, Any]:
    """Three machines, on loopback."""
    roles = {"gateway": 7400, "storage": 7410, "catalog-0": 7420, "keeper": 7430}
    nodes = [
        {"name": f"{role}-{n}", "role": role.split("-")[0], "machine": f"m{n}", "port": port}
        | ({"shard": 0} if "-" in role else {})
        for role, port in roles.items()
        for n in range(3)
    ]
    sizes = {"cores": 2, "memory": "4GiB"}
    machines = {f"m{n}": {"host": f"127.0.1.{n + 1}"} | sizes for n in range(3)}
    return {"nodes": nodes, "machines": machines}


def generate(it: Teller, plan: dict[str, Any], name: str, *options: object) -> int:
    text = "".join(f"{key} = {inline(value)}\n" for key, value in plan.items())
    (it.folder / "topology.toml").write_text(text)
    return plainly(it, "generate", it.folder / "topology.toml", it.folder / name, *options)[0]


@story(441, needs_quiet=True)
def generate_a_cluster(it: Teller) -> None:
    bundles, keys = (
        it.folder / "bundles",
        [it.folder / "a" / f"{key}.key" for key in ("ca", "token")],
    )
    it.expect([441], "a sound topology", generate(it, topology(), "a", "--bundles", bundles), 0)
    before, shared, crowded, renamed = (
        [key.read_text() for key in keys],
        *(topology() for _ in "abc"),
    )
    shared["nodes"][4] |= {"machine": "m0", "port": 7510}
    crowded["nodes"][7] |= {"machine": "m0", "port": 7520}
    renamed["nodes"][7]["name"] = "catalog-0-9"
    codes = [generate(it, shared, "b"), generate(it, crowded, "c"), generate(it, renamed, "a")]
    it.expect([441], "unsafe topologies", codes, [1, 1, 1])
    generate(it, topology(), "a")
    it.expect([441], "the keys are kept", [key.read_text() for key in keys] == before)
    found = sorted(f"{key.parent.name}/{key.name}" for key in (bundles / "m1").rglob("*.key"))
    right = sorted(f"{node['name']}/node.key" for node in topology()["nodes"][1::3])
    it.expect([442], "the keys in a bundle", found, right)


@story(439, needs_quiet=True)
def a_cluster_on_one_machine(it: Teller) -> None:
    home, it.config = it.folder / "cluster", it.folder / "cluster/client.toml"
    up = "cluster", "up", home, "--detach"
    few = [f"--set={role}.node.threads=2" for role in ("gateway", "storage", "catalog", "keeper")]
    with contextlib.ExitStack() as stack:
        stack.callback(plainly, it, "cluster", "down", home, "--force")
        plainly(it, *up, "--storage=3", "--set=keeper.grace=77m", *few)
        it.make().run("cp", "-", it.url("a"), data=b"kept")
        client, plan = it.config.read_text(), (home / "topology.toml").read_text()
        for change in ("drain", "remove"):
            code, _ = plainly(it, "cluster", change, home, "storage-0")
            found = code, (home / "topology.toml").read_text() == plan
            it.expect([437, 440], f"a {change} that leaves too few", found, (1, True))
        plainly(it, "cluster", "down", home)
        it.expect([439], "a second start", plainly(it, *up)[0], 0)
        it.expect([439], "its data", it.run("cat", it.url("a")), "kept")
        is_set = "77m" in (home / "nodes/keeper-0/config.toml").read_text()
        it.expect([439], "its ports and settings stay", is_set and it.config.read_text() == client)
        it.config = it.scene["config"]
        it.exits([437], "cluster", "admin", "apply", home)


@story(410, needs_quiet=True)
def choose_a_cluster(it: Teller) -> None:
    """Each config's token sees one bucket, and so tells which was chosen."""
    holders = [it.elsewhere().make().granted("list") for _ in range(5)]
    for name, holder in {"flag": holders[1], "variable": holders[3], "default": holders[4]}.items():
        plainly(it, "profile", "add", name, holder.config)
        holder.config.unlink()
    again = "profile", "add", "default", holders[0].config
    it.expect([429], "a profile is not replaced", plainly(it, *again)[0], 1)
    named = {"KEELHAUL_PROFILE": "variable"}
    both = named | {"KEELHAUL_CONFIG": str(holders[2].config)}
    ways = [([f"--config={holders[0].config}"], both), (["--profile=flag"], both), ([], both)]
    for (options, variables), holder in zip([*ways, ([], named), ([], {})], holders, strict=True):
        listed = plainly(it, "ls", "--json", *options, **variables)[1]
        names = [json.loads(line)["name"] for line in listed.splitlines()]
        it.expect([410, 429], f"{options} {[*variables]}", names, [holder.bucket])
    plainly(it, *again, "-f")
    it.expect([429], "with -f it is", holders[0].bucket in plainly(it, "ls")[1])


@story(348, needs_quiet=True)
def upgrade_a_single_server(it: Teller) -> None:
    """It is told only if `KEELHAUL_PREVIOUS` names the program of ef32bf44."""
    if not (previous := os.environ.get("KEELHAUL_PREVIOUS")):
        return
    it.config, data = it.folder / "server/client.toml", os.urandom(500_000).hex()
    (old := copy.copy(it)).scene = it.scene | {"program": previous}
    keyed = "cp", "-", it.url("a"), "--idempotency-key=once", "--json"
    with second_site(old, "server"):
        first = old.run(*keyed, data=b"first")
        saved = json.loads(old.run("cp", "-", it.url("a"), "--json", data=data.encode()))
    with second_site(it.elsewhere(), "server"):
        repeat = json.loads(it.run(*keyed, data=b"first"))
        it.expect([145, 348], "a receipt", repeat["version"], json.loads(first)["version"])
        found = it.versions("a"), it.run("cat", it.url("a")) == data
        it.expect([145, 348], "an object", found, ([saved["version"]], True))
        usage = it.lines("quota")[-1]
        it.expect([351], f"{usage} counts, or is right", usage["counting"] or usage["objects"] == 1)
    it.expect([348], "the older program", plainly(old, "serve", it.folder / "server")[0], 1)
