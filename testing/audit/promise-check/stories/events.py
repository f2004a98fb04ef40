"""`notify`, through kills of itself and of nodes, a receiver that refuses, and a cursor that expires."""

import contextlib
import http.server
import json
import random
import threading
import time
from collections.abc import Iterator
from typing import Any

from farm import until
from grey import again_and_again
from keepers import disturb, set_keepers
from teller import Teller
from telling import story_apart


@contextlib.contextmanager
def receiver(taken: list[tuple[str, str]], refused: set[str]) -> Iterator[str]:
    """It also drops some posts unanswered. `taken` gets each event's name and sequencer."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            [record] = json.loads(self.rfile.read(int(self.headers["content-length"])))["Records"]
            if random.random() < 0.97:
                event = record["s3"]["object"]
                taken.extend([(event["key"], event["sequencer"])] * (event["key"] not in refused))
                self.send_response(503 if event["key"] in refused else 204)
                self.end_headers()

        def log_message(self, *_: Any) -> None:
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"--to=http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()


@story_apart(512)
def post_events(it: Teller, nemesis: Any) -> None:
    taken: list[tuple[str, str]] = []
    refused, farm = {"stubborn"}, nemesis.farm
    it.make("--feed").put("first", b"bytes")
    with receiver(taken, refused) as to:
        notify = "notify", it.url(), to, "--name=jobs", "--existing"
        with it.running(*notify):
            it.soon([512], "an object that was there", lambda: len(taken) > 0, True, 20)
            time.sleep(2)

        def live_briefly() -> None:
            with it.running(*notify):
                time.sleep(random.uniform(0.2, 5))

        it.put("stubborn", b"bytes")
        due, end = [], time.monotonic() + 30
        with again_and_again(live_briefly, disturb(farm.all("gateway", "catalog"), 3)):
            while time.monotonic() < end:
                version = it.put(name := str(random.randrange(20)), b"bytes")
                due.append((name, f"{version:016X}00"))
                if random.random() < 0.3:
                    it.must("delete", name)
                    due.append((name, f"{version:016X}01"))
        with it.running(*notify):
            it.soon([512], "events that are missing", lambda: {*due} - {*taken}, set(), 60)
            firsts = [event for event in dict.fromkeys(taken) if event[0] != "first"]
            in_order = sorted(firsts, key=lambda event: event[0]) == sorted(due)
            it.expect([512], "each name's events came in order, and no others", in_order)
            refused.clear()
            it.soon([512], "the one that was refused", lambda: "stubborn" in dict(taken), True, 90)
        set_keepers(nemesis, feed_retention="2s")
        it.put("unheard", b"bytes")
        until(lambda: not it.put("first", b"newer"), 25, 1)
        taken.clear()
        with it.running(*notify):
            names = set(it.names())
            it.soon([513], "after a long absence", lambda: names - {*dict(taken)}, set(), 40)
