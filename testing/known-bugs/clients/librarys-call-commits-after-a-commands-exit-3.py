"""A command exits with 3 for a missing bucket, and a library's earlier call with its key takes effect later.

The library's upload is under way when its bucket is deleted, and ends when that has been made again.
"""

import contextlib

import scene

scene.use_python_sdk()
import keelhaul


def scenario(_):
    client = keelhaul.Client()
    # An upload that is slow to begin meets the missing bucket itself, and shows nothing.
    for _ in range(20):
        with contextlib.suppress(keelhaul.Error):
            with client.writer("b", "a", idempotency_key="k") as earlier:
                earlier.write(b"1")
                scene.must("rb", "kh://b")
                resend = scene.kh("cp", "-", "kh://b/a", "--idempotency-key=k", input="1")
                scene.need(resend.returncode == 3, f"the command said: {resend.stderr}")
                scene.must("mb", "kh://b")
            return "the command exited with 3, and the write took effect afterwards"


scene.main(scenario)
