"""Short stories that a process of the load tells again and again, while the faults go on.

Each has names of its own, and is dropped as soon as a step gets no lasting answer, since that step
may yet take effect.
"""

import asyncio
import contextlib
import functools
import hashlib
import json
import random
import urllib.parse

from wire import Error, decode, info, new_key

PUBLIC = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}


class Dropped(Exception):
    pass


async def copy_by_version(load):
    """A copy that is based on a version, and the metadata that goes with each."""
    name, versions = f"based/{load.scene['bucket']}/{next(load.ids)}", []
    place = {1: "settings", 2: name}
    for kind in ("text/old", "text/new"):
        request = place | {3: new_key(), 5: {1: kind, 2: {1: "kind", 2: kind}}}
        code, written = await load.insist(lambda link, it=request: link.put(it, b"bytes"))
        if code != "OK":
            return
        versions.append(info(written)["version"])
    for version, right in zip(versions, ["SourceChanged", "OK"], strict=True):
        request = {
            1: "settings",
            2: f"{name}.copy",
            3: new_key(),
            6: "settings",
            7: name,
            9: version,
        }
        code, _ = await load.insist(lambda link, it=request: link.call("copy", it))
        if code in (None, "StorageFull"):
            return
        load.claim(
            [68], code == right, f"a copy that is based on a version got {code}, not {right}"
        )
    code, head = await load.insist(lambda link: link.call("head", place | {2: f"{name}.copy"}))
    if code:
        metadata = decode(decode(head or b"").get(5, b""))
        found = metadata.get(1), decode(metadata.get(2, b"")).get(2)
        load.claim([61], found == (b"text/new", b"text/new"), f"a copy has the metadata {found}")


async def change_the_policy(load):
    number, run = next(load.ids), functools.partial(load.client.run, {})
    tenant, is_done = f"limited-{number % 97}", True
    try:
        timeout = random.choice(["300ms", "2s", "10s"])
        await run("admin", "limit", tenant, f"--connections={number}", f"--timeout={timeout}")
    except Error as error:
        if not error.definite:
            return
        is_done = False
        await asyncio.sleep(3)
    for _ in range(5):
        with contextlib.suppress(Error):
            is_in_force = f"{tenant} to {number} connections".encode() in await run(
                "admin", "policy"
            )
            what = f"a change of the policy succeeded: {is_done}, and is in force: {is_in_force}"
            return load.claim([63] + [32, 33] * (not is_done), is_in_force == is_done, what)


