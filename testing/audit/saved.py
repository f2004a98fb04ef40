"""The objects that a cluster has confirmed, written and read with the command line alone."""

import os
import random
import shutil
import time
import tomllib
from pathlib import Path

import raw
from harness import BUCKET, run

SIZES = [900, 16_385, 70_000, 300_000]


class Saved:
    def __init__(self, config):
        self.config, self.bodies, self.ballast = config, {}, 0
        self.random, self.batches = random.Random(os.environ["AUDIT_SEED"]), 0
        for bucket in (BUCKET, "ballast"):
            assert self.client("mb", f"kh://{bucket}").returncode == 0

    def client(self, *arguments):
        return run(*arguments, "--config", self.config, "--timeout=10s", quiet=True)

    def write(self, count, sizes=SIZES):
        """Says whether all were saved."""
        self.batches += 1
        bodies = {str(n): self.random.randbytes(self.random.choice(sizes)) for n in range(count)}
        shutil.rmtree("in", ignore_errors=True)
        os.mkdir("in")
        for name, body in bodies.items():
            Path("in", name).write_bytes(body)
        if self.client("cp", "-r", "in", f"kh://{BUCKET}/{self.batches}/").returncode != 0:
            return False
        self.bodies |= {f"{self.batches}/{name}": body for name, body in bodies.items()}
        return True

    def add_ballast(self, count):
        """Empty objects with 4 KB of metadata. Some thousands make a shard flush its store."""
        config = tomllib.loads(self.config.read_text())
        link = raw.Connection(config["gateways"][0], config["token"])
        answers = []
        while len(answers) < count:
            for _ in range(link.want_slots(min(48, count - len(answers)))):
                name, key = str(self.ballast + len(answers)), raw.key(int(time.time() * 1000))
                metadata = {2: {1: "note", 2: os.urandom(1900).hex()}}
                answers.append(link.open("put", {1: "ballast", 2: name, 3: key, 5: metadata}))
                link.send(raw.END, link.opened)
            assert link.serve_until(lambda: all(it.code == raw.OK for it in answers[-48:]), 30)
        link.socket.close()
        self.ballast += count

    def unreadable(self):
        """How many of the objects cannot be read as they were written."""
        shutil.rmtree("out", ignore_errors=True)
        self.client("cp", "-r", f"kh://{BUCKET}/", "out")
        files = {Path("out", name): body for name, body in self.bodies.items()}
        wrong = sum(not it.is_file() or it.read_bytes() != body for it, body in files.items())
        listed = self.client("ls", "-r", "kh://ballast/").stdout.count(b"\n")
        return wrong + self.ballast - listed
