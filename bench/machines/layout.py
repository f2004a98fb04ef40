"""Which machine does what, and the load that the clients offer."""

import itertools
from dataclasses import dataclass
from typing import NamedTuple

UPLOADS = 0.4
"""Bytes uploaded for each byte that is downloaded."""
COPIES = 2
"""Bytes that plain TCP stores for each that is uploaded. The cluster stores 1.5 to 3."""
CLIENTS_ON_A_MACHINE = 8
CONNECTIONS = 4
SMALL_GETS, SMALL_PUTS, SMALL_BYTES = 8, 3, 15_500
"""A second on each connection, and their mean size."""
PLAIN_CONNECTIONS = 25
"""Of each client machine, while the ceiling is measured."""
PORTS = {"gateway": 7400, "storage": 7410, "keeper": 7420, "catalog": 7600}
ROLES = ["catalog", "gateway", "storage", "client"]


class Node(NamedTuple):
    name: str
    role: str
    port: int
    shard: int | None = None


@dataclass(frozen=True)
class Layout:
    """The hosts are the catalog's, and then the gateways', the storage nodes' and the clients'."""

    hosts: list[str]
    counts: list[int]
    """Of the machines of each of those four."""
    shards: int

    def machines(self, role: str) -> list[str]:
        if role == "keeper":
            return self.machines("catalog")[:2]
        place = ROLES.index(role)
        return self.hosts[sum(self.counts[:place]) :][: self.counts[place]]

    def gateway_of(self, host: str, turn: int = 0) -> str:
        """Spreads the machines' plain connections evenly over the gateways."""
        gateways = self.machines("gateway")
        return gateways[(self.hosts.index(host) * PLAIN_CONNECTIONS + turn) % len(gateways)]

    def nodes_on(self, host: str) -> list[Node]:
        roles = [role for role in PORTS if host in self.machines(role) and role != "catalog"]
        nodes = [Node(f"{it}-{self.machines(it).index(host)}", it, PORTS[it]) for it in roles]
        catalog = self.machines("catalog")
        for shard, member in itertools.product(range(self.shards), range(3)):
            if catalog[(3 * shard + member) % len(catalog)] == host:
                port = PORTS["catalog"] + 2 * shard
                nodes.append(Node(f"catalog-{shard}-{member}", "catalog", port, shard))
        return nodes

    def topology(self) -> str:
        text = "nodes = [\n"
        for number, host in enumerate(self.hosts):
            for name, role, port, shard in self.nodes_on(host):
                place = f'machine = "m{number}", port = {port}'
                place += "" if shard is None else f", shard = {shard}"
                text += f'{{ name = "{name}", role = "{role}", {place} }},\n'
        text += "]\n[machines]\n"
        for number, host in enumerate(self.hosts):
            text += f'm{number} = {{ host = "{host}" }}\n' if self.nodes_on(host) else ""
        # The farm's reads mostly miss the cache.
        return text + '[settings.gateway]\nnode.memory = "2GiB"\ncache = "0B"\n'

    def workload(self, downloads: float, is_flat: bool) -> str:
        """The farm's kinds of traffic, with so many bytes a second of downloads in all."""
        clients = CLIENTS_ON_A_MACHINE * len(self.machines("client"))
        text = f'name = "machines"\nseed = 1\nwarmup = "1s"\nduration = "1s"\nclients = {clients}\n'
        text += f"connections_per_client = {CONNECTIONS}\n"
        for name, count, size in KEYS:
            text += f'[[keys]]\nname = "{name}"\ncount = {count}\npopularity = {{ zipf = 0.8 }}\n'
            text += f"prefill = {str(count > 0).lower()}\nsize = {size}\n"
        classes = [
            ("small-get", "thumbs", "get", 16, f"rate = {SMALL_GETS}"),
            ("small-put", "thumbs", "put", 8, f"rate = {SMALL_PUTS}"),
        ]
        each = downloads / clients / CONNECTIONS - SMALL_GETS * SMALL_BYTES
        classes += bulk(each) if each > 0 else []
        if is_flat:
            classes += [("flat-get", "masters", "range", 1, 'range = "4MiB"')]
            classes += [("flat-put", "parts", "put", 1, "on_clients = 0.4")]
        for name, keys, op, streams, rest in classes:
            text += f'[[class]]\nname = "{name}"\nkeys = "{keys}"\nop = "{op}"\n'
            text += f"streams = {streams}\n{rest}\n"
        return text


SEGMENT = '{ lognormal = { median = "900KB", sigma = 0.8, min = "100KB", max = "6MB" } }'
KEYS = [
    (
        "thumbs",
        4000,
        '{ lognormal = { median = "10KiB", sigma = 0.9, min = "2KiB", max = "256KiB" } }',
    ),
    ("segments", 200, SEGMENT),
    ("masters", 8, '{ fixed = "48MiB" }'),
    ("output", 0, SEGMENT),
    ("parts", 0, '{ fixed = "3MiB" }'),
]


def bulk(down: float) -> list[tuple[str, str, str, int, str]]:
    """The classes of one connection. Slow streams have 70% of its bytes."""
    up = UPLOADS * down
    gets, puts = (min(40, max(1, round(0.7 * it / 300e3))) for it in (down, up))
    stall = 'stall = { chance = 1.0, after = "64KiB", for = "forever" }'
    put_pace = f'pace = "{0.7 * up / puts:.0f}B/s"\nunknown_length = true'
    return [
        ("slow-get", "segments", "get", gets, f'pace = "{0.7 * down / gets:.0f}B/s"'),
        ("slow-put", "output", "put", puts, put_pace),
        ("range", "masters", "range", 4, f'range = "2MiB"\nrate = {0.3 * down / 2**21:f}'),
        ("part", "parts", "put", 4, f"rate = {0.3 * up / (3 * 2**20):f}"),
        ("stalled-get", "masters", "get", 2, stall),
        ("stalled-put", "output", "put", 1, stall),
    ]
