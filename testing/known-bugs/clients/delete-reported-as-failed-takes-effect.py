"""The Rust client reports a delete as definitely failed, and then sends it, and the object goes.

The client's link stalls for a few seconds while an upload is using it, so its socket is full. A
delete times out meanwhile. It must then raise OutcomeUnknown, or never take effect. To show the
cost, the name is written anew by another client after the failure is reported, and before the link
recovers. The control has no upload. The Python client stands for the Rust one, which it wraps.
"""

import contextlib
import threading
import time

import scene

scene.use_python_sdk()
import keelhaul


def attempt(cluster, with_upload):
    direct, relay = keelhaul.Client(), scene.Relay(cluster.addresses()[0], rate=5e6, buffer=16384)
    config = cluster.variant("relayed", gateways=[relay.address], discover=False)
    client = keelhaul.Client(config, connections=1, timeout=3)
    client.put("b", "index.m3u8", b"first")

    def upload():
        with contextlib.suppress(keelhaul.Error):
            client.put("b", "master", bytes(20 << 20))

    if with_upload:
        threading.Thread(target=upload, daemon=True).start()
    time.sleep(0.5)
    relay.flowing.clear()
    time.sleep(0.5)
    try:
        client.delete("b", "index.m3u8")
        raise scene.NoScene("the delete passed a stalled link")
    except keelhaul.Error as error:
        said, is_definite = (
            f"{type(error).__name__} ({error.strerror})",
            not isinstance(error, keelhaul.OutcomeUnknown),
        )
    direct.put("b", "index.m3u8", b"second")
    relay.flowing.set()
    time.sleep(3)
    is_gone = not list(direct.list("b", "index.m3u8"))
    label = "beside an upload" if with_upload else "on an idle link"
    print(
        f"{label}: the delete raised {said}; the object saved after that is {'GONE' if is_gone else 'there'}"
    )
    return is_definite and is_gone


def scenario(cluster):
    if [attempt(cluster, with_upload) for with_upload in (False, True)] != [False, False]:
        return "a delete that was reported as a definite failure removed an object that was saved later"


scene.main(scenario)
