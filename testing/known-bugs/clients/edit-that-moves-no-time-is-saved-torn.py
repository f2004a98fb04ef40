"""`cp` saves a mix of two states of a file in memory, which is edited through a mapping meanwhile."""

import mmap
import subprocess
import tempfile
import time

import scene

SIZE = 40 << 20


def scenario(cluster):
    relay = scene.Relay(cluster.addresses()[0], rate=20e6)
    config = cluster.variant("slow", gateways=[relay.address], discover=False)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        file.write(b"o" * SIZE)
        file.flush()
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] = mapping[-1] = ord("o")
            command = [scene.KEELHAUL, "cp", file.name, "kh://b/film", "--config", config]
            with subprocess.Popen(command) as cp:
                while relay.sent < SIZE // 10 and cp.poll() is None:
                    time.sleep(0.01)
                mapping[0] = mapping[-1] = ord("n")
    if cp.returncode == 0 and (saved := scene.must("cat", "kh://b/film"))[0] != saved[-1]:
        return "cp succeeded, and the object has the old first byte and the new last one"


scene.main(scenario)
