"""A tenant with a valid token, who reaches for what is not theirs, or takes all that they can."""

import base64
import collections
import contextlib
import itertools
import json
import os
import threading
import time

import keelhaul
from answers import Record
from botocore.exceptions import ClientError
from harness import BUCKET, COLLECTION_S, Cluster, expect, metrics, note, run, scenario
from raw import FORBIDDEN, OK, Connection, decode, key

LARGEST = 2**64 - 1
SECRET = b"object/"  # All of the record's names begin with it.


def connect(farm, token, label=""):
    return Connection(farm.nodes()["gateway-0"]["address"], token, label)


def requests_about(bucket, name, upload=bytes(16)):
    """One request of each kind that takes a name."""
    at = {1: bucket, 2: name}
    return [
        ("get", at),
        ("get", at | {6: 300}),
        ("head", at),
        ("put", at | {3: key()}),
        ("put", at | {3: key(), 15: {1: upload, 2: 1}}),
        ("delete", at | {3: key()}),
        ("copy", {1: bucket, 2: "mine/copy", 3: key(), 6: bucket, 7: name}),
        ("copy", at | {3: key(), 6: bucket, 7: "mine/file"}),
        ("list", at | {5: 1000}),
        ("watch", at | {4: 1}),
        ("create_multipart", at | {3: key()}),
        ("complete", at | {3: upload, 4: key(), 8: {}}),
        ("abort", at | {3: upload, 4: key()}),
        ("list_parts", at | {3: upload, 5: 10}),
        ("list_multiparts", at),
    ]


def altered(cursor):
    """The cursor cut at each length, and with each of its first bytes changed."""
    for at in range(min(len(cursor), 80)):
        yield cursor[:at]
        for byte in (0, 255, cursor[at] ^ 1):
            yield cursor[:at] + bytes([byte]) + cursor[at + 1 :]


def from_base64(text):
    return base64.urlsafe_b64decode(text + b"===")


@scenario
def reaching_past_a_prefix():
    farm = Cluster()
    record = Record(farm)
    farm.command("add", "shard")
    owner = connect(farm, farm.token("default", "all:*", subject="owner"))
    created = owner.call("create_multipart", {1: BUCKET, 2: "object/1", 3: key()})
    upload = decode(created.payload)[1][0]
    rude = connect(farm, farm.token("default", f"read,write,delete,list:{BUCKET}/mine/"))
    assert rude.call("put", {1: BUCKET, 2: "mine/file", 3: key()}).code == OK

    for name in ("object/1", "mine", "min", "object/../mine/", "Mine/"):
        for operation, fields in requests_about(BUCKET, name, upload):
            answer = rude.call(operation, fields)
            expect(answer.code == FORBIDDEN, f"S-4: {operation} of {name}: {answer}")
    whole = [("delete_bucket", {1: BUCKET, 2: key()}), ("create_bucket", {1: "new", 2: key()})]
    whole += [("configure", {1: BUCKET, 2: 0, 5: {1: {1: "all", 3: 1}}})]
    whole += [(operation, {}) for operation in ("status", "view", "policy", "apply")]
    for operation, fields in whole:
        expect(rude.call(operation, fields).code == FORBIDDEN, f"S-4: {operation}")
    for operation, fields in requests_about(BUCKET, "mine/other", upload):
        if upload in [*fields.values(), *fields.get(15, {}).values()]:
            expect(rude.call(operation, fields).code != OK, f"S-4: {operation} on another's upload")

    def must_not_leak(operation, fields):
        answer = rude.call(operation, {1: BUCKET, 2: "mine/"} | fields)
        seen = answer.body
        if operation == "watch" and answer.code == OK:
            seen += from_base64(decode(answer.body)[2][0])
        expect(SECRET not in seen, f"S-4: {operation} shows other names: {seen[:200]}")

    cursor = decode(owner.call("list", {1: BUCKET, 2: "object/", 5: 2}).body)[2][0]
    for it in [cursor, b"", *altered(cursor)]:
        must_not_leak("list", {5: 1000, 6: it})
    for after in ("", "a", "object/", "n"):
        must_not_leak("list", {3: "/", 4: after, 5: 1})
        must_not_leak("list_multiparts", {3: after})
    must_not_leak("watch", {4: 1})
    feed = decode(owner.call("watch", {1: BUCKET, 4: 1}).body)
    for it in altered(from_base64(decode(feed[1][0])[6][0])):
        must_not_leak("watch", {3: base64.urlsafe_b64encode(it).rstrip(b"=")})
    rude.call("delete", {1: BUCKET, 2: "mine/file", 3: key()})
    rude.call("delete", {1: BUCKET, 2: "mine/other", 3: key()})
    rude.call("delete", {1: BUCKET, 2: "mine/copy", 3: key()})
    record.expect_whole("after the attempts")


