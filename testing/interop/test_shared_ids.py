"""The requests of AWS's SDK for C++, whose forked users all send the same invocation ids."""

import datetime
import http.client
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from unittest import mock

from .harness import MIB, TIMEOUT_S, RawCase, fetch, noise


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

    def test_p3_a_nor_does_one_by_a_token_that_may_only_manage_and_read(self):
        self.put("a", b"kept")
        self.front = self.front_with_grants("manage,read,list:*")
        publish = "PUT", "?acl", b"", {"x-amz-acl": "public-read"}
        for _ in range(2):
            self.assertTrue(self.succeeds(self.request(publish, 1)))
            self.assertIn(b"AllUsers", self.signed("GET", "?acl")[1])
            self.s3.put_bucket_acl(Bucket=self.bucket, ACL="private")
        self.assertFalse(self.succeeds(self.request(publish, 2)))
        self.assertNotIn(b"AllUsers", self.signed("GET", "?acl")[1])
        etag = self.s3.head_object(**self.at("a"))["ETag"]
        for condition in {}, {"If-Match": etag}:
            self.assert_error(self.signed("DELETE", "/a", b"", condition), 403, "AccessDenied")

    def test_p3_a_no_repeat_makes_a_deleted_bucket_again(self):
        create, name = ("PUT", "", b"", {}), self.bucket
        for case, (first, again) in enumerate([(1, 2), (2, 1), (1, None)]):
            self.bucket = f"{name}-{case}"
            request = self.request(create, first)
            self.send_on(self.used_connection(), request)
            self.s3.delete_bucket(Bucket=self.bucket)
            late = self.request(create, again, minute=0) if again else request
            self.assertFalse(self.succeeds(late))
            self.assertEqual(self.signed("HEAD", "")[0], 404)

    def test_p1_another_worker_makes_it_again_and_its_resend_does_not(self):
        self.bucket += "-forked"
        create = "PUT", "", b"", {}
        for minute in range(2):
            request = self.request(create, 1, minute)
            self.send_on(self.used_connection(), request)
            self.assertEqual(fetch(*self.request(create, 1, minute + 2))[0], 409)
            self.s3.delete_bucket(Bucket=self.bucket)
            self.assertFalse(self.succeeds(request))
            self.assertEqual(self.signed("HEAD", "")[0], 404)

    def test_p1_a_copy_is_not_given_the_result_of_another_that_read_an_older_source(self):
        self.put("source", noise(48 * MIB))
        old = self.at("source")
        with ThreadPoolExecutor(1) as threads:
            for turn in range(6):
                self.s3.copy_object(**self.at("tmp"), CopySource=old)
                copy = "PUT", f"/out{turn}", b"", {"x-amz-copy-source": f"{self.bucket}/tmp"}
                upload = self.at("tmp") | {"UploadId": self.begin_upload("tmp")}
                etag = self.s3.upload_part(**upload, PartNumber=1, Body=noise(80 * MIB, 1))["ETag"]
                earlier = threads.submit(fetch, *self.request(copy, 1))
                time.sleep(0.02 * turn)
                parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
                new = self.s3.complete_multipart_upload(**upload, MultipartUpload=parts)["ETag"]
                self.assertIn(new.strip('"').encode(), fetch(*self.request(copy, 1))[1])
                self.assertEqual(earlier.result()[0], 200)

    def begin_upload(self, name):
        return self.s3.create_multipart_upload(**self.at(name))["UploadId"]

    def test_o_141_a_quota_refuses_neither_the_retry_of_a_saved_write_nor_a_change_of_tags(self):
        put, tag = ("PUT", "/a", b"first", {}), ("DELETE", "/a?tagging", b"", {})
        self.assertTrue(self.succeeds(self.request(put, 1)))
        self.tool("keelhaul", "admin", "quota", "default", "--bucket", self.bucket, "--objects=1")
        refusals, deadline = 0, time.monotonic() + TIMEOUT_S
        # In a row, so that each gateway knows.
        while refusals < 20:
            self.assertLess(time.monotonic(), deadline)
            refusals = refusals + 1 if self.signed("PUT", "/b", b"")[0] == 403 else 0
            time.sleep(0.05)
        for write, attempt in (put, 2), (tag, 1), (tag, 2):
            self.assertTrue(self.succeeds(self.request(write, attempt)))

    def test_p2_e_what_libcurl_has_sent_before_is_not_applied_once_it_has_found_no_bucket(self):
        self.bucket += "-later"
        writes = [("PUT", "/a", b"first", {}), ("DELETE", "/a", b"", {})]
        writes.append(("PUT", "?acl", b"", {"x-amz-acl": "public-read"}))
        requests = [self.request(it, 1, minute=0) for it in writes]
        for request in requests:
            self.assert_error(fetch(*request), 404, "NoSuchBucket")
        self.s3.create_bucket(Bucket=self.bucket)
        self.put("a", b"newer")
        for request in requests:
            self.send_on(self.used_connection(), request)
        self.assertTrue(self.is_untouched())
        self.assertNotIn(b"AllUsers", self.signed("GET", "?acl")[1])
        for write in writes:
            self.assertTrue(self.succeeds(self.request(write, 1, minute=1)))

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
