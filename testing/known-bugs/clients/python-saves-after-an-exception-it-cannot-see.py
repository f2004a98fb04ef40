"""Native code in one wrapper raises, another hides that, and the half that was written is saved.

The failing job has a twin that ends well. The writer is told just the same by both.
"""

import contextlib
import io
import mmap
import sys
import traceback

import scene

scene.use_python_sdk()
import keelhaul


class Stage(io.BufferedIOBase):
    """A buffer whose `write` is native, and fails if it is full. Like pandas, it closes its file."""

    def __init__(self, file):
        self.file, self.held = file, mmap.mmap(-1, len("half"))
        self.write = self.held.write

    def writable(self):
        return True

    def close(self):
        super().close()
        self.file.write(self.held[:])
        self.file.close()


def calls_of(client, name, tail):
    """Runs a job. Gives each call on its writer, with the stack and the exception in sight."""
    calls = []

    class Recorded(keelhaul.Writer):
        def __getattribute__(self, name):
            if not name.startswith("_"):
                stack = [(it.name, it.lineno) for it in traceback.extract_stack()]
                calls.append((name, stack, sys.exception()))
            return super().__getattribute__(name)

    writer = client.writer("b", name)
    writer.__class__ = Recorded
    with contextlib.suppress(ValueError), io.TextIOWrapper(Stage(writer)) as file:
        file.write("half")
        file.flush()
        file.write(tail)
    return list(calls)


def scenario(cluster):
    client = keelhaul.Client()
    failed, sound = (calls_of(client, *job) for job in [("failed", "tail"), ("sound", "")])
    print(f"The calls of the two jobs are {'the same' if failed == sound else 'different'}.")
    if "failed" in cluster.names():
        return "a job that raised has saved half its output"


scene.main(scenario)