@scenario
def reaching_for_another_tenant():
    farm = Cluster()
    record = Record(farm)
    owner = connect(farm, farm.token("default", "all:*", subject="ab"), label="c")
    write = {1: BUCKET, 2: "shared", 3: key()}
    first = owner.call("put", write)
    for subject, label in (("a", "bc"), ("abc", ""), ("ab", "")):
        other = connect(farm, farm.token("default", "all:*", subject=subject), label)
        expect(other.call("put", write).payload != first.payload, "P3.f: another's receipt")
    owner.call("delete", write | {3: key()})
    cursor = decode(decode(owner.call("watch", {1: BUCKET, 4: 1}).body)[1][0])[6][0]
    page = decode(owner.call("list", {1: BUCKET, 5: 2}).body)[2][0]
    for tenant, bucket in (("rude", BUCKET), ("defaul", "t" + BUCKET), ("defaulta", BUCKET[1:])):
        rude = connect(farm, farm.token(tenant, "all:*", subject="ab"), "c")
        expect(BUCKET.encode() not in rude.call("list_buckets", {}).body, "S-5: a bucket's name")
        assert rude.call("create_bucket", {1: bucket, 2: key(), 3: 1}).code == OK
        for operation, fields in [
            ("watch", {1: bucket, 3: cursor}),
            ("watch", {1: bucket, 4: 1}),
            ("list", {1: bucket, 5: 100, 6: page}),
        ]:
            expect(SECRET not in rude.call(operation, fields).body, f"S-5: {operation}")
        expect(rude.call("get", {1: bucket, 2: "object/1"}).code == 0x220, "S-5: get")
        for operation, fields in requests_about(bucket, "object/1"):
            rude.call(operation, fields)
        note(f"expiry: {rude.call('configure', {1: bucket, 2: 0, 5: {1: {1: 'all', 3: 1}}})}")
    time.sleep(COLLECTION_S)
    record.expect_whole("another tenant has expired a bucket of the same name")


@scenario
def extreme_values():
    """Each number is as large as it can be, and each text is at its limit, or past it."""
    farm = Cluster("--gateways=1", "--catalog-shards=2")
    record = Record(farm)
    token = farm.token("rude", "all:*")
    rude = connect(farm, token)
    rude.call("create_bucket", {1: "b", 2: key(), 3: 1})
    numbers = [0, 1, 2**31, 2**32 - 1, 2**40 + 1, 2**63, LARGEST]
    texts = ["", "\0", "\U0010ffff" * 256, "x" * 1025, b"\xff" * 1024, "b"]
    nested = [{1: LARGEST}, {2: LARGEST}, {3: LARGEST}, {1: {1: LARGEST, 2: LARGEST}}]
    nested += [{1: b"k", 2: LARGEST}, {1: {1: "id", 2: "p", 3: LARGEST}}, {1: "t" * 4000}]
    for field, value in itertools.product(range(1, 11), [*numbers, *texts, *nested]):
        rude.call("put", {1: "b", 2: "name", 3: key()})
        made = rude.call("create_multipart", {1: "b", 2: "name", 3: key()})
        upload = decode(made.payload)[1][0]
        for operation, fields in requests_about("b", "name", upload):
            waits = (operation, field) in (("get", 6), ("watch", 5))
            if 6 in fields and operation == "get":
                continue
            try:
                answer = rude.call(operation, fields | {field: value}, 0.05 if waits else 1)
            except ConnectionError as error:
                note(f"{operation} with {field} = {value!r:.40}: {error}")
                rude = connect(farm, token)
                continue
            expect(answer.code != 0x311, f"Internal: {operation}, {field} = {value!r:.40} {answer}")
    record.expect_whole("after extreme requests")


