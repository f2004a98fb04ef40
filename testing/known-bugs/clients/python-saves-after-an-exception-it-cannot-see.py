"""A job raises, one wrapper hides that from the writer, and the half that was written is saved.

Each failing job has a twin that ends well. The writer is told just the same by both.
"""

import contextlib
import io
import sys
import traceback

import scene

scene.use_python_sdk()
import keelhaul


class Buffer(io.BufferedWriter):
    """Its failure stands for a signal that comes between two wrappers, during the last flush."""

    def write(self, data):
        if data == b"tail":
            raise ZeroDivisionError
        return super().write(data)


class Owner(io.BufferedIOBase):
    """It only writes to its file and closes it, as pandas and pyarrow do."""

    def __init__(self, file):
        self.file = file

    def writable(self):
        return True

    def write(self, data):
        if data == b"tail":
            raise ZeroDivisionError
        return self.file.write(data) if data else 0

    def close(self):
        super().close()
        self.file.close()


def calls_of(client, name, middle, tail):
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
    with contextlib.suppress(ZeroDivisionError), io.TextIOWrapper(middle(writer)) as file:
        file.write("half")
        file.flush()
        file.write(tail)
    return list(calls)


def scenario(cluster):
    client = keelhaul.Client()
    for middle in [Buffer, Owner]:
        jobs = {f"failed/{middle.__name__}": "tail", f"sound/{middle.__name__}": ""}
        failed, sound = (calls_of(client, name, middle, tail) for name, tail in jobs.items())
        print(f"{middle.__name__}: {[name for name, _, _ in failed]}")
        print(f"  The sound twin's calls are {'the same' if failed == sound else 'different'}.")
    if saved := cluster.names("failed/"):
        return f"jobs that raised have saved {saved}"


scene.main(scenario)
