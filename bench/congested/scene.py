"""What a scene's name stands for: its machines, its narrow link and its workload."""

MBIT = {"gateway": 400, "storage": 150, "rack": 500, "client": 200, "far": 100, "none": 800}
MBIT["tunnel"] = 800
GATEWAYS = [f"g{n}" for n in range(2)]
STORES = [f"s{n}" for n in range(7)]
CLIENTS = [f"c{n}" for n in range(4)]
MACHINES = GATEWAYS + STORES + CLIENTS + ["x"]
PAYLOAD = 1448 / 1514  # What plain TCP carries of a link's rate.
UP, COPIES = 0.4, 2.0  # Bytes uploaded for each downloaded, and stored for each uploaded.
WARMUP_S = 6


class Scene:
    def __init__(self, name: str, seconds: int) -> None:
        self.name = name
        self.place, self.load, *self.options = name.split(":")
        speed = next((float(it[1:]) for it in self.options if it[0] == "x"), 1)
        self.mbit = MBIT[self.place] * speed
        self.clients = CLIENTS[:1] if self.place in ("client", "far") else CLIENTS
        self.seconds = seconds + 12 * self.has("restart") + 5 * self.has("rival")
        self.warmup = WARMUP_S + 4 * self.has("many")

    def has(self, option: str) -> bool:
        return option in self.options

    def control(self) -> str:
        kept = [
            it for it in self.options if it not in ("rival", "restart", "shallow", "deep", "s3")
        ]
        return ":".join([self.place, "0", *kept])

    def narrow(self) -> list[list[tuple[str, str]]]:
        """The namespace and device of each narrow queue, in two lists: one for each direction."""
        if self.place == "rack":
            return [[("fabric", "servers-out")], [("fabric", "clients-out")]]
        places = {"gateway": GATEWAYS, "tunnel": GATEWAYS, "storage": STORES, "none": []}
        machines = places.get(self.place, ["c0"])
        return [[(f"port-{it}", device) for it in machines] for device in ("down", "up")]

    def workload(self) -> str:
        clients = 600 if self.has("many") else 2 * len(self.clients)
        connections = 4 * clients
        rates = (256, 96) if len(self.clients) > 1 else (96, 36)
        link, thumb = self.mbit * 125_000 * PAYLOAD, 15_500
        gets, puts = (it * min(1, self.mbit / 100) for it in rates)
        # The rate of downloads at which the narrow link is full.
        room, small, per_byte = {
            "gateway": (2 * link, gets + 3 * puts, 1 + UP * COPIES),
            "tunnel": (2 * link, gets + 3 * puts, 1 + UP * COPIES),
            "storage": (7 * link, gets, 1),
        }.get(self.place, (link, gets, 1))
        share = int(self.load) / 100 if self.load.isdigit() else 0.4
        down = max(0, room * share - small * thumb) / per_byte
        segment = '{ lognormal = { median = "900KB", sigma = 0.8, min = "100KB", max = "6MB" } }'
        thumbs = '{ lognormal = { median = "10KiB", sigma = 0.9, min = "2KiB", max = "256KiB" } }'
        text = f'name = "congested"\nseed = 1\nwarmup = "{self.warmup}s"\n'
        text += f'duration = "{self.seconds}s"\nclients = {clients}\nconnections_per_client = 4\n'
        for name, count, size in [
            ("thumbs", 2000, thumbs),
            ("segments", 100, segment),
            ("masters", 2, '{ fixed = "48MiB" }'),
            ("output", 0, segment),
            ("parts", 0, '{ fixed = "3MiB" }'),
        ]:
            text += f'[[keys]]\nname = "{name}"\ncount = {count}\npopularity = "uniform"\n'
            text += f"prefill = {str(count > 0).lower()}\nsize = {size}\n"
        classes = [
            ("small-get", "thumbs", "get", 16, f"rate = {gets / connections}"),
            ("small-put", "thumbs", "put", 8, f"rate = {puts / connections}"),
        ]
        each = down / connections
        if self.load != "0" and self.has("many"):
            classes += [("gets", "segments", "get", 1, f"rate = {each / 1.2e6}")]
            classes += [("puts", "output", "put", 1, f"rate = {UP * each / 1.2e6}")]
        elif self.load not in ("0", "gets", "puts"):
            stall = 'stall = { chance = 1.0, after = "64KiB", for = "forever" }'
            slow = max(1, round(0.7 * each / 200e3)), max(1, round(0.7 * UP * each / 300e3))
            paces = 0.7 * each / slow[0], 0.7 * UP * each / slow[1]
            classes += [
                ("slow-get", "segments", "get", slow[0], f'pace = "{paces[0]:.0f}B/s"'),
                (
                    "slow-put",
                    "output",
                    "put",
                    slow[1],
                    f'pace = "{paces[1]:.0f}B/s"\nunknown_length = true',
                ),
                ("range", "masters", "range", 4, f'range = "2MiB"\nrate = {0.3 * each / 2**21}'),
                ("part", "parts", "put", 4, f"rate = {0.3 * UP * each / (3 * 2**20)}"),
                ("stalled-get", "masters", "get", 1, stall),
                ("stalled-put", "output", "put", 1, stall),
            ]
        if self.load in ("flat", "gets"):
            size = "512KiB" if self.has("many") else "4MiB"
            classes += [
                ("flat-get", "masters", "range", 1 if self.has("many") else 2, f'range = "{size}"')
            ]
        if self.load in ("flat", "puts") and not self.has("many"):
            classes += [("flat-put", "parts", "put", 1, "")]
        for name, keys, op, streams, rest in classes:
            text += f'[[class]]\nname = "{name}"\nkeys = "{keys}"\nop = "{op}"\nstreams = {streams}\n{rest}\n'
        return text