@scenario
def keys_dated_in_the_future():
    """The catalog refuses the dates of results that it has forgotten, which a tenant chooses."""
    farm = Cluster(settings=["keeper.retry_window=4s", "keeper.retention=8s"])
    record = Record(farm)
    rude = connect(farm, farm.token("rude", "all:*"))
    rude.call("create_bucket", {1: "b", 2: key()})
    for number, operation in itertools.product(range(64), ("put", "put", "delete")):
        ahead = key(int(time.time() * 1000) + 3_500_000)
        assert rude.call(operation, {1: "b", 2: f"{number}", 3: ahead}).code == OK
    with record.load() as answered:
        time.sleep(30)
    expect(all(answered), "S-7: another tenant's writes are refused")
    record.expect_whole("after the dated keys")


@scenario
def lifecycle_rules():
    farm = Cluster()
    record = Record(farm)
    owner = connect(farm, farm.token("default", "all:*"))

    def configure(bucket, rules):
        revision = decode(owner.call("configure", {1: bucket}).body).get(1, [0])[0]
        note(owner.call("configure", {1: bucket, 2: revision, 5: {1: rules}}))

    harmless = [{2: "object/", 3: 1, 4: 1}, {2: "object/\0", 3: 1}, {2: "object0", 3: 1}]
    harmless += [{2: "object/1", 3: LARGEST}, {2: "object/2", 3: 2**63}]
    harmless += [{2: "\U0010ffff", 3: 1}, {2: "object/3", 3: LARGEST - 1000}]
    configure(BUCKET, [rule | {1: f"{n}"} for n, rule in enumerate(harmless)])
    for bucket in (BUCKET[:-1], BUCKET + ".", "again"):
        owner.call("create_bucket", {1: bucket, 2: key()})
        configure(bucket, [{1: "all", 3: 1000}])
    owner.call("delete_bucket", {1: "again", 2: key()})
    owner.call("create_bucket", {1: "again", 2: key()})
    owner.call("put", {1: "again", 2: "name", 3: key()})
    owner.serve_until(lambda: False, 10)
    expect(owner.call("head", {1: "again", 2: "name"}).code == OK, "O-123: an old rule deletes")
    record.expect_whole("rules that match nothing")

    # Many rules, each as short as can be, must not cost the keeper or the other tenants.
    rude = connect(farm, farm.token("rude", "all:*"))
    for bucket in "abcdefgh":
        rude.call("create_bucket", {1: bucket, 2: key()})
        rules = [{1: f"{n}", 2: f"{n}", 3: 1} for n in range(200)]
        note(rude.call("configure", {1: bucket, 2: 0, 5: {1: rules}}))
    expect_idle_catalog(farm, "a tenant's rules")
    farm.admin("expire", f"kh://{BUCKET}/object/4", "--after=1s")
    time.sleep(10)
    expect(record.read("object/4") == "wrong", "one tenant's rules hold up another's")


def catalog_queries(farm):
    return sum(metrics(farm, it).get("catalog_queries_total", 0) for it in farm.nodes("catalog"))


