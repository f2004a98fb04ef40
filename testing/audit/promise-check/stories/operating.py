"""What goes on while nodes are stopped, and what the operator is told."""

import asyncio
import os
import signal
import subprocess
import time
from typing import Any

from farm import PORTS, until
from probes import code_of
from teller import Teller
from telling import story, story_apart

from stories.quotas import await_puts


def total(farm: Any, metric: str) -> float:
    return float(sum(until(node.metrics, 10)[metric] for node in farm.all("gateway")))


@story_apart(331)
def do_without_some_nodes(it: Teller, nemesis: Any) -> None:
    farm, quota = nemesis.farm, ("admin", "quota", "default", f"--bucket={it.make().bucket}")
    it.run(*quota, "--space=0")
    await_puts(it, [239], "StorageFull")
    for keeper in farm.all("keeper"):
        keeper.kill()
    it.run(*quota, "--space=1GB")
    await_puts(it, [245], "ConditionFailed")
    time.sleep(5)
    it.put("a", b"bytes")
    it.expect([331], "a put and a get with no keeper", it.get("a"), b"bytes")
    nemesis.heal()
    thief, gateway = it.granted("read"), farm.nodes["gateway-2"]
    gateway.kill()
    it.exits([431], gateway.name, "admin", "revoke", thief.token)
    gateway.start()
    answer = thief.send("get", {1: it.bucket, 2: "a"}, via=gateway.name)
    it.expect([431, 432], "the first answer of a gateway that was down", answer, "Unauthenticated")
    nemesis.heal()
    vault = it.elsewhere().make("--keep-old=25s", "--lock")
    old, _ = vault.put("a", b"old"), vault.put("a", b"new")
    it.run("admin", "expire", it.url("due"), "--after=25s")
    it.put("due", b"bytes")
    farm.power_cut(farm.all())
    time.sleep(27)
    for node in farm.all():
        node.start()
    it.expect([221], "a removal", vault.code("remove_version", "a", {4: old}), "Forbidden")
    time.sleep(6)
    it.expect([221], "a locked version after an outage", vault.get("a", old), b"old")
    it.expect([249], "an object under a rule after an outage", it.get("due"), b"bytes")


@story_apart(274)
def count_what_gateways_do(it: Teller, nemesis: Any) -> None:
    farm, request = nemesis.farm, {1: it.make().bucket, 2: "film"}
    it.put("small", os.urandom(256 << 10))
    it.run("cp", "-", it.url("live"), "--live", data=os.urandom(8 << 20))
    it.expect([260, 326], "coded bytes of small and live puts", total(farm, "coded_bytes_total"), 0)
    (it.folder / "master").write_bytes(os.urandom(24 << 20))
    it.run("cp", it.folder / "master", it.url())
    is_coded = total(farm, "coded_bytes_total") > 12 << 20
    it.expect([326], "a large file is coded", is_coded, len(farm.all("storage")) >= 7)
    it.put("film", data := os.urandom(1 << 20))
    answers = {it.send("get", request, via="gateway-0") for _ in range(12)}
    missed, hit = (
        total(farm, f"cache_{kind}_bytes_total") / len(data) for kind in ("missed", "hit")
    )
    it.expect(
        [274], f"{missed} of 12 reads went to storage", answers == {data} and 1 <= missed <= 2
    )
    it.expect([278], "the reads that the metrics account for", round(missed + hit), 12)
    for number in range(20):
        it.put(str(number), b"thumbnail")
        it.get(str(number))
    it.expect([279], "recent objects are guessed", total(farm, "right_guesses_total") >= 10)
    guesses, stranger = total(farm, "guesses_total"), it.granted("write")
    stranger.get("1")
    for more in ({3: {2: 1}}, {4: {2: True}}, {6: 1000}, {7: 1}):
        it.call("get", "2", more)
    it.expect([281], "guesses that must not be made", total(farm, "guesses_total") - guesses, 0)


@story_apart(435)
def ask_as_an_operator(it: Teller, nemesis: Any) -> None:
    farm, announce = nemesis.farm, ("admin", "maintenance")
    it.make().put("a", b"bytes")
    it.exits([435], 0, "admin", "status")
    for name, length in [("gateway-0", "1h"), ("storage-99", "1h"), ("storage-0", "25h")]:
        it.exits([315], "", *announce, name, f"--for={length}")
    it.expect([315], "nothing is announced", "storage-0" not in it.run("admin", "policy"))
    it.run(*announce, "storage-0", "--for=1h")
    it.expect([315], "the policy shows it", "storage-0" in it.run("admin", "policy"))
    (node := farm.nodes["storage-0"]).kill()
    code, report, _ = it.command("admin", "status")
    it.expect([316, 435], "the status at once", (code, node.name in report), (1, True))
    config = node.home / "config.toml"
    for text, right in {f"typo = 1\n{config.read_text()}": False, config.read_text(): True}.items():
        config.write_text(text)
        done = subprocess.run(node.command("--check"), capture_output=True, check=False, timeout=30)
        it.expect([444], "a config passes its check", not done.returncode, right)
    it.run(*announce, "storage-0", "--end")
    it.expect([315], "it has ended", "storage-0" not in it.run("admin", "policy"))


