"""Live uploads and follows over HTTP, and the examples that use them."""

import http.client
import re
import runpy
import socket
from contextlib import ExitStack

from .harness import ROOT, exchange, fetch, needs_ffmpeg, noise
from .test_prefix_urls import PrefixCase


def chunk(data):
    return b"%x\r\n%s\r\n" % (len(data), data)


class Following(PrefixCase):
    def setUp(self):
        super().setUp()
        self.writing = self.prefix_url("", "PUT", "--live")
        self.reading = self.prefix_url(
            "", "GET", "--follow", "--wait=2m", "--cache-control=*=public"
        )

    def begin_put(self, name, first):
        writer = self.start(self.writing + name, "PUT", "Transfer-Encoding: chunked\r\n")
        writer.sendall(chunk(first))
        return writer

    def ask(self, name, headers=""):
        connection = self.start(self.reading + name, "GET", headers)
        return self.enterContext(http.client.HTTPResponse(connection))

    def test_p2_a_follower_gets_each_chunk_as_it_comes_and_others_see_nothing(self):
        follower = self.ask("1.ts", "Range: bytes=0-\r\n")
        writer = self.begin_put("1.ts", b"first")
        follower.begin()
        self.assertEqual((follower.status, follower.read(5)), (200, b"first"))
        shown = [follower.headers[it] for it in ["Content-Type", "Cache-Control", "ETag"]]
        self.assertEqual(shown, ["video/mp2t", "public", None])
        pieces = [b"x", noise(40_000), b"last"]
        for piece in pieces:
            writer.sendall(chunk(piece))
            self.assertEqual(follower.read(len(piece)), piece)
        self.assertEqual((fetch("GET", self.url("1.ts"))[0], self.names()), (404, []))

        writer.sendall(chunk(b""))
        self.assertEqual(follower.read(), b"")
        whole = b"".join([b"first", *pieces])
        self.assert_holds("1.ts", whole)
        saved = exchange("GET", self.reading + "1.ts")
        self.assertEqual((saved.body, saved.headers["Content-Length"]), (whole, str(len(whole))))
        for headers, expected in [
            ({"If-None-Match": saved.headers["ETag"]}, (304, b"")),
            ({"Range": "bytes=1-3"}, (206, b"irs")),
            ({"Range": "bytes=-3"}, (206, b"ast")),
        ]:
            self.assertEqual(fetch("GET", self.reading + "1.ts", headers=headers), expected)
        beyond = {"Range": "bytes=99999-"}
        self.assertEqual(fetch("GET", self.reading + "1.ts", headers=beyond)[0], 416)

    def test_p2_c_an_answer_is_whole_only_if_its_upload_is_saved(self):
        for name, end in {"saved": chunk(b""), "cut": b""}.items():
            writer, followers = self.begin_put(name, b"0123456789"), []
            for header, status, content_range, body in [
                ("", 200, None, b"0123456789"),
                ("Range: bytes=7-\r\n", 206, "bytes 7-9007199254740991/*", b"789"),
                ("Range: bytes=2-4\r\n", 206, "bytes 2-4/*", b"234"),
            ]:
                followers.append(follower := self.ask(name, header))
                follower.begin()
                got = (follower.status, follower.headers["Content-Range"], follower.read(len(body)))
                self.assertEqual(got, (status, content_range, body))
            writer.sendall(end)
            writer.shutdown(socket.SHUT_WR)
            for follower in followers:
                if end:
                    self.assertEqual(follower.read(), b"")
                else:
                    # ffmpeg would take a plain close for the end.
                    self.assertRaises(ConnectionResetError, follower.read)
        self.assertEqual(self.names(), ["saved"])

    def test_o_166_the_follower_of_an_empty_put_gets_the_empty_object(self):
        writer = self.start(self.writing + "empty", "PUT", "Transfer-Encoding: chunked\r\n")
        follower = self.ask("empty")
        # Time for the two to meet, if the put has begun.
        self.begin_put("later", b"x")
        self.ask("later").begin()
        writer.sendall(chunk(b""))
        follower.begin()
        self.assertEqual((follower.status, follower.read()), (200, b""))
        self.assert_holds("empty", b"")

    def test_a_revoked_url_neither_feeds_followers_nor_follows(self):
        for name in ["writing", "reading"]:
            with self.subTest(name):
                self.writing = self.prefix_url("", "PUT", "--live")
                self.begin_put(name, b"first")
                connection = self.start(self.reading + name, "GET", "")
                follower = self.enterContext(http.client.HTTPResponse(connection))
                follower.begin()
                self.assertEqual(follower.read(5), b"first")
                self.tool("keelhaul", "presign", "--revoke", getattr(self, name))
                # Less than the front waits for a silent writer.
                connection.settimeout(15)
                self.assertRaises(ConnectionResetError, follower.read)

    @needs_ffmpeg
    def test_no_segment_of_the_dash_example_is_late_or_lacks_a_frame(self):
        """The camera waits for the viewer, so whatever is held back for later frames never comes."""
        dash = runpy.run_path(ROOT / "examples/live/dash.py")
        encoder = f"-probesize 32 {dash['ENCODER']} {self.writing}live.mpd"
        camera, _ = dash["ffmpeg"](self.enterContext(ExitStack()), encoder)
        waiting, frames = self.prefix_url("", "GET", "--wait=1m"), dash["SEGMENT_FRAMES"]

        def film(count):
            camera.write(bytes(dash["WIDTH"] * dash["HEIGHT"] * count))
            camera.flush()

        film(frames // 2)
        video = fetch("GET", waiting + "init-stream0.m4s")[1]
        for number in range(1, 5):
            follower = self.ask(name := f"chunk-stream0-{number:05}.m4s")
            follower.begin()
            # Ten frames of the 25 that the encoder has had.
            segment = follower.read(150_000)
            film(frames)
            segment += follower.read()
            self.assertEqual(fetch("GET", waiting + name), (200, segment))
            video += segment
        (self.folder / "seen.mp4").write_bytes(video)
        count = ["-count_frames", "-show_entries", "stream=nb_read_frames", "-of", "csv=p=0"]
        self.assertEqual(int(self.tool("ffprobe", "-v", "error", *count, "seen.mp4")), 4 * frames)

    def test_a_playlist_is_never_seen_in_part(self):
        self.put("a.mpd", b"old")
        self.begin_put("a.mpd", b"half")
        self.begin_put("later.ts", b"x")
        self.ask("later.ts").begin()
        follower = self.ask("a.mpd")
        follower.begin()
        self.assertEqual(follower.read(3), b"old")

    def test_a_client_that_could_not_tell_a_cut_from_an_end_is_refused(self):
        self.put("1.ts", b"x")
        shown = ["--silent", "--output", "body", "--write-out", "%{http_code}"]
        self.assertEqual(self.tool("curl", "--http1.0", *shown, self.reading + "1.ts"), "505")


@needs_ffmpeg
class Examples(PrefixCase):
    def test_a_player_that_follows_is_ahead_of_one_that_waits(self):
        said = self.tool(ROOT / "examples/live/dash.py", f"kh://{self.bucket}/news/")
        medians = dict(re.findall(r"(\w+): median (\d+)", said))
        self.assertLess(int(medians["following"]), int(medians["waiting"]) - 200, said)
        # A late player skips segments, so it would not miss one. Each has played over three.
        for number in range(1, 4):
            url = f"kh://{self.bucket}/news/chunk-stream0-{number:05}.m4s"
            self.assertEqual(self.tool("keelhaul", "cat", "--wait=1m", "--range=4-7", url), "styp")

    def test_a_master_is_transcoded_during_its_upload(self):
        self.tool(ROOT / "examples/live/transcode.sh", f"kh://{self.bucket}/")
        count = ["-count_frames", "-show_entries", "stream=nb_read_frames", "-of", "csv=p=0"]
        frames = self.tool("ffprobe", "-v", "error", *count, self.url("180p.ts"))
        self.assertEqual(frames.split()[0], "125")
