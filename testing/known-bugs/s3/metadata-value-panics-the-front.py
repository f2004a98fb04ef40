"""A put whose user metadata is `=?=` makes the front's task panic, and gets a reset in place of an answer.

Promises 92 and 61: no node crashes, whatever clients send. The process goes on, and only that connection
ends. In a gateway, the panic is in the gateway's own process.

Right: a 200 or a 400, and no panic in the log.

With --control the value is `=?`.
"""

from scene import CONTROL, brief, main


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    try:
        seen = brief(
            front.signed("PUT", "/videos/a", b"a", {"x-amz-meta-note": "=?" if CONTROL else "=?="})
        )
    except OSError as error:
        seen = repr(error)
    panics = (scene.scratch / "fronts.log").read_text().count("panicked")
    return panics > 0 or seen[
        0
    ] not in "24", f"the put got {seen}, and the front's log has {panics} panic(s)"


main(reproduce)
