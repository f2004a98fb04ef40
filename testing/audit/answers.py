"""A record of what a cluster has answered to all four clients, and the checks of that record."""

import contextlib
import hashlib
import itertools
import json
import os
import random
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from clients import S3, Go, Python, Reply, Request
from harness import BUCKET, cleanup, expect, note, run, spawn, write_toml

SIZES = [0, 900, 16_385, 70_000, 300_000, 1_200_000]


class Cli:
    name = "cli"

    def send(self, r):
        url = f"kh://{r.bucket}/{r.name}"
        command = {"put": ("cp", "-", url), "get": ("cat", url), "delete": ("rm", url)}[r.op]
        done = run(*command, stdin=r.body, quiet=True)
        status = {0: "ok", 3: "ok" if r.op == "delete" else "not_found"}.get(
            done.returncode, "unknown"
        )
        return Reply(status, done.stderr.decode(), body=done.stdout)


def digest(body):
    return hashlib.sha256(body).hexdigest()[:16]


class Record:
    """Writes through all four clients, logs each call, and knows what each name may hold.

    Only one write is under way at a time. So a name may hold what its last successful write gave
    it, or what any write with an unknown outcome did. `None` stands for no object.
    """

    def __init__(self, cluster, objects=48):
        self.cluster, self.allowed, self.count = cluster, {}, itertools.count()
        self.in_doubt, self.log = {}, open("calls.jsonl", "a")
        self.random = random.Random(os.environ["AUDIT_SEED"])
        self.connect()
        run("mb", f"kh://{BUCKET}", "--feed", quiet=True)
        self.write(objects)

    def connect(self):
        config = self.cluster.dir / "impatient.toml"
        write_toml(config, tomllib.loads(self.cluster.config.read_text()) | {"timeout": "5s"})
        os.environ["KEELHAUL_CONFIG"] = str(config)
        front = spawn("s3", "--listen=127.0.0.1:0", "--json", stdout=subprocess.PIPE)
        self.python, self.s3 = Python(), S3(json.loads(front.stdout.readline()))
        go = Go(os.environ["AUDIT_PUPPET"])
        cleanup.callback(go.process.kill)
        self.clients = [self.python, go, self.s3, Cli()]

    def send(self, client, request):
        start, reply = time.time(), client.send(request)
        line = {"client": client.name, "op": request.op, "name": request.name, "start": start}
        line |= {"end": time.time(), "status": reply.status, "reason": reply.reason}
        line |= {"version": reply.version, "bytes": digest(request.body or reply.body)}
        print(json.dumps(line), file=self.log, flush=True)
        return reply

    def write_one(self, name=None, delete=False):
        number = next(self.count)
        name = name or f"object/{number}"
        body = b"" if delete else self.random.randbytes(self.random.choice(SIZES))
        request = Request("delete" if delete else "put", BUCKET, name, body=body)
        reply = self.send(self.clients[number % len(self.clients)], request)
        value = None if delete else digest(body)
        self.allowed.setdefault(name, {None})
        if reply.status == "ok":
            self.allowed[name] = {value} | self.in_doubt.get(name, set())
        elif reply.status != "failed":
            self.in_doubt.setdefault(name, set()).add(value)
            self.allowed[name].add(value)
        return reply.status == "ok"

    def write(self, count):
        """Returns how many new objects were saved. It gives up at the first that is not."""
        return len(list(itertools.takewhile(bool, (self.write_one() for _ in range(count)))))

    @contextlib.contextmanager
    def load(self):
        """Puts, overwrites, deletes and checked reads, a few each second, while the block runs."""
        done, answered = threading.Event(), []

        def work():
            while not done.wait(0.15):
                old = self.random.choice(list(self.allowed))
                name, delete = self.random.choice([(None, False), (old, False), (old, True)])
                answered.append(self.write_one(name, delete))
                verdict = self.read(old, self.random.choice(self.clients))
                expect(verdict != "wrong", f"P4: a wrong answer for {old}")

        worker = threading.Thread(target=work, daemon=True)
        worker.start()
        try:
            yield answered
        finally:
            done.set()
            worker.join()
            note(f"load: {sum(answered)} of {len(answered)} writes succeeded")

    def read(self, name, client=None):
        reply = self.send(client or self.python, Request("get", BUCKET, name))
        if reply.status not in ("ok", "not_found"):
            return "unreadable"
        found = digest(reply.body) if reply.status == "ok" else None
        return "right" if found in self.allowed[name] else "wrong"

    def read_back(self):
        names = {"right": [], "wrong": [], "unreadable": []}
        with ThreadPoolExecutor(64) as pool:
            for name, verdict in zip(self.allowed, pool.map(self.read, self.allowed)):
                names[verdict].append(name)
        return names

    def compare(self, when):
        """Reads everything back, and holds the health report against that, in both directions."""
        before, names, report = self.cluster.report(), self.read_back(), self.cluster.report()
        counts = {verdict: len(them) for verdict, them in names.items()}
        said = {key: report.get(key) for key in ("healthy", "lost_chunks", "problems", "changes")}
        note(f"{when}: {counts}; {json.dumps(said)[:900]}")
        expect(not names["wrong"], f"P1, P4: {when}: {counts['wrong']} names are stale or missing")
        if before["healthy"] and report["healthy"]:
            expect(counts["right"] == len(self.allowed), f"P1.h: {when}: healthy, with {counts}")
        lost = {it["name"] for it in report.get("lost_objects", [])}
        expect(not lost & set(names["right"]), f"P1.h: {when}: readable objects are called lost")
        return names, report

    def expect_whole(self, when, within=40):
        """Nothing is lost, the report says so, writes succeed, and the list and the feed agree."""
        healthy = self.cluster.is_healthy(within)
        names, _ = self.compare(when)
        expect(not names["unreadable"], f"P1: {when}: {len(names['unreadable'])} are unreadable")
        if expect(healthy, f"{when}: the cluster does not become healthy"):
            expect(self.write(8) == 8, f"{when}: healthy, but a write fails")
            self.compare_list_and_feed(when)

    def compare_list_and_feed(self, when):
        listed = {it.name for it in self.python.client.list(BUCKET)}
        wrong = [
            name
            for name, allowed in self.allowed.items()
            if all((value is None) == (name in listed) for value in allowed)
        ]
        expect(not wrong, f"P4.a: {when}: the list is wrong about {len(wrong)} names")
        watch = run("watch", f"kh://{BUCKET}/", "--from=start", "--json", within=3, quiet=True)
        last = {it["name"]: it["kind"] for it in map(json.loads, watch.stdout.splitlines())}
        fed = {name for name, kind in last.items() if kind == "put"}
        differ = (fed ^ listed) - self.in_doubt.keys()
        expect(not differ, f"F.a: {when}: the feed and the list differ in {len(differ)} names")
