"""Fronts that are stopped while they serve."""

import os
import re
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bench.compare.processes import free_port

from .harness import ROOT, TIMEOUT_S, Front, fetch, needs_ffmpeg, run
from .test_prefix_urls import PrefixCase

HLS = "-f hls -hls_time 0.5 -hls_list_size 0"
DASH = "-f dash -seg_duration 0.5 -streaming 1 -hls_playlist 1"
# The options, what ffmpeg is told to write, and the playlist that lists its segments.
ENCODERS = {
    "hls": (HLS, "index.m3u8", "index.m3u8"),
    "hls-kept": (f"{HLS} -http_persistent 1", "index.m3u8", "index.m3u8"),
    "dash": (DASH, "index.mpd", "media_0.m3u8"),
    "dash-kept": (f"{DASH} -http_persistent 1", "index.mpd", "media_0.m3u8"),
}


class Restarts(PrefixCase):
    def wait_until(self, what, holds):
        deadline = time.monotonic() + 60
        while not holds():
            self.assertLess(time.monotonic(), deadline, what)
            time.sleep(0.05)

    def spawn(self, *command, **options):
        process = self.enterContext(subprocess.Popen(command, **options))
        self.addCleanup(process.kill)
        return process

    def terminate(self, front):
        Front.running.remove(front)
        front.process.terminate()

    def test_a_front_that_is_stopped_serves_whoever_has_reached_it(self):
        metrics = f"127.0.0.1:{free_port()}"
        self.use_front("--metrics", metrics, "--drain-delay=1h")
        url = self.prefix_url("", "PUT")
        self.terminate(self.front)
        self.wait_until("not ready", lambda: fetch("GET", f"http://{metrics}/readyz")[0] == 503)
        with self.start(url + "late", "PUT", "Content-Length: 0\r\n").makefile("rb") as answer:
            self.assertRegex(answer.read(), rb"(?s)^HTTP/1.1 200.*connection: close")

        self.use_front()
        url = self.prefix_url("", "PUT")
        under_way = self.start(url + "slow", "PUT", "Content-Length: 4\r\nExpect: 100-continue\r\n")
        self.assertEqual(under_way.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
        self.terminate(self.front)
        self.wait_until("it refuses", lambda: not listens(urllib.parse.urlsplit(url).port))
        time.sleep(0.6)
        under_way.sendall(b"slow")
        self.assertEqual(under_way.recv(12), b"HTTP/1.1 200")
        self.assertEqual(self.front.process.wait(TIMEOUT_S), 0)

    @needs_ffmpeg
    def test_a_rolling_restart_behind_haproxy_loses_no_segment(self):
        port, ports = free_port(), [(free_port(), free_port()) for _ in range(2)]
        settings = {"LISTEN": f"127.0.0.1:{port}", "PATH": os.environ["PATH"] + ":/usr/sbin"}

        def start_front(n):
            listen, metrics = (f"127.0.0.1:{it}" for it in ports[n])
            settings.update({f"FRONT_{n}": listen, f"METRICS_PORT_{n}": str(ports[n][1])})
            front = Front("--metrics", metrics, listen=listen)
            self.addCleanup(front.stop)
            return front

        def wait_for_puts(n):
            url = f"http://127.0.0.1:{ports[n][1]}/metrics"
            self.wait_until(f"front {n} is used", lambda: b'method="PUT"' in fetch("GET", url)[1])

        fronts = [start_front(n) for n in range(2)]
        self.start_haproxy(port, settings)
        url = self.prefix_url("", "PUT", "--live", f"--endpoint=http://127.0.0.1:{port}")
        camera = "-re -f lavfi -i testsrc=size=160x120:rate=10 -c:v libx264 -tune zerolatency -g 5"
        encoders = {
            name: self.spawn(
                *f"ffmpeg -v error -progress - {camera} {options} -method PUT".split(),
                f"{url}{name}/{target}",
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            for name, (options, target, _) in ENCODERS.items()
        }
        self.wait_until("all have begun", lambda: all(self.names(f"{it}/") for it in ENCODERS))

        # Four encoders seldom have a request on its way at the moment that matters. These always do.
        def put_steadily(name):
            statuses = Counter()
            while not done.is_set():
                statuses[fetch("PUT", f"{url}{name}/{statuses.total()}", iter([b"x"]))[0]] += 1
            return statuses

        done, threads = threading.Event(), self.enterContext(ThreadPoolExecutor(8))
        self.addCleanup(done.set)
        crowd = threads.map(put_steadily, range(8))
        for n, front in enumerate(fronts):
            wait_for_puts(n)
            self.terminate(front)
            self.assertEqual(front.process.wait(TIMEOUT_S), 0)
            start_front(n)
            wait_for_puts(n)

        done.set()
        statuses = sum(crowd, Counter())
        self.assertEqual(list(statuses), [200], statuses)
        self.assertEqual([it.poll() for it in encoders.values()], [None] * len(encoders))
        for name, encoder in encoders.items():
            frames = re.findall(rb"frame=(\d+)", encoder.communicate(b"q", TIMEOUT_S)[0])[-1]
            self.assertEqual(encoder.returncode, 0)
            self.assert_plays(self.prefix_url(name) + ENCODERS[name][2], int(frames))

    @needs_ffmpeg
    def test_p1_haproxy_passes_on_the_puts_of_an_encoder_that_has_exited(self):
        port, metrics = free_port(), free_port()
        self.use_front("--metrics", f"127.0.0.1:{metrics}")
        # The checks go to a front that is never paused.
        paused = Front()
        self.addCleanup(paused.stop)
        self.start_haproxy_for(paused, port, metrics)
        url = self.prefix_url("", "PUT", f"--endpoint=http://127.0.0.1:{port}")
        film = "-f lavfi -i testsrc=size=160x120:rate=10:duration=3 -c:v libx264 -g 5"
        kept = {name: it for name, it in ENCODERS.items() if name.endswith("-kept")}
        paused.process.send_signal(signal.SIGSTOP)
        for name, (options, target, _) in kept.items():
            run(*f"ffmpeg -nostdin {film} {options} -method PUT".split(), f"{url}{name}/{target}")
        paused.process.send_signal(signal.SIGCONT)
        for name, (_, _, playlist) in kept.items():
            self.assert_plays(self.prefix_url(name) + playlist, 30)

        # A close races with HAProxy's work on the last puts, so it takes many encoders to show that.
        path, names = urllib.parse.urlsplit(url).path, []
        for number, (connection, puts) in enumerate([("close", 1), ("keep-alive", 4)] * 150):
            with socket.create_connection(("127.0.0.1", port)) as encoder:
                for put in range(puts):
                    names.append(f"raw/{number}/{put}")
                    head = (
                        f"PUT {path}{names[-1]} HTTP/1.1\r\nHost: a\r\nConnection: {connection}\r\n"
                    )
                    head += "User-Agent: Lavf/59.27.100\r\nTransfer-Encoding: chunked\r\n\r\n"
                    for piece in head.encode(), b"1000\r\n", bytes(0x1000), b"\r\n0\r\n\r\n":
                        encoder.sendall(piece)
            if number % 10 == 9:
                self.wait_until("all are saved", lambda: self.names("raw/") == sorted(names))

    @needs_ffmpeg
    def test_behind_haproxy_an_encoder_of_dash_fails_once_its_puts_are_refused(self):
        port, metrics = free_port(), free_port()
        self.use_front("--metrics", f"127.0.0.1:{metrics}")
        self.start_haproxy_for(self.front, port, metrics)
        camera = "-re -f lavfi -i testsrc=size=160x120:rate=10 -c:v libx264 -tune zerolatency -g 5"
        options, target, _ = ENCODERS["dash-kept"]
        url = self.prefix_url("", "PUT", f"--endpoint=http://127.0.0.1:{port}")
        command = f"ffmpeg -nostdin -v quiet {camera} {options} -method PUT {url}{target}"
        encoder = self.spawn(*command.split())
        self.wait_until("it has begun", lambda: len(self.names()) > 2)
        self.assertIsNone(encoder.poll())
        self.tool("keelhaul", "presign", "--revoke", url)
        self.assertNotEqual(encoder.wait(TIMEOUT_S), 0)

    @needs_ffmpeg
    def test_haproxy_waits_for_the_last_front_while_that_is_late(self):
        port, metrics = free_port(), free_port()
        self.use_front("--metrics", f"127.0.0.1:{metrics}")
        self.start_haproxy_for(self.front, port, metrics)
        url = self.prefix_url("", "PUT", f"--endpoint=http://127.0.0.1:{port}")
        self.assertEqual(fetch("PUT", url + "early", b"x")[0], 200)
        self.front.process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        late = self.start(url + "late", "PUT", "Content-Length: 0\r\n")
        time.sleep(0.5)
        self.front.process.send_signal(signal.SIGCONT)
        self.assertEqual(late.recv(12), b"HTTP/1.1 200")

    def start_haproxy_for(self, front, port, metrics):
        settings = {"LISTEN": f"127.0.0.1:{port}", "PATH": os.environ["PATH"] + ":/usr/sbin"}
        address = urllib.parse.urlsplit(front.endpoint).netloc
        for n in range(2):
            settings |= {f"FRONT_{n}": address, f"METRICS_PORT_{n}": str(metrics)}
        ready = f"http://127.0.0.1:{metrics}/readyz"
        self.wait_until("it is ready", lambda: fetch("GET", ready)[0] == 200)
        self.start_haproxy(port, settings)

    def start_haproxy(self, port, settings):
        self.spawn("haproxy", "-db", "-q", "-f", ROOT / "deploy/haproxy.cfg", env=settings)
        self.wait_until("HAProxy listens", lambda: listens(port))

    def assert_plays(self, playlist, frames):
        # ffmpeg does not wait for its answers.
        self.wait_until(playlist, lambda: b"ENDLIST" in fetch("GET", playlist)[1])
        lines = fetch("GET", playlist)[1].decode().split()
        urls = [urllib.parse.urljoin(playlist, it) for it in lines if not it.startswith("#")]
        self.wait_until(playlist, lambda: all(fetch("HEAD", it)[0] == 200 for it in urls))
        count = ["-count_frames", "-show_entries", "stream=nb_read_frames", "-of", "csv=p=0"]
        self.assertEqual(int(run("ffprobe", "-v", "error", *count, playlist).split()[0]), frames)


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