class Site:
    """A new bucket, used through S3. Each request goes to a front that is chosen at random."""

    def __init__(self, load):
        self.load, self.bucket = load, f"site-{load.scene['bucket']}-{next(load.ids)}"

    def send(self, method, target="", data=b"", headers=None, is_signed=True):
        answer = self.exchange(method, target, data, headers, is_signed)
        return answer.status, answer.data if method == "GET" and answer.status == 200 else None

    def exchange(self, method, target, data=b"", headers=None, is_signed=True):
        name, _, query = target.partition("?")
        try:
            answer = self.load.client.exchange(
                {"limit": 45, "bucket": self.bucket, "is_signed": is_signed},
                method,
                name,
                dict(urllib.parse.parse_qsl(query, keep_blank_values=True)),
                data,
                headers,
            )
        except Error:
            raise Dropped from None
        if not answer.is_whole or answer.status >= 500 and answer.status != 501:
            raise Dropped
        if answer.status == 200 and b"<Error>" in answer.data:
            raise Dropped
        return answer

    def must(self, *request):
        if self.send(*request)[0] >= 300:
            raise Dropped

    def repeat(self, what, write, change, target):
        """A write with a key, then another change, and the write again."""
        method, name, data, headers = write
        again = functools.partial(
            self.send, method, name, data, headers | {"idempotency-key": what}
        )
        first = again()
        self.must(*change)
        before, second, after = self.send("GET", target), again(), self.send("GET", target)
        self.load.claim([3, 106], before == after, f"the repeat of an S3 {what} took effect")
        self.load.claim(
            [4, 106], first == second, f"an S3 {what} got {first}, and its repeat {second}"
        )

    def repeat_writes(self):
        def tags(state):
            tag = f"<Tag><Key>state</Key><Value>{state}</Value></Tag>"
            return f"<Tagging><TagSet>{tag}</TagSet></Tagging>".encode()

        self.must("PUT", "a", b"A")
        self.must("PUT", "b", b"B", {"x-amz-tagging": "state=new"})
        change = ("PUT", "a?tagging", tags("done"))
        self.repeat("tagging", ("PUT", "a?tagging", tags("queued"), {}), change, "a?tagging")
        self.repeat(
            "policy", ("PUT", "?policy", self.policy(""), {}), ("DELETE", "?policy"), "?policy"
        )
        self.repeat(
            "delete-by-size",
            ("DELETE", "c", b"", {"x-amz-if-match-size": "1"}),
            ("PUT", "c", b"C"),
            "c",
        )
        copy = {"x-amz-copy-source": f"{self.bucket}/a"}
        copy["x-amz-copy-source-if-match"] = f'"{hashlib.md5(b"D").hexdigest()}"'
        self.repeat("copy-if-match", ("PUT", "d", b"", copy), ("PUT", "a", b"D"), "d")
        copy = {"x-amz-copy-source": f"{self.bucket}/b", "x-amz-metadata-directive": "REPLACE"}
        self.repeat("rename", ("PUT", "e", b"", copy), ("DELETE", "b"), "e")

    def policy(self, prefix):
        resource = f"arn:aws:s3:::{self.bucket}/{prefix}*"
        return json.dumps({"Statement": [PUBLIC | {"Resource": resource}]}).encode()

    def publish(self):
        def expect(promises, right, method, name):
            status, _ = self.send(method, name, is_signed=False)
            self.load.claim(
                promises,
                status == right,
                f"an unsigned {method} of {name} got {status}, not {right}",
            )

        for name in ("open/a", "shut/a"):
            self.must("PUT", name, b"A")
        expect([130], 403, "GET", "open/a")
        self.must("PUT", "?policy", self.policy("open/"))
        expect([113], 200, "GET", "open/a")
        for request in [("GET", "shut/a"), ("GET", ""), ("PUT", "open/a"), ("DELETE", "open/a")]:
            expect([130], 403, *request)
        self.must("DELETE", "?policy")
        expect([113, 130], 403, "GET", "open/a")

    def set_a_rule(self):
        """A rule is refused, or reads back as its author meant it."""
        logs = "<Filter><Prefix>logs/</Prefix></Filter>"
        scope, days = random.choice(
            [(logs, "1825"), (logs, "1,825"), ('<Filter Prefix="logs/"/>', "1825")]
        )
        rule = f"<Status>Enabled</Status>{scope}<Expiration><Days>{days}</Days></Expiration>"
        xml = f"<LifecycleConfiguration><Rule>{rule}</Rule></LifecycleConfiguration>"
        status, _ = self.send("PUT", "?lifecycle", xml.encode())
        stored = self.send("GET", "?lifecycle")[1] or b""
        is_meant = b"<Prefix>logs/<" in stored and b"<Days>1825<" in stored
        what = f"a lifecycle rule got {status}, and is stored otherwise: {scope} {days} as {stored}"
        self.load.claim([67, 113], is_meant if status == 200 else not stored, what)
        self.must("DELETE", "?lifecycle")

    def repeat_a_part(self):
        """Its answer must stay the same, whatever has become of the part or of its upload."""
        algorithm = random.choice([None, "CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"])
        headers = {"x-amz-checksum-algorithm": algorithm} if algorithm else {}
        begun = self.exchange("POST", "film?uploads", b"", headers)
        upload = f"film?uploadId={self.load.client.field(begun, 'UploadId')}"

        def send():
            answer = self.exchange("PUT", f"{upload}&partNumber=1", b"A", {"idempotency-key": "a"})
            names = [
                it for it in answer.headers if "checksum" in it.lower() or it.lower() == "etag"
            ]
            return answer.status, {it.lower(): answer.headers[it] for it in names}

        if (first := send())[0] != 200:
            raise Dropped
        part = f"<Part><PartNumber>1</PartNumber><ETag>{first[1]['etag']}</ETag></Part>"
        completion = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
        changes = {
            "another part": ("PUT", f"{upload}&partNumber=1", b"B"),
            "an abort": ("DELETE", upload),
            "a completion": ("POST", upload, completion),
        }
        self.must(*changes[change := random.choice(list(changes))])
        second = send()
        what = f"after {change}, the repeat of a part got another answer: {first} and {second}"
        self.load.claim([4, 106], first == second, what)

    def be_refused(self):
        self.must("PUT", "a", b"old", {"x-amz-tagging": "state=old"})
        copy = {"x-amz-copy-source": f"{self.bucket}/a", "x-amz-metadata-directive": "REPLACE"}
        requests = {
            "a bad checksum": ("PUT", "a", b"new", {"x-amz-checksum-crc32": "AAAAAA=="}),
            "a bad tag": ("PUT", "a", b"new", {"x-amz-tagging": "a=1&a=2"}),
            "a put of a range": ("PUT", "a", b"new", {"content-range": "bytes 0-2/9"}),
            "a part of nothing": ("PUT", "a?partNumber=1&uploadId=none", b"new"),
            "an unsigned put": ("PUT", "a", b"new", None, False),
            "a copy that is late": ("PUT", "a", b"", copy | {"x-amz-copy-source-if-match": '"0"'}),
            "a delete that is late": ("DELETE", "a", b"", {"if-match": '"0"'}),
            "half a delete": ("POST", "?delete", b"<Delete><Object><Key>a</Key></Object><Obj"),
            "half a tagging": ("PUT", "a?tagging", b"<Tagging><TagSet></TagSet>"),
        }
        before = self.send("GET", "a"), self.send("GET", "a?tagging")
        for name, request in random.sample(list(requests.items()), 4):
            status, _ = self.send(*request)
            is_kept = (self.send("GET", "a"), self.send("GET", "a?tagging")) == before
            self.load.claim([110], status >= 400 and is_kept, f"{name} got {status}, and acted")

    def use(self):
        with contextlib.suppress(Dropped):
            self.must("PUT")
            stories = [self.repeat_writes, self.publish, self.set_a_rule]
            random.choice([*stories, self.repeat_a_part, self.be_refused])()


async def use_a_site(load):
    await asyncio.to_thread(Site(load).use)
