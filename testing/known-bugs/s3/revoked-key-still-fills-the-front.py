"""A key whose token has been revoked can still keep every other client out of a front.

Promises 374 and 125: "A key whose token has expired or been revoked gets 403, and the others are not
affected", and a revoked token's connections end.

A front has --max-clients 32. Clients with a revoked key open 32 connections, get 403 on each, and keep them
open, as pools do. Right: a client with a good key is served within 10 s, as it is beside strangers.

With --control the 32 connections send no signature.
"""

import time

from scene import CONTROL, answer_on, main

CLIENTS = 32


def reproduce(scene):
    tokens = {
        name: scene.token("--grant=all:*", f"--subject={name}") for name in ["good", "leaked"]
    }
    keys = scene.scratch / "keys.toml"
    entry = '[[key]]\naccess_key = "{}"\nsecret_key = "secret"\ntoken = "{}"\n'
    keys.write_text("".join(entry.format(*it) for it in tokens.items()))
    good = scene.front("--keys", keys, f"--max-clients={CLIENTS}")
    leaked = good.with_key("leaked", "secret")
    good.must("PUT", "/videos")
    scene.run("admin", "revoke", tokens["leaked"])
    time.sleep(5)

    for _ in range(CLIENTS):
        headers = {} if CONTROL else leaked.sign("GET", "/videos/a")
        assert (
            answer_on(scene.stack.enter_context(leaked.start("GET", "/videos/a", headers))).status
            == 403
        )
    connection = good.start("GET", "/videos", good.sign("GET", "/videos"))
    connection.settimeout(10)
    try:
        return False, f"the good key got {answer_on(connection).status}"
    except TimeoutError:
        return (
            True,
            f"beside {CLIENTS} connections of a revoked key, the good key had no answer in 10 s",
        )


main(reproduce)
