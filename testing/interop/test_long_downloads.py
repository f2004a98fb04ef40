"""Downloads that outlast a pause or a restart."""

import json
import os
import socket
import subprocess
import time
import urllib.parse
from pathlib import Path

from .harness import MIB, TIMEOUT_S, RawCase, answer_on, fetch, noise, run


class LongDownloads(RawCase):
    def paused(self, url: str, connection: str = "close") -> socket.socket:
        """A reader with a small window, which has asked for `url` and has read nothing."""
        parts = urllib.parse.urlsplit(url)
        reader = self.enterContext(socket.socket())
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        reader.settimeout(TIMEOUT_S)
        reader.connect((parts.hostname, parts.port))
        head = f"Host: {parts.netloc}\r\nConnection: {connection}\r\n\r\n"
        reader.sendall(f"GET {parts.path}?{parts.query} HTTP/1.1\r\n{head}".encode())
        reader.recv(1, socket.MSG_PEEK)
        return reader

    def test_a_socket_is_kept_while_its_paused_reader_has_bytes_to_come(self):
        self.use_front()
        body = noise(12_000)
        self.put("a", body)
        self.s3.close()
        url = self.url("a")
        reader, leaver = self.paused(url), self.paused(url)
        # Longer than a connection whose last answer has been written is read from.
        time.sleep(13)
        ends = [f":{urllib.parse.urlsplit(url).port:04X}", f":{reader.getsockname()[1]:04X}"]
        rows = [it.split() for it in Path("/proc/net/tcp").read_text().splitlines()]
        (row,) = (it for it in rows if [it[1][-5:], it[2][-5:]] == ends)
        self.assertNotEqual(int(row[4].split(":")[0], 16), 0, "nothing is left to send")
        # The kernel gives up on a socket that no process has.
        self.assertNotEqual(row[9], "0")
        self.assertTrue(answer_on(reader).read() == body)

        leaver.close()
        self.front.running.remove(self.front)
        self.front.process.terminate()
        self.assertEqual(self.front.process.wait(TIMEOUT_S), 0)

    def restart_beside_a_download(self, shape: str, pause_s: int):
        folder = self.new_cluster(shape, "--catalog-shards=1")
        env = os.environ | {"KEELHAUL_CONFIG": str(folder / "client.toml")}
        status = json.loads(run("keelhaul", "cluster", "status", folder, "--json"))
        node = (status.get("fronts") or status["nodes"])[0]
        endpoint, body = status["s3"][node["name"]], noise(24 * MIB)
        (self.folder / "master").write_bytes(body)
        run("keelhaul", "mb", "kh://films", env=env)
        run("keelhaul", "cp", self.folder / "master", "kh://films/master", env=env)
        keys = folder / "nodes" / node["name"] / "keys.toml"
        presign = "keelhaul", "presign", "kh://films/master", "--keys", keys, "--endpoint", endpoint
        url = run(*presign, env=env).strip()
        readers = [self.paused(url) for _ in range(2)]
        command = ["keelhaul", "cluster", "restart", folder]
        restart = self.enterContext(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        self.addCleanup(restart.kill)
        self.assertTrue(any(node["name"] in it for it in restart.stderr))
        time.sleep(pause_s)
        self.assertTrue(answer_on(readers[0]).read() == body)
        return folder, node["pid"], restart, readers[1], url, body

    def test_a_front_is_succeeded_at_once_and_ends_its_downloads_however_long_they_pause(self):
        folder, old, restart, _, url, body = self.restart_beside_a_download("--s3", 80)
        self.assertEqual(restart.wait(TIMEOUT_S), 0)
        self.assertTrue(fetch("GET", url) == (200, body))
        self.assertTrue(runs(old))
        run("keelhaul", "cluster", "down", folder, "--force")
        self.assertFalse(runs(old))

    def test_a_restart_waits_for_the_downloads_of_a_gateways_own_front(self):
        _, _, restart, other, url, body = self.restart_beside_a_download("--gateway-s3", 35)
        other.close()
        self.assertEqual(restart.wait(TIMEOUT_S), 0)
        self.assertTrue(fetch("GET", url) == (200, body))


def runs(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
    except FileNotFoundError:
        return False
