"""A client with one connection stays with a gateway that has been slow ever since it was dialled,
though it knows of a prompt one."""

import time

from scene import Relay, main, need, use_python_sdk

use_python_sdk()
import keelhaul

DELAY_S, CLIENTS = 0.3, 12


def seconds_for_a_read(client):
    began = time.monotonic()
    client.head("b", "a")
    return time.monotonic() - began


def scenario(cluster):
    slow, prompt = map(Relay, cluster.addresses(), [DELAY_S, 0])
    gateways = [slow.address, prompt.address]
    config = cluster.variant("one", gateways=gateways, discover=False, connections=1)
    keelhaul.Client().put("b", "a", b"bytes")
    # At first only the slow one answers.
    prompt.flowing.clear()
    clients = [keelhaul.Client(config) for _ in range(CLIENTS)]
    need(all(seconds_for_a_read(it) > DELAY_S for it in clients), "a client is not slowed")
    prompt.flowing.set()
    deadline = time.monotonic() + 20
    while (stayed := sum(seconds_for_a_read(it) > DELAY_S for it in clients)) > CLIENTS / 2:
        if time.monotonic() > deadline:
            return f"{stayed} of {CLIENTS} clients are still with the slow gateway after 20 s"


main(scenario, gateways=2)
