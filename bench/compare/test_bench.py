"""python3 -m unittest bench.compare.test_bench"""

import os
import shutil
import socket
import tempfile
import time
import unittest
from pathlib import Path

from . import tables, usage


class Usage(unittest.TestCase):
    def test_only_the_window_is_counted(self):
        series = usage.Series()
        for when, value in [(0, 0), (10, 100), (11, 102), (12, 104), (20, 500)]:
            series.add(when, value)
        self.assertEqual(series.rise(10.5, 12), 3)

    def test_a_process_clock_read_from_outside_agrees_with_its_own(self):
        self.assertLessEqual(time.process_time(), outside := usage.cpu_seconds(os.getpid()))
        self.assertLessEqual(outside, time.process_time())

    @unittest.skipUnless(shutil.which("ss"), "needs iproute2")
    def test_bytes_stuck_in_sockets_count_as_memory(self):
        with (
            socket.create_server(("127.0.0.1", 0)) as server,
            socket.create_connection(server.getsockname()) as sender,
            server.accept()[0],
        ):
            sender.setblocking(False)
            stuck = sender.send(bytes(1 << 20))
            self.assertGreaterEqual(usage.socket_bytes([os.getpid()])[0], stuck)


class Tables(unittest.TestCase):
    def test_a_cell_has_the_worst_run_and_a_failure_is_told(self):
        run = {"system": "ceph", "control": False, "round": 1}
        trials = [run | {"figures": {"streams": n}} for n in (700, 100, 200)]
        trials.append(run | {"failure": "out of memory"})
        self.assertEqual(tables.cell(trials, "streams"), "200 (100 to 700)")
        self.assertEqual(tables.cell(trials[3:], "streams"), "failed")
        self.assertIn("out of memory", tables.troubles(trials)[0])

    def test_what_was_written_by_hand_stays(self):
        with tempfile.TemporaryDirectory() as folder:
            page = Path(folder) / "page.md"
            page.write_text(f"before\n\n{tables.BEGIN}\n\nold\n\n{tables.END}\n\nafter\n")
            expected = page.read_text().replace("old", "new")
            tables.replace_section(page, "new")
            self.assertEqual(page.read_text(), expected)
