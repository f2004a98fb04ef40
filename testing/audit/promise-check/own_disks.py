"""Power cuts of a machine outside the cluster: one that downloads, and one that runs `keelhaul serve`."""

import contextlib
import itertools
import os
import random
import subprocess
import threading
import time

from content import body
from farm import Node, shell, until
from faults import fault, flip_bits_in
from probes import new_prefix

SIZES = [0, 2000, 40_000, 300_000, 2_000_000]


@contextlib.contextmanager
def spare_machine(farm):
    machine = Node(farm, "storage-spare", None)
    try:
        yield machine
    finally:
        farm.retire([machine])


@fault(115, 117)
def power_cut_after_a_download(nemesis):
    farm, url = nemesis.farm, f"kh://settings/{new_prefix()}"
    files = {f"folder/{it}": body(it, it) for it in SIZES}
    for name, data in files.items():
        subprocess.run(
            farm.command("cp", "-", url + name), input=data, capture_output=True, check=True
        )
    with spare_machine(farm) as machine:
        for command, promise in [(["cp", "-r"], 115), (["sync"], 115), (["mv", "-r"], 117)]:
            shell(*farm.command(*command, url, dest := machine.disk / command[0] / "new"))
            farm.power_cut([machine])
            found = {it: (dest / it).read_bytes() for it in files if (dest / it).exists()}
            nemesis.claim([promise], found == files, f"a power cut undid {command[0]}")


class Server:
    """`keelhaul serve`, and what each of its names may hold. `None` stands for no object."""

    def __init__(self, nemesis, machine):
        self.nemesis, self.machine, self.program = nemesis, machine, nemesis.farm.program
        self.states = {f"kh://media/{it}": [None] for it in range(24)}
        self.contents = itertools.count()

    def run(self, *arguments, data=b""):
        options = ["--config", self.machine.data / "client.toml", "--timeout=2s"]
        return subprocess.run(
            [self.program, *arguments, *options], input=data, capture_output=True, check=False
        )

    def start(self):
        """Says whether it serves."""
        with open(self.nemesis.farm.logs / "serve.log", "ab") as log:
            command = ["setpriv", "--pdeathsig=KILL", self.program, "serve", self.machine.data]
            self.machine.process = subprocess.Popen(command, stdout=log, stderr=log)
        until(lambda: not self.machine.runs or self.run("ls").returncode == 0, 30)
        return self.run("ls").returncode == 0

    def write(self, urls, done):
        while not done.is_set():
            url, data = random.choice(urls), body(next(self.contents), random.choice(SIZES))
            self.states[url].append(data)
            if self.run("cp", "-", url, data=data).returncode:
                return
            self.states[url] = [data]

    def crash_under_load(self, crash):
        done, urls = threading.Event(), list(self.states)
        writers = [threading.Thread(target=self.write, args=(urls[it::4], done)) for it in range(4)]
        for writer in writers:
            writer.start()
        time.sleep(self.nemesis.random.uniform(0.5, 2))
        done.set()
        crash()
        for writer in writers:
            writer.join()

    def read_back(self, may_refuse):
        for url, states in self.states.items():
            done = self.run("cat", url)
            if done.returncode in (0, 3):
                is_right = (None if done.returncode else done.stdout) in states
            else:
                is_right = may_refuse and any((it or b"").startswith(done.stdout) for it in states)
            what = f"a get gave {done.returncode} and wrong bytes: {done.stderr[-200:]}"
            self.nemesis.claim([31], is_right, what)
            if not self.machine.runs:
                return


@fault(31)
def crash_a_single_server(nemesis):
    with spare_machine(nemesis.farm) as machine:
        server = Server(nemesis, machine)
        if not server.start() or server.run("mb", "kh://media").returncode:
            raise RuntimeError("keelhaul serve does not start")
        for crash in [machine.kill] + [lambda: nemesis.farm.power_cut([machine])] * 2:
            server.crash_under_load(crash)
            if not nemesis.claim([31], server.start(), "it does not start after a crash"):
                return
            server.read_back(may_refuse=False)
        machine.kill()
        suffixes = nemesis.random.choice([(".small", ".large", ".heap"), (".raftlog", ".sst")])
        damaged = [it for it in machine.data.rglob("*") if it.suffix in suffixes]
        flip_bits_in(damaged, random.Random(os.urandom(8)))
        if server.start():
            server.read_back(may_refuse=True)
