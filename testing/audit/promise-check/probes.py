"""Faults that come with calls of their own, since the load would seldom make them at that moment."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import Native
from content import body
from farm import CLIENT_TIMEOUT, PORTS, shell, until
from faults import fault
from intruders import REVOKED_WITHIN_S, is_welcome, memory_mib, mint
from wire import BLOCK, NOTE, PING, WANT, Connection, Error, Fixed, crc64, encode, new_key

now, MIB = time.monotonic, 1 << 20


def new_prefix():
    """One folder deep, so that its names are spread over the shards."""
    return f"probes-{os.urandom(8).hex()}/"


def place(name):
    return {1: "settings", 2: name}


def put(link, name, data=b"bytes"):
    return link.put(place(name) | {3: new_key()}, data)


async def save(link, name, data=b"bytes"):
    """A put that sets a scene, and so is sent again if it is turned away."""
    request = place(name) | {3: new_key()}
    for _ in range(10):
        if (code := await code_of(link.put(request, data), 10)) == "OK":
            return
        await asyncio.sleep(1)
    raise Error(code, "the scene cannot be set")


async def code_of(call, within=5):
    try:
        await asyncio.wait_for(call, within)
    except (Error, TimeoutError) as error:
        return getattr(error, "code", "Timeout")
    return "OK"


def codes_of(calls, within=5):
    return asyncio.gather(*(code_of(it, within) for it in calls))


@contextlib.asynccontextmanager
async def linked(scene, gateway, token=None):
    link = await Native(scene | {"token": token or scene["token"]}).dial(gateway.name)
    try:
        yield link
    finally:
        link.close()


# Outages


@fault(51, 87, 93, mild=False)
async def shard_without_a_majority(nemesis):
    farm, prefix = nemesis.farm, new_prefix()
    names = [f"{prefix}{it}" for it in range(60)]
    async with linked(nemesis.scene, nemesis.random.choice(farm.all("gateway"))) as link:
        for name in names:
            await save(link, name)
        shard = farm.all("catalog")[-1].shard
        nemesis.struck += nemesis.random.sample(farm.shard(shard), farm.members // 2 + 1)
        for node in nemesis.struck:
            node.kill()
        await asyncio.sleep(2)
        heads = await codes_of((link.call("head", place(it)) for it in names), 3)
        served = [name for name, code in zip(names, heads) if code == "OK"]
        listed = await code_of(link.page("list", place(prefix)), 3)
        puts = set(await codes_of(put(link, it) for it in served))
    nemesis.claim([51, 87], "NotFound" not in heads, "a name that is out of reach is not found")
    nemesis.claim([56, 87], listed != "OK", "a list succeeded")
    # Of 60 names, each of up to four shards has some, in all but one run of ten million.
    is_split = 0 < len(served) < len(names) if shard else not served
    nemesis.claim([87], is_split, f"{len(served)} of {len(names)} names are served")
    nemesis.claim([87], puts <= {"OK"}, f"puts to the other shards got {puts}")
    if name := next((it for it in names if it not in served), None):
        for command in (["stat"], ["cp", __file__]):
            start, done = now(), farm.run(*command, f"kh://settings/{name}", "--timeout=1s")
            what = f"{command[0]} with a timeout of 1 s gave {done.returncode} in {now() - start:.1f} s"
            nemesis.claim([93], done.returncode not in (0, 3) and now() < start + 4, what)


@fault(32, 33, 34)
def resend_beside_a_late_attempt(nemesis):
    """A call waits for a paused gateway while its resend is refused. The reason then goes away."""
    farm, bucket = nemesis.farm, f"kh://late-{os.urandom(8).hex()}"
    paused = nemesis.pick("gateway")
    other = next(it for it in farm.all("gateway") if it is not paused)
    slow, fast = (farm.config_for(it.address) for it in (paused, other))
    shell(*farm.command("cp", __file__, source := f"kh://settings/{new_prefix()}source"))
    writes = {
        f"{bucket}/{name}": [farm.program, "cp", it, f"{bucket}/{name}", "--idempotency-key=job"]
        for name, it in {"put": __file__, "copy": source}.items()
    }
    paused.signal(signal.SIGSTOP)
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    calls = [subprocess.Popen([*it, "--config", slow], **quiet) for it in writes.values()]
    refused = []
    for url, write in writes.items():
        done = subprocess.run([*write, "--config", fast], capture_output=True, check=False)
        refused += [url] * (done.returncode != 0 and b"outcome is unknown" not in done.stderr)
    shell(farm.program, "mb", bucket, "--config", fast)
    paused.signal(signal.SIGCONT)
    for call in calls:
        call.wait(60)
    for url in writes:
        is_undone = url in refused and farm.run("stat", url).returncode == 0
        nemesis.claim([32, 33, 34], not is_undone, "a resend failed for certain, and took effect")


@fault(85, 86)
def commands_while_a_gateway_lacks_a_shard(nemesis):
    """Each is a new client, which has yet to learn of the cut. Their chosen keys must be bound."""
    farm, folder = nemesis.farm, f"kh://settings/{new_prefix()}"
    for number in range(8):
        shell(*farm.command("cp", __file__, f"{folder}source-{number}"))

    errors = []

    def fails(number):
        time.sleep(number / 20)
        source = f"{folder}source-{number % 8}" if number % 3 else __file__
        options = [f"--timeout={CLIENT_TIMEOUT}", f"--idempotency-key={number}"]
        done = farm.run("cp", source, f"{folder}{number}", *options)
        errors.extend(done.stderr.splitlines())
        return done.returncode != 0

    farm.cut([nemesis.pick("gateway")], farm.shard(farm.all("catalog")[-1].shard))
    with ThreadPoolExecutor(90) as pool:
        failures = list(pool.map(fails, range(90)))
    farm.mend()
    puts, copies = sum(failures[::3]), sum(failures[1::3] + failures[2::3])
    what = f"{puts} of 30 puts, {copies} of 60 copies failed: {errors[:1]}"
    nemesis.claim([85, 86], not any(failures), what)


@fault(125, mild=False)
async def revoke_beside_a_cut_off_gateway(nemesis):
    farm, gateway = nemesis.farm, nemesis.pick("gateway")
    token = mint(farm, "--subject=thief")
    names = [f"{new_prefix()}{it}" for it in range(20)]
    async with linked(nemesis.scene, gateway, token) as thief:
        for name in names:
            await save(thief, name)
        farm.cut([gateway], farm.shard(0))
        await asyncio.sleep(nemesis.random.choice([0, 3]))
        done = await asyncio.to_thread(farm.run, "admin", "revoke", token)
        if done.returncode == 0:
            await asyncio.wait([thief.task], timeout=REVOKED_WITHIN_S)
        codes = await codes_of((put(thief, it) for it in names), 3)
        farm.mend()
        is_used = done.returncode == 0 and "OK" in codes
        nemesis.claim([125], not is_used, "a token writes after its revocation has succeeded")
        if done.returncode:
            await asyncio.to_thread(nemesis.heal)
            await asyncio.to_thread(shell, *farm.command("admin", "revoke", token))
        await asyncio.wait([thief.task], timeout=2 * REVOKED_WITHIN_S)
        nemesis.claim([125], thief.dead, "a revoked token keeps its connection after the cut")


@fault(125, mild=False, times=0)
async def revoke_beside_a_removed_gateway(nemesis):
    """It is cut off, so it does not hear that it has been removed. It is then put back."""
    farm, gateway = nemesis.farm, nemesis.pick("gateway")
    other = next(it for it in farm.all("gateway") if it is not gateway)
    token, admin = mint(farm), [farm.program, "admin", "--config", farm.config_for(other.address)]
    farm.cut([gateway], farm.shard(0))
    await asyncio.sleep(3)
    farm.generate(without=[gateway])
    shell(*admin, "apply", "--no-wait", farm.dir)
    with contextlib.suppress(RuntimeError):
        shell(*admin, "revoke", token)
        await asyncio.sleep(REVOKED_WITHIN_S)
        is_in = await is_welcome(
            nemesis.scene["gateways"][gateway.name], nemesis.scene["ca"], token
        )
        nemesis.claim([125], not is_in, "a token is welcome after its revocation has succeeded")
    farm.mend()
    farm.generate()
    shell(*admin, "apply", "--no-wait", farm.dir)


@fault(103)
def ask_who_is_down(nemesis):
    (node := nemesis.pick()).kill()
    report = {}

    def is_named():
        report.update(nemesis.farm.report())
        down = {it["address"] for it in report.get("nodes", []) if not it["up"]}
        problems = " ".join(report["problems"])
        return down == {node.address} and (node.name in problems or node.address in problems)

    nemesis.claim([103], until(is_named, 20), f"it is not named alone: {report['problems']}")
    nemesis.claim([94], not report["healthy"], "it is healthy with a node down")


@fault(92, mild=False)
def one_failed_thread_in_each_role(nemesis):
    nodes = [nemesis.pick(it) for it in PORTS]
    for number in range(1, 9):
        nemesis.start_with_a_failure(nodes, "thread", number)
        for node in nodes:
            nemesis.claim([92], node.runs, f"a {node.role} ends if thread {number} fails once")
    for node in nodes:
        node.kill()


@fault(88, mild=False)
async def spike_of_load(nemesis):
    """A storm, and two thousand puts of one name, whose clients then leave."""
    gateway, prefix = nemesis.pick("gateway"), new_prefix()

    async def crowd():
        with contextlib.suppress(Error):
            async with linked(nemesis.scene, gateway) as link:
                await codes_of((put(link, prefix) for _ in range(128)), 2)

    async def is_normal():
        async with linked(nemesis.scene, gateway) as link:
            return set(await codes_of((put(link, prefix + it) for it in ["", *"abc"]), 1)) == {"OK"}

    nemesis.storm()
    await asyncio.gather(*(crowd() for _ in range(16)))
    deadline, is_back = now() + 10, False
    while not is_back and now() < deadline:
        with contextlib.suppress(Error):
            is_back = await is_normal()
    nemesis.claim([88], is_back, "10 s after a spike, puts still fail or take a second")


# Slow peers


async def ask_for_a_download(link):
    await link.call("get", place("large"), credit=600)


async def ask_for_credit(link):
    async with link.open("put", place("unsent") | {3: new_key()}) as stream:
        link.frame(WANT, stream.number, struct.pack(">QI", 0, 16))
        await stream.answer()


async def ask_and_never_read(link, ask):
    await asyncio.sleep(0.3)
    streams = [asyncio.create_task(ask(link)) for _ in range(100)]
    await asyncio.sleep(0.3)
    link.task.cancel()
    link.writer.transport.pause_reading()
    try:
        while True:
            link.frame(PING, 0, bytes(8))
            await asyncio.sleep(0.5)
    finally:
        link.close()
        await asyncio.gather(*streams, return_exceptions=True)


@fault(75, 79)
async def sockets_that_are_never_read(nemesis):
    await crowd_of_the_deaf(nemesis, ask_for_a_download)


@fault(75, 79)
async def credit_that_is_never_given_back(nemesis):
    await crowd_of_the_deaf(nemesis, ask_for_credit)


async def crowd_of_the_deaf(nemesis, ask):
    """They belong to a tenant of their own, whose other connection must still be served."""
    gateway, large = nemesis.pick("gateway"), place("large")
    token = mint(nemesis.farm, "--tenant=deaf")
    async with contextlib.AsyncExitStack() as stack:
        sound, *deaf = [
            await stack.enter_async_context(linked(nemesis.scene, gateway, token))
            for _ in range(41)
        ]
        await code_of(sound.call("create_bucket", {1: "settings", 2: new_key()}))
        await save(sound, "large", bytes(8 * MIB))
        tasks = [asyncio.create_task(ask_and_never_read(it, ask)) for it in deaf]
        await asyncio.sleep(5)
        code = await code_of(sound.get(large), 15)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    nemesis.claim([75, 79], code == "OK", f"beside its tenant's unread sockets, a get got {code}")


def relay_slowly(listener, address):
    """Carries one connection, at 1 MB/s towards the client, with little room on the way."""

    def carry(source, to, pause):
        with contextlib.suppress(OSError):
            while data := source.recv(10_000):
                to.sendall(data)
                time.sleep(pause)

    with listener.accept()[0] as client, socket.socket() as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        server.connect(address)
        threading.Thread(target=carry, args=(client, server, 0), daemon=True).start()
        carry(server, client, 0.01)


@fault(78)
async def small_calls_on_a_slow_link(nemesis):
    """It counts the bytes of bulk that overtake an answer, so a busy machine matters little."""
    scene, gateway = nemesis.scene, nemesis.pick("gateway")
    big, small = ({1: scene["bucket"], 2: f"fixed/{it}"} for it in ("big", "small"))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = listener, scene["gateways"][gateway.name]
        threading.Thread(target=relay_slowly, args=arguments, daemon=True).start()
        link = await Connection.dial(listener.getsockname(), scene["ca"], scene["token"])
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(link.close)
        bulk = [await stack.enter_async_context(link.open("get", big, 2000)) for _ in range(8)]
        await asyncio.sleep(3)
        ahead = []
        for _ in range(5):
            before = sum(it.received for it in bulk)
            code = await code_of(link.get(small), 10)
            ahead.append((sum(it.received for it in bulk) - before) * BLOCK)
        what = f"small gets got {code}, behind {ahead} bytes of bulk"
        nemesis.claim([78], code == "OK" and before and min(ahead) <= 12 * BLOCK, what)


@fault(112)
def stalled_http_clients(nemesis):
    farm, scene, front = nemesis.farm, nemesis.scene, nemesis.pick("s3")

    def ask(name, wanted="0-"):
        url = f"kh://{scene['bucket']}/fixed/{name}"
        url = shell(*farm.command("presign", url, f"--endpoint=http://{front.address}")).strip()
        return urllib.request.Request(url, headers={"range": f"bytes={wanted}"})

    big, small, before = ask("big", f"0-{16 * MIB - 1}"), ask("small"), memory_mib(front, "RssAnon")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.ExitStack() as stack:
        stalled = [stack.enter_context(opener.open(big, timeout=45)) for _ in range(150)]
        time.sleep(12)  # This outlasts the front's own timeout.
        grown, start = memory_mib(front, "RssAnon") - before, now()
        opener.open(small, timeout=45).read()
        nemesis.claim([112], now() < start + 3, "a get waited for 150 stalled clients")
        nemesis.claim([112], grown < 256 + 150 // 4, f"150 stalled clients took {grown} MiB")
        for answer in stalled[::50]:
            data = b"".join(iter(lambda it=answer: it.read(MIB), b""))
            is_right = body(1, 16 * MIB).startswith(data)
            nemesis.claim([6], is_right, "a stalled client got wrong bytes")
            nemesis.claim([112], len(data) == 16 * MIB, f"a stalled client got {len(data)} bytes")


@fault(93)
def slow_source_with_a_short_timeout(nemesis):
    command = nemesis.farm.command("cp", "-", f"kh://settings/{new_prefix()}a", "--timeout=3s")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as process:
        for _ in range(20):
            with contextlib.suppress(BrokenPipeError):
                os.write(process.stdin.fileno(), bytes(BLOCK))
            time.sleep(0.25)
    nemesis.claim([93], process.returncode == 0, "an upload that made progress has failed")


def chunked_put(url, name, data, is_whole=True):
    """As ffmpeg 5.1 sends it."""
    head = (
        f"PUT {url.path}{name} HTTP/1.1\r\nHost: {url.netloc}\r\nUser-Agent: Lavf/59.27.100\r\n"
        f"Transfer-Encoding: chunked\r\nConnection: keep-alive\r\n\r\n{len(data):x}\r\n"
    )
    return head.encode() + data + b"\r\n" + b"0\r\n\r\n" * is_whole


@fault(110, 114)
def puts_that_nobody_waits_for(nemesis):
    """An encoder reads no answers. Its first playlist ends last, and its last segment is cut short."""
    farm, front, folder = nemesis.farm, nemesis.pick("s3"), f"kh://settings/{new_prefix()}"
    options = ["--prefix", "--method=PUT", f"--endpoint=http://{front.address}"]
    url = urllib.parse.urlsplit(shell(*farm.command("presign", folder, *options)).strip())
    files = {f"{it}.ts": os.urandom(100_000).hex() for it in range(12)}
    with contextlib.ExitStack() as stack:
        first, second, segments = (
            stack.enter_context(socket.create_connection((url.hostname, url.port), 45))
            for _ in range(3)
        )
        first.sendall(chunked_put(url, "index", b"first", is_whole=False))
        time.sleep(1)
        second.sendall(chunked_put(url, "index", b"second"))
        time.sleep(0.5)
        first.sendall(b"0\r\n\r\n")
        for name, text in files.items():
            segments.sendall(chunked_put(url, name, text.encode()))
        segments.sendall(chunked_put(url, "cut.ts", b"half", is_whole=False))
    for name, text in (files | {"index": "second"}).items():
        is_saved = until(lambda n=name, it=text: farm.run("cat", folder + n).stdout == it, 20)
        if not nemesis.claim([114], is_saved, f"{name} is not as it was last sent"):
            break
    time.sleep(1)
    nemesis.claim([114], farm.run("cat", folder + "index").stdout == "second", "an old playlist")
    nemesis.claim([110], farm.run("stat", folder + "cut.ts").returncode, "half a body was saved")


def run_job(nemesis, job, promise, *wrapper, **settings):
    environment = os.environ | {
        "PYTHONPATH": str(nemesis.scene["python"]),
        "PROGRAM": nemesis.farm.program,
        "TOKIO_WORKER_THREADS": "2",
        "KEELHAUL_CONFIG": str(nemesis.scene["config"]),
        "UNREACHABLE": str(nemesis.farm.config_for("127.0.0.1:1")),
    }
    command = [sys.executable, "-B", Path(__file__).with_name("jobs.py"), job, new_prefix()]
    done = subprocess.run(
        [*wrapper, "timeout", "90", *command],
        env=environment | settings,
        capture_output=True,
        check=False,
    )
    for line in done.stdout.splitlines():
        nemesis.claim(*json.loads(line))
    nemesis.claim([promise], not done.returncode, f"{job} has failed: {done.stderr[-300:]}")


@fault(82, 119, 120, 121)
def python_jobs(nemesis):
    jobs = {
        "fail": 119,
        "close_a_writer": 143,
        "lose_the_cluster": 120,
        "resend_by_a_command": 34,
        "outlive_the_bucket": 38,
        "fork": 121,
        "stall": 82,
    }
    for job, promise in jobs.items():
        run_job(nemesis, job, promise)


@fault(32, 33, 34)
def python_resends_beside_a_paused_gateway(nemesis):
    farm, paused = nemesis.farm, nemesis.pick("gateway")
    other = next(it for it in farm.all("gateway") if it is not paused)
    slow, fast = (str(farm.config_for(it.address)) for it in (paused, other))
    settings = {"KEELHAUL_CONFIG": fast, "SLOW": slow, "SLOW_PID": str(paused.process.pid)}
    run_job(nemesis, "resend_beside_a_pause", 34, **settings)
    paused.signal(signal.SIGCONT)


# With no load


async def upload_half(stack, link, request, data):
    """Gives a function that sends the rest. The first half is on the disks by then."""
    half = len(data) // 2
    stream = await stack.enter_async_context(link.open("put", request | {7: Fixed(1)}))
    await stream.send(data, 1, 0, half)
    link.frame(NOTE, stream.number, encode({1: half}))
    await stream.until(lambda: (stream.note or {}).get(1, 0) >= half)

    async def finish():
        await stream.send(data, 1, half, len(data))
        stream.end({1: len(data), 2: Fixed(crc64(data))})
        await stream.answer()

    return finish


@fault(22, 29, mild=False, times=0)
async def outlast_the_collector(nemesis):
    """Only for an empty cluster, whose bytes can be counted. A gateway sleeps on two uploads."""
    farm, scene, data = nemesis.farm, nemesis.scene, os.urandom(8 * MIB)
    sleeper = nemesis.pick("gateway")
    other = next(it for it in farm.all("gateway") if it is not sleeper)
    shell(*farm.command("mb", "kh://settings"))
    requests = {it: place(it) | {3: new_key()} for it in ("retried", "abandoned")}
    async with contextlib.AsyncExitStack() as stack:
        asleep, link = [
            await stack.enter_async_context(linked(scene, it)) for it in (sleeper, other)
        ]
        endings = [await upload_half(stack, asleep, it, data) for it in requests.values()]
        sleeper.signal(signal.SIGSTOP)
        await link.put(requests["retried"], data)
        for name in ("replaced", "deleted"):
            await save(link, name, data)
        await save(link, "replaced")
        await link.call("delete", place("deleted") | {3: new_key()})
        is_collected = await asyncio.to_thread(
            until, lambda: 0 <= farm.report().get("bytes", 0) - len(data) < MIB, 120
        )
        what = f"after 120 s, {farm.report().get('bytes')} bytes are kept for {len(data)}"
        nemesis.claim([29], is_collected, what)
        sleeper.signal(signal.SIGCONT)
        codes = await codes_of((it() for it in endings), 30)
        for name, code in zip(requests, codes):
            found = await code_of(read := asyncio.create_task(link.get(place(name))), 30)
            is_whole = found == "OK" and read.result() == data
            is_absent = (name, found) == ("abandoned", "NotFound") and code != "OK"
            nemesis.claim([2, 22], is_whole or is_absent, f"{name} got {code}, and a get {found}")


@fault(73, mild=False, times=0)
async def fill_a_small_member(nemesis):
    """Its budget and its cache are set small, and it is sent far more records than they hold."""
    budget_mib, cache_mib = 72, 8  # The least that a member accepts with that cache.
    farm, member, prefix = nemesis.farm, nemesis.pick("catalog"), new_prefix()
    settings = farm.settings
    small = {"node": {"threads": 2, "memory": f"{budget_mib}MiB"}, "cache": f"{cache_mib}MiB"}
    farm.settings = settings | {"catalog": small}
    farm.generate()
    member.kill()
    nemesis.heal()
    farm.settings = settings
    farm.generate()
    peak, count, deadline, metadata = 0, 0, now() + 25, {2: {1: "note", 2: "x" * 3800}}
    async with linked(nemesis.scene, farm.all("gateway")[0]) as link:
        while count < 30_000 and now() < deadline:
            places = (place(f"{prefix}{count + it}") for it in range(100))
            await codes_of(link.put(it | {3: new_key(), 5: metadata}, b"") for it in places)
            count, peak = count + 100, max(peak, memory_mib(member, "VmHWM"))
    what = f"a member with {budget_mib} MiB held {peak} MiB, after {count} puts"
    nemesis.claim([73], peak <= budget_mib, what)
    member.kill()


@fault(146)
def values_with_two_meanings(nemesis):
    farm, folder = nemesis.farm, f"kh://settings/{new_prefix()}"
    times = [["expire", folder, f"--after={it}"] for it in ("6M", "30", "1,5h", "6mo", "1h30")]
    sizes = [["limit", "unsure", f"--memory={it}"] for it in ("64", "1,5GB", "1e9")]
    for words in times + sizes:
        done, policy = farm.run("admin", *words), shell(*farm.command("admin", "policy"))
        is_kept = folder.removeprefix("kh://settings/") in policy or "unsure" in policy
        nemesis.claim([146], done.returncode and not is_kept, f"{words} was not refused")
