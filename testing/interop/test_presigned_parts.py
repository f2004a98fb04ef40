"""Encoders that have only a URL write the parts of one object."""

from .harness import MIB, RawCase, fetch, noise


class PresignedParts(RawCase):
    def test_each_url_writes_its_own_part_of_any_size(self):
        film = f"kh://{self.bucket}/a b/film.ts"
        upload = [film, "--upload", self.tool("keelhaul", "upload", "begin", film).strip()]
        first, second = [
            self.tool("keelhaul", "presign", *upload, "--part", n).strip() for n in "12"
        ]
        self.assertEqual(fetch("PUT", second, iter([noise(MIB), b"end"]))[0], 200)
        self.assertEqual(fetch("PUT", first, b"start")[0], 200)
        another = first.replace("partNumber=1", "partNumber=2")
        self.assert_error(fetch("PUT", another, b"wrong"), 403, "SignatureDoesNotMatch")
        self.assertEqual(self.names(), [])

        self.tool("keelhaul", "upload", "finish", *upload, "--parts=2")
        self.assert_holds("a b/film.ts", b"start" + noise(MIB) + b"end")
        self.assert_error(fetch("PUT", first, b"late"), 404, "NoSuchUpload")
