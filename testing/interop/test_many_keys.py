"""More access keys than a front has connections for."""

from .harness import MIB, RawCase, answer_on, fetch, key_entry, noise

KEYS = 60


class ManyKeys(RawCase):
    def setUp(self):
        super().setUp()
        self.body = noise(16 * MIB)
        self.put("large", self.body)
        self.put("small", b"frames")
        entries = (key_entry(f"key-{it}", "--grant", "read:*") for it in range(KEYS))
        (self.folder / "keys.toml").write_text("".join(entries))
        self.use_front("--keys", self.folder / "keys.toml", "--memory=8MiB")

    def signed_by(self, number: int, name: str):
        self.front.keys = f"key-{number}", "secret"
        request = self.sign("GET", f"/{name}")
        return "GET", request.url, None, dict(request.headers)

    def test_p5_j_keys_that_take_turns_are_all_served(self):
        for number in [*range(KEYS)] * 2:
            self.assertEqual(fetch(*self.signed_by(number, "small")), (200, b"frames"))
        self.assertTrue(fetch(*self.signed_by(0, "large")) == (200, self.body))

    def test_p5_j_keys_beyond_the_bound_are_refused_and_stop_no_download(self):
        answers = []
        for number in range(KEYS):
            self.front.keys = f"key-{number}", "secret"
            answers.append(answer_on(self.start_signed("GET", "/large")))
        served = [it for it in answers if it.status == 200]
        self.assertIn(len(served), range(16, 26))
        for answer in answers:
            if answer.status != 200:
                self.assert_error((answer.status, answer.read()), 503, "SlowDown")
        for answer in served[0], served[-1]:
            self.assertTrue(answer.read() == self.body)
