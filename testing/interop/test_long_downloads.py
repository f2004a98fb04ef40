"""Downloads that outlast a pause or a restart."""

import socket
import time
import urllib.parse
from pathlib import Path

from .harness import TIMEOUT_S, RawCase, answer_on, noise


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
