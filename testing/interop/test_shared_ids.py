"""The requests of AWS's SDK for C++, whose forked users all send the same invocation ids."""

import base64
import time
import urllib.parse
import zlib
from concurrent.futures import ThreadPoolExecutor

from .harness import MIB, TIMEOUT_S, RawCase, exchange, fetch, noise

PUT = "PUT", "/a", b"first", {}


class SharedIds(RawCase):
    def writes(self):
        self.put("source", b"first")
        tags = b"<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>"
        for write in [
            PUT,
            ("PUT", "/a", b"", {"x-amz-copy-source": f"{self.bucket}/source"}),
            ("PUT", "/a?tagging", tags, {}),
            ("DELETE", "/a", b"", {}),
            ("POST", "?delete", b"<Delete><Object><Key>a</Key></Object></Delete>", {}),
        ]:
            self.put("a", b"old")
            yield write

    def request(self, write, attempt, payload="UNSIGNED-PAYLOAD"):
        method, target, body, headers = write
        marks = {"amz-sdk-invocation-id": "inherited", "amz-sdk-request": f"attempt={attempt}"}
        marks["User-Agent"] = "aws-sdk-cpp/1.11.920"
        signed = self.sign(method, target, headers | marks, payload)
        return method, signed.url, body, dict(signed.headers)

    def with_ticket(self, request):
        """What libcurl sends once it has followed the redirect, if there is one."""
        method, url, body, headers = request
        answer = exchange(*request)
        if answer.status != 307:
            self.assertGreaterEqual(answer.status, 400)
            return request
        return method, urllib.parse.urljoin(url, answer.headers["Location"]), body, headers

    def succeeds(self, request):
        status, xml = fetch(*request)
        if status < 300 and b"<Error>" not in xml:
            return True
        self.assertIn(b"The outcome is unknown", xml)
        return False

    def call(self, write, attempt):
        return self.succeeds(self.with_ticket(self.request(write, attempt)))

    def is_untouched(self):
        is_tagged = b"<Tag>" in self.signed("GET", "/a?tagging")[1]
        return not is_tagged and self.signed("GET", "/a")[1] == b"newer"

    def test_p1_each_worker_is_applied_and_what_libcurl_sends_again_is_not(self):
        for write in self.writes():
            request = self.request(write, 1)
            for _ in range(3):
                self.put("a", b"newer")
                sent = self.with_ticket(request)
                self.assertTrue(self.is_untouched(), write)
                self.assertTrue(self.succeeds(sent))
                self.assertFalse(self.is_untouched(), write)
                self.put("a", b"newer")
                self.assertTrue(self.succeeds(sent))
                self.assertTrue(self.is_untouched(), write)

    def test_p1_workers_that_put_one_name_at_once_all_succeed(self):
        puts = [("PUT", "/a", b"job %d" % it, {}) for it in range(8)]
        with ThreadPoolExecutor(len(puts)) as threads:
            self.assertTrue(all(threads.map(lambda it: self.call(it, 1), puts)))

    def test_p3_a_a_retry_does_not_undo_a_newer_write(self):
        for write in self.writes():
            with self.subTest(write):
                self.assertTrue(self.call(write, 1))
                self.assertTrue(self.call(write, 2))
                self.put("a", b"newer")
                self.assertFalse(self.call(write, 3))
                self.assertTrue(self.is_untouched())

    def test_p3_a_nor_does_a_first_attempt_that_comes_after_its_retry(self):
        for write in self.writes():
            with self.subTest(write):
                late = self.with_ticket(self.request(write, 1))
                self.assertTrue(self.call(write, 2))
                self.put("a", b"newer")
                self.assertTrue(self.succeeds(late))
                self.assertTrue(self.is_untouched())

    def test_p3_a_a_retry_whose_id_has_had_several_tickets_is_refused_and_stops_no_other(self):
        for write in self.writes():
            with self.subTest(write):
                self.assertTrue(self.call(write, 1) and self.call(write, 1))
                # Its own first attempt may be a third, which is still on its way.
                self.assertFalse(self.call(write, 2))
                self.put("a", b"newer")
                self.assertFalse(self.call(write, 2))
                self.assertTrue(self.is_untouched())
                self.assertTrue(self.call(write, 1))
                self.assertFalse(self.is_untouched())

    def test_p1_the_retry_of_a_put_that_never_came_is_saved_once_after_another_workers(self):
        later = "PUT", "/a", b"later", {}
        self.assertTrue(self.call(PUT, 1) and self.call(later, 2))
        self.assert_holds("a", b"later")
        self.put("a", b"newer")
        self.assertFalse(self.call(later, 3) or self.call(PUT, 2))
        self.assertTrue(self.is_untouched())

    def test_p3_a_a_body_that_cannot_be_sent_again_is_not_redirected(self):
        def put(attempt):
            crc = base64.b64encode(zlib.crc32(b"first").to_bytes(4))
            body = b"5\r\nfirst\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % crc
            headers = {"x-amz-trailer": "x-amz-checksum-crc32", "Content-Encoding": "aws-chunked"}
            write = "PUT", "/a", body, headers | {"x-amz-decoded-content-length": "5"}
            return self.succeeds(self.request(write, attempt, "STREAMING-UNSIGNED-PAYLOAD-TRAILER"))

        self.assertTrue(put(2))
        self.assert_holds("a", b"first")
        self.put("a", b"newer")
        self.assertFalse(put(3) or put(1))
        self.assertTrue(self.is_untouched())

    def test_a_ticket_is_good_only_for_its_request(self):
        ticket = self.with_ticket(self.request(PUT, 1))[1].split("?")[1]
        method, url, body, headers = self.request(("DELETE", "/a", b"", {}), 1)
        for query in ticket, "x-keelhaul-ticket=", "x-keelhaul-ticket=%FF":
            self.assert_error(fetch(method, f"{url}?{query}", body, headers), 403, "AccessDenied")

    def test_p3_a_the_retry_of_a_conditional_write_is_neither_applied_nor_called_a_failure(self):
        write = "PUT", "/a", b"lock", {"If-None-Match": "*"}
        first = self.with_ticket(self.request(write, 1))
        self.assertTrue(self.succeeds(first) and self.succeeds(first))
        self.assertFalse(self.call(write, 2))
        self.assertEqual(fetch(*self.with_ticket(self.request(write, 1)))[0], 412)
        self.s3.delete_object(**self.at("a"))
        self.assertFalse(self.call(write, 2))
        self.assertEqual(self.names(), [])

    def assert_publishes_once(self):
        publish = "PUT", "?policy", self.open_policy().encode(), {}
        for _ in range(2):
            sent = self.with_ticket(self.request(publish, 1))
            self.assertTrue(self.succeeds(sent) and self.is_open())
            self.s3.delete_bucket_policy(Bucket=self.bucket)
            self.assertTrue(self.succeeds(sent))
            self.assertFalse(self.call(publish, 2) or self.is_open())

    def test_p3_a_a_retry_does_not_undo_a_newer_change_of_its_bucket(self):
        self.assert_publishes_once()
        delete = "DELETE", "", b"", {}
        sent = self.with_ticket(self.request(delete, 1))
        self.assertTrue(self.succeeds(sent))
        self.s3.create_bucket(Bucket=self.bucket)
        self.assertTrue(self.succeeds(sent))
        self.assertFalse(self.call(delete, 2))
        self.assertEqual(self.signed("HEAD", "")[0], 200)

    def test_p3_a_nor_does_one_by_a_token_that_may_only_manage_and_read(self):
        self.put("a", b"kept")
        self.front = self.front_with_grants("manage,read,list:*")
        self.assert_publishes_once()
        etag = self.s3.head_object(**self.at("a"))["ETag"]
        for condition in {}, {"If-Match": etag}:
            self.assert_error(self.signed("DELETE", "/a", b"", condition), 403, "AccessDenied")

    def test_p3_a_no_repeat_makes_a_deleted_bucket_again(self):
        create, name = ("PUT", "", b"", {}), self.bucket
        for case, (first, again) in enumerate([(1, 2), (2, 1), (1, None)]):
            self.bucket = f"{name}-{case}"
            sent = self.with_ticket(self.request(create, first))
            late = self.with_ticket(self.request(create, again)) if again else sent
            self.assertTrue(self.succeeds(sent))
            self.s3.delete_bucket(Bucket=self.bucket)
            self.succeeds(late)
            self.assertEqual(self.signed("HEAD", "")[0], 404)

    def test_p1_another_worker_makes_it_again_and_its_resend_does_not(self):
        self.bucket += "-forked"
        create = "PUT", "", b"", {}
        for _ in range(2):
            sent = self.with_ticket(self.request(create, 1))
            self.assertTrue(self.succeeds(sent))
            self.assertEqual(fetch(*self.with_ticket(self.request(create, 1)))[0], 409)
            self.s3.delete_bucket(Bucket=self.bucket)
            self.succeeds(sent)
            self.assertEqual(self.signed("HEAD", "")[0], 404)

    def test_p1_a_copy_is_not_given_the_result_of_another_that_read_an_older_source(self):
        self.put("source", noise(48 * MIB))
        with ThreadPoolExecutor(1) as threads:
            for turn in range(6):
                self.s3.copy_object(**self.at("tmp"), CopySource=self.at("source"))
                copy = "PUT", f"/out{turn}", b"", {"x-amz-copy-source": f"{self.bucket}/tmp"}
                begun = self.s3.create_multipart_upload(**self.at("tmp"))
                upload = self.at("tmp") | {"UploadId": begun["UploadId"]}
                etag = self.s3.upload_part(**upload, PartNumber=1, Body=noise(80 * MIB, 1))["ETag"]
                earlier = threads.submit(fetch, *self.with_ticket(self.request(copy, 1)))
                time.sleep(0.02 * turn)
                parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
                new = self.s3.complete_multipart_upload(**upload, MultipartUpload=parts)["ETag"]
                later = fetch(*self.with_ticket(self.request(copy, 1)))
                self.assertIn(new.strip('"').encode(), later[1])
                self.assertEqual(earlier.result()[0], 200)

    def test_o_141_a_quota_refuses_neither_the_retry_of_a_saved_write_nor_a_change_of_tags(self):
        tag = "DELETE", "/a?tagging", b"", {}
        self.assertTrue(self.call(PUT, 1))
        self.tool("keelhaul", "admin", "quota", "default", "--bucket", self.bucket, "--objects=1")
        refusals, deadline = 0, time.monotonic() + TIMEOUT_S
        # In a row, so that each gateway knows.
        while refusals < 20:
            self.assertLess(time.monotonic(), deadline)
            refusals = refusals + 1 if self.signed("PUT", "/b", b"")[0] == 403 else 0
            time.sleep(0.05)
        for write, attempt in (PUT, 2), (tag, 1), (tag, 2):
            self.assertTrue(self.call(write, attempt))

    def test_p2_e_what_libcurl_has_sent_before_is_not_applied_once_it_has_found_no_bucket(self):
        self.bucket += "-later"
        publish = "PUT", "?policy", self.open_policy().encode(), {}
        writes = [PUT, ("DELETE", "/a", b"", {}), publish]
        requests = [self.request(it, 1) for it in writes]
        for request in requests:
            self.assert_error(fetch(*request), 404, "NoSuchBucket")
        self.s3.create_bucket(Bucket=self.bucket)
        self.put("a", b"newer")
        for request in requests:
            fetch(*request)
        self.assertTrue(self.is_untouched() and not self.is_open())
        for write in writes:
            self.assertTrue(self.call(write, 1))
