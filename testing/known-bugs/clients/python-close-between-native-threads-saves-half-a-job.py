"""A Python writer saves half a job's output, if the job runs on a thread that `threading` did not
start, fails, and has another such thread close the writer.

Arrow ends a sound job's files in just that way.
"""

import _thread
import contextlib
import time

from scene import main, must, need, use_python_sdk

use_python_sdk()
import keelhaul


def job(client, writers):
    with contextlib.suppress(OSError):
        writers.append(writer := client.writer("b", "a"))
        try:
            writer.write(b"half")
            raise OSError("the job has failed")
        finally:
            _thread.start_new_thread(writer.close, ())


def scenario(_):
    client, writers = keelhaul.Client(), []
    client.put("b", "a", b"old")
    _thread.start_new_thread(job, (client, writers))
    time.sleep(5)
    need(writers and writers[0].closed, "the writer has not been closed")
    if must("cat", "kh://b/a") != "old":
        return "half of a failed job's output has replaced the object"


main(scenario)