def expect_idle_catalog(farm, beside):
    before = catalog_queries(farm)
    time.sleep(10)
    rate = (catalog_queries(farm) - before) / 10
    note(f"beside {beside}, the catalog answers {rate} queries a second")
    expect(rate < 1000, f"S-7: with no request under way, {beside} keep the catalog busy")


def many(connection, requests):
    """Sends the requests a hundred at a time, and returns their answers."""
    answers, requests = [], iter(requests)
    while batch := list(itertools.islice(requests, connection.want_slots(100))):
        answers.extend(connection.open(*request, credit=4) for request in batch)
        connection.serve_until(lambda: all(it.code is not None for it in answers[-100:]), 20)
    return answers


@scenario
def many_buckets():
    farm = Cluster(settings=["keeper.feed_retention=1m"])
    record = Record(farm)
    rude = connect(farm, farm.token("rude", "all:*"))
    made = many(rude, (("create_bucket", {1: f"b{n}", 2: key(), 3: 1}) for n in range(10_000)))
    note(f"{sum(it.code == OK for it in made)} buckets; MiB: {farm.resident_mib('gateway-0')}")
    many(rude, (("create_multipart", {1: f"b{n}", 2: "x", 3: key()}) for n in range(10_000)))
    expect_idle_catalog(farm, "a tenant's buckets")
    record.expect_whole("beside many buckets")


@scenario
def rules_that_keep_changing():
    """Rules are in the cluster map, which revocations and moves have to change too."""
    farm = Cluster()
    record = Record(farm)
    token, done, changes = farm.token("rude", "all:*"), threading.Event(), []

    def churn(number):
        rude, buckets = connect(farm, token), [f"b{number}-{n}" for n in range(100)]
        with contextlib.suppress(OSError):
            while not done.is_set():
                many(rude, (("create_bucket", {1: it, 2: key()}) for it in buckets))
                read = many(rude, (("configure", {1: it}) for it in buckets))
                revisions = [decode(it.body).get(1, [0])[0] for it in read]
                rules = {1: {1: os.urandom(8).hex(), 3: 10**9}}
                both = zip(buckets, revisions)
                changes.extend(many(rude, (("configure", {1: b, 2: r, 5: rules}) for b, r in both)))
                many(rude, (("delete_bucket", {1: it, 2: key()}) for it in buckets))

    threads = [threading.Thread(target=churn, args=[n], daemon=True) for n in range(8)]
    for thread in threads:
        thread.start()
    with record.load() as answered:
        time.sleep(10)
        for command in (
            ("limit", "guest", "--streams=9"),
            ("revoke", farm.token("guest", "all:*")),
        ):
            start = time.monotonic()
            made = farm.admin(*command, within=20, quiet=True).returncode == 0
            note(f"admin {command[0]}: {made}, in {time.monotonic() - start:.1f} s")
            expect(made and time.monotonic() - start < 5, f"S-7: a tenant delays {command[0]}")
        expect(farm.command("add", "storage", within=40).returncode == 0, "S-7: no group moves")
        rule = {"ID": "r", "Status": "Enabled", "Filter": {"Prefix": "none/"}}
        rules = {"Rules": [rule | {"Expiration": {"Days": 1}}]}
        try:
            record.s3.client.put_bucket_lifecycle_configuration(
                Bucket=BUCKET, LifecycleConfiguration=rules
            )
        except ClientError as error:
            expect(False, f"S-7: another tenant cannot change a rule: {error}")
    done.set()
    for thread in threads:
        thread.join()
    note(f"the changes' codes: {collections.Counter(it.code for it in changes)}")
    assert any(it.code == OK for it in changes), "no rule was changed"
    note(f"the map's epoch: {farm.report().get('map_epoch')}")
    expect(all(answered), "S-7: another tenant's writes fail")
    record.expect_whole("after the changes")


