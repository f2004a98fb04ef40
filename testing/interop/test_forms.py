"""Forms that no browser has written, and forms that stall."""

import time

from .harness import FORM_HEADERS, MIB, RawCase, answer_on, fetch, form_body, noise


class Forms(RawCase):
    def test_every_valid_spelling_is_saved(self):
        form = self.s3.generate_presigned_post(self.bucket, "a")
        for usual, other in [
            (b'"file"', b'"file"\r\nContent-Type: a/b\r\nContent-Transfer-Encoding: binary'),
            (b'"file"', b'"file"; filename=""'),
            (b'"file"', b"file; filename=a; filename*=utf-8''a"),
            (b' name="file"', b'filename="a;name=b";NAME="file"'),
            (b'"key"', b"key\r\nContent-Type: text/plain\r\nContent-Length: 1"),
            (b"--edge", b"A preamble.\r\n--edge"),
        ]:
            for file in b"", noise(100_000):
                with self.subTest(other, size=len(file)):
                    body = form_body(form, file).replace(usual, other, 1)
                    self.assertEqual(fetch("POST", form["url"], body, FORM_HEADERS), (204, b""))
                    self.assert_holds("a", file)

    def test_p5_a_stalled_form_is_cut_off_only_for_memory_that_another_needs(self):
        self.use_front("--memory=16MiB")
        form, stalled = self.s3.generate_presigned_post(self.bucket, "a"), []
        for size in 100_000, MIB, 20 * MIB:
            body = form_body(form, bytes(size))
            stalled.append(self.start_post(form, body))
            stalled[-1].sendall(body[:-100])
        small, resumed, large = stalled
        time.sleep(23)
        resumed.sendall(body[-100:])
        self.assertEqual(answer_on(resumed).status, 204)
        self.assertEqual(self.post(form, bytes(20 * MIB))[0], 204)
        self.assertIn(b"RequestTimeout", answer_on(large).read())
        small.sendall(body[-100:])
        self.assertEqual(answer_on(small).status, 204)
        self.assert_holds("a", bytes(100_000))

    def test_a_list_of_types_does_not_pass_for_its_first(self):
        for kind, status in [("video/mp4,text/html", 400), ('video/mp4; codecs="avc1, mp4a"', 204)]:
            rule = [["starts-with", "$Content-Type", "video/"]]
            form = self.s3.generate_presigned_post(self.bucket, "a", {"Content-Type": kind}, rule)
            self.assertEqual(self.post(form, b"x")[0], status)