@story_apart(374)
def change_the_fronts_keys(it: Teller, nemesis: Any) -> None:
    it.make().put("a", b"secret")
    holders = {name: it.granted("read") for name in ("reader", "revoked", "removed")}
    files = {path: path.read_text() for path in nemesis.farm.dir.glob("nodes/*/keys.toml")}

    def install(*names: str) -> None:
        entry = '\n[[key]]\naccess_key = "{0}"\nsecret_key = "{0}-of-some-length"\ntoken = "{1}"\n'
        for path, text in files.items():
            added = "".join(entry.format(name, holders[name].token) for name in names)
            path.with_suffix(".new").write_text(text + added)
            path.with_suffix(".new").rename(path)
        time.sleep(3)

    def statuses(name: str, method: str = "GET", **headers: str) -> set[int]:
        return {holders[name].s3(method, "a", **headers).status for _ in range(9)}

    for name, holder in holders.items():
        holder.scene = it.scene | {"access_key": name, "secret_key": f"{name}-of-some-length"}
    install(*holders)
    it.expect([374], "new keys", [*map(statuses, holders)], [{200}] * 3)
    it.expect(
        [373], "a reader's writes", statuses("reader", "PUT") | statuses("reader", "DELETE"), {403}
    )
    keyed = statuses("reader", "PUT", idempotency_key="once")
    it.expect([371], f"a keyed one, with {keyed}, is in doubt", keyed <= {500, 503})
    it.run("admin", "revoke", holders["revoked"].token)
    install("reader", "revoked")
    it.expect([373, 374], "keys that have ended", [*map(statuses, holders)], [{200}, {403}, {403}])


@story_apart(271)
def drain_a_front(it: Teller, nemesis: Any) -> None:
    farm, front = nemesis.farm, nemesis.farm.nodes["s3-0"]
    it.make().s3_must("PUT", "private-name", b"bytes")

    def ask(node: Any, path: str) -> Any:
        return it.fetch("GET", f"http://{node.ip}:{PORTS[node.role] + 1}/{path}")

    for node in farm.all():
        found = ask(node, "healthz").status, b"private-name" in ask(node, "metrics").data
        it.expect([451], f"the health and metrics of a {node.role}", found, (200, False))
        is_named = it.bucket.encode() in ask(node, "metrics").data
        it.expect([124, 472], f"a {node.role} names a bucket to a stranger", is_named, False)
    it.soon([375, 451], "a front is ready", lambda: ask(front, "readyz").status, 200)
    it.expect([375], "its node keys", [*front.home.glob("*.key")], [])
    it.config = front.home / "client.toml"
    it.exits([375], "admin", "admin", "policy")
    it.scene = it.scene | {"fronts": {front.name: front.address}}
    front.signal(signal.SIGTERM)
    time.sleep(0.5)
    found = ask(front, "readyz").status, it.s3("GET", "private-name").data
    it.expect([271, 451], "a front that drains", found, (503, b"bytes"))
    it.soon([271], "it runs on", lambda: front.runs, False, 14)
    front.kill()


@story(434, needs_quiet=True)
def limit_a_tenant(it: Teller) -> None:
    guest = it.holder(f"--tenant={it.bucket}", "--grant=all:*")

    async def dial() -> None:
        async with guest.link("gateway-0"):
            pass

    async def crowd() -> list[str]:
        async with guest.link("gateway-0") as first, guest.link("gateway-0") as second:
            await asyncio.to_thread(it.run, "admin", "limit", it.bucket, "--connections=1")
            await asyncio.sleep(4)
            calls = [link.call("head", {1: "none", 2: "a"}) for link in (first, second)]
            return [await code_of(call) for call in (*calls, dial())]

    it.expect(
        [434],
        "two old links and a new one",
        asyncio.run(crowd()),
        ["BucketNotFound"] * 2 + ["Busy"],
    )


@story(450, needs_quiet=True)
def look_at_the_status_page(it: Teller) -> None:
    with it.running("status-page") as page:
        home, secret = page.stdout.readline().decode().split()[-1].split("#")
        for key in (secret, secret[:-1], ""):
            answer = it.fetch("GET", f"{home}overview.json", authorization=f"Bearer {key}")
            found = answer.status == 200, it.token.encode() in answer.data
            it.expect([450], "the figures, and the token in them", found, (key == secret, False))