@contextlib.contextmanager
def stalled(farm, token, request, connections, gateway="gateway-0"):
    """Opens as many streams as it is let, and then does nothing but answer pings."""
    held, done, numbers = [], threading.Event(), itertools.count()

    def keep_alive():
        while not done.wait(0.3):
            for connection in held:
                with contextlib.suppress(OSError):
                    while connection.serve():
                        pass

    thread = threading.Thread(target=keep_alive, daemon=True)
    thread.start()
    address = farm.nodes()[gateway]["address"]
    with contextlib.suppress(OSError):
        for _ in range(connections):
            connection = Connection(address, token)
            for _ in range(connection.want_slots(128, within=0.05)):
                connection.open(*request(next(numbers)))
            held.append(connection)
    try:
        yield held
    finally:
        done.set()
        thread.join()
        for connection in held:
            connection.socket.close()


def long_name(number):
    return f"{number:08}".ljust(1024, "x")


def stalls_beside_a_neighbour(requests, memory_mib, connections):
    farm = Cluster("--gateways=1", f"--gateway-memory={memory_mib}MiB")
    record = Record(farm, objects=12)
    token = farm.token("rude", "all:*")
    rude = connect(farm, token)
    rude.call("create_bucket", {1: "b", 2: key(), 3: 1})
    for number in range(400):
        rude.call("put", {1: "b", 2: long_name(number), 3: key(), 5: {1: "t" * 4000}})
        rude.call("create_multipart", {1: "b", 2: long_name(number), 3: key()})
    idle = {name: farm.resident_mib(name) for name in farm.nodes()}
    for kind, request in requests.items():
        with stalled(farm, token, request, connections) as held:
            time.sleep(2)
            streams = sum(it.code is None for one in held for it in one.answers.values())
            growth = {name: farm.resident_mib(name) - it for name, it in idle.items()}
            slowest = neighbour_is_served(record, kind)
            grown = {name: it for name, it in growth.items() if it > 4}
            note(f"{kind}: {streams} streams; MiB more: {grown}; neighbour: {slowest:.1f} s")
            expect(growth["gateway-0"] <= memory_mib, f"P5.l: {kind}: {grown}")
            expect(farm.is_healthy(5), f"{kind}: the operator gets no healthy report")
    record.expect_whole("the stalls have ended")


def neighbour_is_served(record, kind):
    """A put, a get that waits for it, and a watch, on new connections. Returns how long they took."""
    start, name = time.monotonic(), f"object/beside-{kind}"
    try:
        client = keelhaul.Client()
        watch = client.watch(BUCKET, name)
        writer = threading.Timer(0.3, record.write_one, [name])
        writer.start()
        client.get(BUCKET, name, wait=8)
        expect(next(iter(watch)).name == name, f"F.a: beside {kind}")
        writer.join()
    except keelhaul.Error as error:
        expect(False, f"S-7: beside {kind}: {error}")
    expect(time.monotonic() - start < 5, f"S-7: beside {kind}, a neighbour waits over 5 s")
    return time.monotonic() - start


FOR_EVER = 2**32 - 1
STALLS = {
    "waiting gets": lambda n: ("get", {1: "b", 2: long_name(n + 1000), 6: FOR_EVER}),
    "watches": lambda n: ("watch", {1: "b", 2: long_name(n + 1000), 4: 1, 5: FOR_EVER}),
    "pages of changes": lambda _: ("watch", {1: "b", 4: 1}),
    "lists": lambda _: ("list", {1: "b", 5: 1000}),
    "lists of uploads": lambda _: ("list_multiparts", {1: "b"}),
    "settings": lambda _: ("configure", {1: "b"}),
    "resumed puts": lambda n: (
        "put",
        {1: "b", 2: long_name(n), 3: key(), 5: {1: "t" * 4000}, 8: 1},
    ),
    "many attributes": lambda n: (
        "put",
        {1: "b", 2: long_name(n), 3: key(), 5: {2: [{1: f"{it:x}"} for it in range(500)]}},
    ),
}


