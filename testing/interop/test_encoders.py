"""What keeps an encoder's input and output whole."""

import socket

from .harness import RawCase, fetch


class Encoders(RawCase):
    def presign(self, name: str, *options) -> str:
        return self.tool("keelhaul", "presign", f"kh://{self.bucket}/{name}", *options).strip()

    def test_p2_an_empty_chunked_put_replaces_no_bytes(self):
        self.put("film", b"frames")
        prefix = self.presign("", "--prefix", "--method=PUT")
        live = self.presign("", "--prefix", "--method=PUT", "--live")
        for url in self.url("film", "PUT"), prefix + "film", live + "film":
            for headers in {}, {"If-Match": "*"}, {"Idempotency-Key": "job"}:
                self.assert_error(fetch("PUT", url, iter([]), headers), 411, "MissingContentLength")
        self.assertEqual(fetch("PUT", prefix + "film", iter([]), {"If-None-Match": "*"})[0], 412)
        self.assert_holds("film", b"frames")
        self.assertEqual(fetch("PUT", prefix + "film", b"")[0], 200)
        self.assert_holds("film", b"")

    def test_an_empty_chunked_put_makes_an_object_or_replaces_an_empty_one(self):
        self.front = self.front_with_grants("write:*")
        self.tool("keelhaul", "cp", "-", f"kh://{self.bucket}/native", input="")
        for name in "new", "new", "native":
            mark = {"x-amz-meta-turn": name, "Transfer-Encoding": "chunked"}
            put = self.start_signed("PUT", f"/{name}", mark)
            put.sendall(b"0\r\n\r\n")
            self.assertEqual(put.recv(12, socket.MSG_WAITALL), b"HTTP/1.1 200")
            self.assertEqual(self.s3.head_object(**self.at(name))["Metadata"], {"turn": name})
