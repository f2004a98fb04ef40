"""A job raises, and the half that it has written is saved, since no sign of that reaches the writer."""

import contextlib
import io
from concurrent.futures import ThreadPoolExecutor

import scene

scene.use_python_sdk()
import fsspec
import keelhaul


def closed_by_a_thread(client):
    writer = client.writer("b", "thread")
    try:
        writer.write(b"half")
        raise ZeroDivisionError
    finally:
        with ThreadPoolExecutor() as pool:
            pool.submit(writer.close).result()


def hidden_by_a_wrapper(client):
    class Failing(io.BufferedWriter):
        """It stands for a signal that comes between two wrappers, during the last flush."""

        def write(self, data):
            if self.tell():
                raise ZeroDivisionError
            return super().write(data)

    with io.TextIOWrapper(Failing(client.writer("b", "wrapper"))) as file:
        file.write("half")
        file.flush()
        file.write("tail")


def behind_a_cache(_):
    with fsspec.open("simplecache::kh://b/cache", "wb") as file:
        file.write(b"half")
        raise ZeroDivisionError


def scenario(cluster):
    client = keelhaul.Client()
    for job in [closed_by_a_thread, hidden_by_a_wrapper, behind_a_cache]:
        with contextlib.suppress(ZeroDivisionError):
            job(client)
    if saved := cluster.names():
        return f"jobs that raised have saved {saved}"


scene.main(scenario)