@scenario
def every_verb_stalled():
    stalls_beside_a_neighbour(STALLS, memory_mib=64, connections=24)


@scenario
def waiters_on_a_large_gateway():
    """The gateway has room for many, so the limit that is met is further in."""
    waits = {kind: STALLS[kind] for kind in ("waiting gets", "watches")}
    stalls_beside_a_neighbour(waits, memory_mib=2048, connections=300)


@scenario
def watches_through_many_gateways():
    """Each gateway is within its budget, and all of them lean on one catalog member."""
    budget_mib = 32
    farm = Cluster("--gateways=4", settings=[f"catalog.node.memory={48 + budget_mib}MiB"])
    record = Record(farm, objects=12)
    token = farm.token("rude", "all:*")
    connect(farm, token).call("create_bucket", {1: "b", 2: key(), 3: 1})
    idle = {name: farm.resident_mib(name) for name in farm.nodes("catalog")}
    for kind in ("waiting gets", "watches"):
        with contextlib.ExitStack() as stack:
            for gateway in farm.nodes("gateway"):
                stack.enter_context(stalled(farm, token, STALLS[kind], 100, gateway))
            time.sleep(3)
            growth = {name: farm.resident_mib(name) - it for name, it in idle.items()}
            note(f"{kind}: MiB more: {growth}; neighbour: {neighbour_is_served(record, kind):.1f}")
            expect(max(growth.values()) <= budget_mib, f"P5.l: {kind}: {growth}")
    record.expect_whole("the stalls have ended")


@scenario
def one_write_wakes_many_watches():
    """None of them matches, so their client is sent nothing, and need do nothing."""
    farm = Cluster("--gateways=1")
    record = Record(farm, objects=12)
    token = farm.token("rude", "all:*")
    rude = connect(farm, token)
    rude.call("create_bucket", {1: "b", 2: key(), 3: 1})

    def neighbour_ms():
        times = []
        for number in range(40):
            rude.call("put", {1: "b", 2: f"{number}", 3: key()})
            start = time.monotonic()
            expect(record.read("object/1") == "right", "S-7: a neighbour's read fails")
            times.append(round((time.monotonic() - start) * 1000))
            time.sleep(0.1)
        return sorted(times)[::13]

    note(f"a neighbour's small reads, in ms: {neighbour_ms()}")
    watch = lambda n: ("watch", {1: "b", 2: f"none/{n}", 4: 1, 5: FOR_EVER})
    with stalled(farm, token, watch, 150):
        rude = connect(farm, token)
        time.sleep(3)
        before, times = catalog_queries(farm), neighbour_ms()
        note(f"beside the watches: {times}; {catalog_queries(farm) - before} queries for 40 writes")
        expect(times[2] < 1000, "S-7: a neighbour's small reads take over a second")
        neighbour_is_served(record, "woken watches")
    record.expect_whole("the watches have ended")


@scenario
def names_that_attack_the_operator():
    farm = Cluster("--gateways=1", settings=["gateway.stall_after=1s"])
    attack = "\x1b]0;owned\x07\x1b[2J\n2027 ERROR forged line"
    rude = connect(farm, farm.token("default", "all:*"), label=attack)
    rude.call("create_bucket", {1: "b", 2: key(), 3: 1})
    rude.call("put", {1: "b", 2: attack, 3: key()})
    rude.want_slots(1)
    rude.open("put", {1: "b", 2: attack, 3: key()})
    rude.serve_until(lambda: False, 3)
    os.environ["KEELHAUL_CONFIG"] = str(farm.config)
    shown = run("top", "--once", quiet=True).stdout
    assert b"forged" in shown or b"owned" in shown, "top does not show the stream"
    expect(b"\x1b]0;" not in shown, "a tenant's label reaches the operator's terminal raw")
    json.loads(run("top", "--json", quiet=True).stdout)
    expect("\n2027 ERROR" not in "\n".join(farm.log("gateway-0", 999)), "a forged line of log")
