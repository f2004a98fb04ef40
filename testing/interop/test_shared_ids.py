"""The requests of AWS's SDK for C++, whose forked users all send the same invocation ids."""

import datetime
import http.client
import time
import urllib.parse
from contextlib import closing
from unittest import mock

from .harness import RawCase, fetch


class SharedIds(RawCase):
    def setUp(self):
        super().setUp()
        self.began = datetime.datetime.now(datetime.UTC)

    def writes(self):
        self.put("source", b"first")
        tags = b"<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"
        for write in [
            ("PUT", "/a", b"first", {}),
            ("PUT", "/a", b"", {"x-amz-copy-source": f"{self.bucket}/source"}),
            ("PUT", "/a?tagging", tags, {}),
            ("DELETE", "/a", b"", {}),
            ("POST", "?delete", b"<Delete><Object><Key>a</Key></Object></Delete>", {}),
        ]:
            self.put("a", b"old")
            yield write

    def request(self, write, attempt, minute=None):
        if minute is not None:
            date = self.began + datetime.timedelta(minutes=minute)
            with mock.patch("botocore.auth.get_current_datetime", return_value=date):
                return self.request(write, attempt)
        method, target, body, headers = write
        marks = {"amz-sdk-invocation-id": "inherited", "amz-sdk-request": f"attempt={attempt}"}
        signed = self.sign(method, target, headers | marks | {"User-Agent": "aws-sdk-cpp/1.11.920"})
        return method, signed.url, body, dict(signed.headers)

    def succeeds(self, request):
        status, xml = fetch(*request)
        if status < 300 and b"<Error>" not in xml:
            return True
        self.assertIn(b"The outcome is unknown", xml)
        return False

    def used_connection(self):
        address = urllib.parse.urlsplit(self.front.endpoint).netloc
        connection = self.enterContext(closing(http.client.HTTPConnection(address)))
        self.send_on(connection, ("GET", "/", b"", {}))
        return connection

    def send_on(self, connection, request):
        method, url, body, headers = request
        connection.request(method, url.removeprefix(self.front.endpoint), body, headers)
        connection.getresponse().read()

    def is_untouched(self):
        is_tagged = b"<Tag>" in self.signed("GET", "/a?tagging")[1]
        return not is_tagged and self.signed("GET", "/a")[1] == b"newer"

    def assert_takes_effect_once(self, again):
        self.assertTrue(self.succeeds(again))
        self.put("a", b"newer")
        self.assertFalse(self.succeeds(again))
        self.assertTrue(self.is_untouched())

    def test_p3_a_a_retry_does_not_undo_a_newer_write(self):
        for write in self.writes():
            with self.subTest(write):
                self.assertTrue(self.succeeds(self.request(write, 1)))
                self.assert_takes_effect_once(self.request(write, 2))

    def test_p3_a_nor_does_a_first_attempt_that_comes_after_its_retry(self):
        for write in self.writes():
            with self.subTest(write):
                self.assertTrue(self.succeeds(self.request(write, 2)))
                self.assert_takes_effect_once(self.request(write, 1))

    def test_p3_a_nor_does_what_libcurl_sends_again_when_a_used_connection_dies(self):
        for write in self.writes():
            with self.subTest(write):
                request = self.request(write, 1)
                self.send_on(self.used_connection(), request)
                self.assert_takes_effect_once(request)

    def test_p3_a_the_retry_of_a_conditional_write_is_neither_applied_nor_called_a_failure(self):
        write = "PUT", "/a", b"lock", {"If-None-Match": "*"}
        self.assertTrue(self.succeeds(self.request(write, 1)))
        self.assertEqual(fetch(*self.request(write, 1))[0], 412)
        self.assertFalse(self.succeeds(self.request(write, 2)))
        self.s3.delete_object(**self.at("a"))
        self.assertFalse(self.succeeds(self.request(write, 2)))
        self.assertEqual(self.names(), [])

    def test_p3_a_a_retry_does_not_undo_a_newer_change_of_its_bucket(self):
        publish, delete = (
            ("PUT", "?acl", b"", {"x-amz-acl": "public-read"}),
            ("DELETE", "", b"", {}),
        )
        for _ in range(2):
            self.assertTrue(self.succeeds(self.request(publish, 1)))
            self.assertIn(b"AllUsers", self.signed("GET", "?acl")[1])
            self.s3.put_bucket_acl(Bucket=self.bucket, ACL="private")
        self.assertTrue(self.succeeds(self.request(delete, 1)))
        self.s3.create_bucket(Bucket=self.bucket)
        for write in publish, delete:
            self.assertFalse(self.succeeds(self.request(write, 2)))
        self.assertEqual(len(self.s3.get_bucket_acl(Bucket=self.bucket)["Grants"]), 1)

    def test_p1_the_same_call_by_another_worker_is_applied(self):
        inherited = self.used_connection()
        for connection in inherited, self.used_connection():
            for write in self.writes():
                for _ in range(2):
                    self.put("a", b"newer")
                    self.send_on(connection, self.request(write, 1))
                    self.assertFalse(self.is_untouched(), write)
            # The next signatures have another date.
            time.sleep(1)

    def assert_is_applied(self, connection, request):
        self.put("a", b"newer")
        self.send_on(connection, request)
        self.assertFalse(self.is_untouched(), request)

    def test_p1_so_is_that_of_each_worker_that_has_its_own_connection_in_one_second(self):
        for write in self.writes():
            request = self.request(write, 1)
            for _ in range(3):
                self.assert_is_applied(self.used_connection(), request)
            self.assert_takes_effect_once(request)

    def test_p1_a_retry_that_has_failed_stops_no_other_worker(self):
        for write in self.writes():
            self.assert_is_applied(self.used_connection(), self.request(write, 1))
            self.put("a", b"newer")
            self.assertFalse(self.succeeds(self.request(write, 2)))
            self.assert_is_applied(self.used_connection(), self.request(write, 1))

    def test_p1_a_retry_stops_only_first_attempts_that_could_be_its_own(self):
        for write in self.writes():
            self.assertTrue(self.succeeds(self.request(write, 1, minute=-9)))
            self.assertTrue(self.succeeds(self.request(write, 2, minute=5)))
            self.put("a", b"newer")
            # The last has a clock that went back before its retry.
            for minute in -8, 5, 6:
                self.assertFalse(self.succeeds(self.request(write, 1, minute)))
                self.assertTrue(self.is_untouched())
            self.assert_is_applied(self.used_connection(), self.request(write, 1, minute=7))
