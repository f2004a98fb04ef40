"""boto3 with its own retries, behind a link that loses the answer to a write."""

import socket
import socketserver
import threading
import urllib.parse
from contextlib import suppress

from .harness import RawCase


def attempt(number: int, call: str) -> dict:
    return {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={number}; max=3"}


class Link(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.create_connection(self.server.front) as front, suppress(OSError):
            threading.Thread(target=self.forward, args=[front], daemon=True).start()
            while piece := front.recv(65536):
                if self.server.meanwhile and b"HTTP/1.1 20" in piece:
                    self.server.meanwhile.pop()()
                    break
                self.request.sendall(piece)

    def forward(self, front):
        with suppress(OSError):
            while piece := self.request.recv(65536):
                front.sendall(piece)


class SdkRetries(RawCase):
    def setUp(self):
        super().setUp()
        self.link = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Link)
        url = urllib.parse.urlsplit(self.front.endpoint)
        self.link.front, self.link.meanwhile = (url.hostname, url.port), []
        self.link.daemon_threads = True
        threading.Thread(target=self.link.serve_forever).start()
        self.addCleanup(self.link.server_close)
        self.addCleanup(self.link.shutdown)
        endpoint = f"http://127.0.0.1:{self.link.server_address[1]}"
        self.sdk = self.front.client(endpoint=endpoint, retries={})
        self.addCleanup(self.sdk.close)

    def retried(self, call, name, meanwhile=None, **options):
        self.link.meanwhile.append(meanwhile or (lambda: self.put(name, b"newer")))
        answer = call(Bucket=self.bucket, **options)
        self.assertEqual(answer["ResponseMetadata"]["RetryAttempts"], 1)
        return answer

    def test_p3_a_a_retry_does_not_undo_a_newer_write(self):
        self.put("source", b"first")
        for call, options in [
            (self.sdk.put_object, {"Key": "a", "Body": b"first", "IfNoneMatch": "*"}),
            (self.sdk.put_object, {"Key": "a", "Body": b"first"}),
            (self.sdk.copy_object, {"Key": "a", "CopySource": self.at("source")}),
            (self.sdk.delete_object, {"Key": "a"}),
            (self.sdk.delete_objects, {"Delete": {"Objects": [{"Key": "a"}]}}),
            (
                self.sdk.put_object_tagging,
                {"Key": "a", "Tagging": {"TagSet": [{"Key": "k", "Value": "v"}]}},
            ),
        ]:
            with self.subTest(call.__name__):
                self.assertNotIn("Errors", self.retried(call, "a", **options))
                self.assert_holds("a", b"newer")
                self.assertEqual(self.s3.get_object_tagging(**self.at("a"))["TagSet"], [])

    def test_p3_a_a_retried_copy_of_a_part_gets_its_etag_whatever_has_become_of_its_source(self):
        upload = {
            "Key": "b",
            "UploadId": self.s3.create_multipart_upload(**self.at("b"))["UploadId"],
        }
        options = upload | {"PartNumber": 1, "CopySource": self.at("a")}
        for meanwhile in None, lambda: self.s3.delete_object(**self.at("a")):
            for is_pinned in False, True:
                etag = self.put("a", b"first")["ETag"]
                pin = {"CopySourceIfMatch": etag} if is_pinned else {}
                answer = self.retried(self.sdk.upload_part_copy, "a", meanwhile, **options, **pin)
                self.assertEqual(answer["CopyPartResult"]["ETag"], etag)

    def test_p3_a_the_crt_clients_retry_of_a_saved_copy_outlives_its_source(self):
        copy = {"User-Agent": "CRTS3NativeClient/0.1.x", "x-amz-copy-source": f"{self.bucket}/a"}
        self.put("a", b"first")
        first = self.signed("PUT", "/b", b"", copy | attempt(1, "call"))
        self.assertEqual(first[0], 200)
        self.s3.delete_object(**self.at("a"))
        self.assertEqual(self.signed("PUT", "/b", b"", copy | attempt(1, "call")), first)
        self.assert_error(self.signed("PUT", "/b", b"", copy | attempt(1, "new")), 404, "NoSuchKey")

    def test_p2_e_the_crt_clients_retry_of_a_saved_write_is_not_refused_for_want_of_rights(self):
        upload = self.s3.create_multipart_upload(**self.at("b"))["UploadId"]
        etag = self.s3.upload_part(**self.at("b"), UploadId=upload, PartNumber=1, Body=b"x")["ETag"]
        part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
        parts = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
        writes = [
            ("PUT", "/a", b"x"),
            ("DELETE", "/a", b""),
            ("POST", f"/b?uploadId={upload}", parts),
        ]

        def statuses(call):
            marks = attempt(1, call) | {"User-Agent": "CRTS3NativeClient/0.1.x"}
            return [self.signed(*it, marks)[0] for it in writes]

        self.front = self.front_with_grants("all:*")
        self.assertEqual(statuses("call"), [200, 204, 200])
        self.front = self.front_with_grants("read:other")
        self.assertEqual(statuses("call"), [500, 500, 500])
        self.assertEqual(statuses("new")[:2], [403, 403])
        self.bucket += "-missing"
        self.assertEqual(statuses("call"), [403, 403, 403])

    def test_p3_a_a_retried_delete_of_null_removes_one_version(self):
        for body, status in (b"original", "Enabled"), (b"edit", "Suspended"), (b"draft", "Enabled"):
            self.put("a", body)
            self.s3.put_bucket_versioning(
                Bucket=self.bucket, VersioningConfiguration={"Status": status}
            )
        self.retried(self.sdk.delete_object, "a", lambda: None, Key="a", VersionId="null")
        versions = self.s3.list_object_versions(Bucket=self.bucket)["Versions"]
        self.assertEqual([it["Size"] for it in versions], [len("edit"), len("original")])

    def set_versioning(self, *statuses: str):
        for status in statuses:
            self.s3.put_bucket_versioning(
                Bucket=self.bucket, VersioningConfiguration={"Status": status}
            )

    def test_p3_a_a_retried_delete_of_null_says_whether_that_was_a_marker(self):
        def delete_null():
            answer = self.retried(self.sdk.delete_object, "a", meanwhile, Key="a", VersionId="null")
            return answer.get("DeleteMarker")

        self.set_versioning("Enabled", "Suspended")
        for meanwhile in None, lambda: None:
            self.s3.delete_object(**self.at("a"))
            self.assertTrue(delete_null())
            self.put("a")
            self.assertIsNone(delete_null())

    def test_p1_a_late_first_attempt_deletes_nothing_once_its_retry_has_been_answered(self):
        self.set_versioning("Enabled", "Suspended")
        by_size = {"x-amz-if-match-size": "5"}
        self.put("longer", b"of another size")
        many = b"<Delete><Object><Key>many</Key><VersionId>null</VersionId></Object></Delete>"
        for name, request, headers, status in [
            ("null", ("DELETE", "/null?versionId=null", b""), {}, 204),
            ("size", ("DELETE", "/size", b""), by_size, 204),
            ("longer", ("DELETE", "/longer", b""), by_size, 412),
            ("many", ("POST", "?delete", many), {}, 200),
        ]:
            with self.subTest(name):
                for number in 2, 3:
                    self.assertEqual(
                        self.signed(*request, headers | attempt(number, name))[0], status
                    )
                self.put(name, b"newer")
                self.signed(*request, headers | attempt(1, name))
                self.assert_holds(name, b"newer")

    def test_the_retry_of_a_saved_write_that_names_null_is_not_refused(self):
        self.set_versioning("Enabled", "Suspended")
        copy = "PUT", "/b", {"x-amz-copy-source": f"{self.bucket}/a?versionId=null"}
        for method, target, headers in copy, ("DELETE", "/a?tagging&versionId=null", {}):
            for change in ("PUT", "/a"), ("DELETE", "/a?versionId=null"):
                with self.subTest(method, change=change):
                    self.put("a", b"source")
                    first, second = (headers | attempt(it, change[0]) for it in (1, 2))
                    answer = self.signed(method, target, b"", first)
                    self.assertLess(answer[0], 300)
                    self.assertEqual(self.signed(method, target, b"", second), answer)
                    self.assertLess(self.signed(*change)[0], 300)
                    self.assertEqual(self.signed(method, target, b"", second), answer)

    def test_p3_a_a_retry_does_not_undo_a_newer_change_of_settings(self):
        at = {"Bucket": self.bucket}
        self.retried(
            self.sdk.put_bucket_policy,
            "",
            lambda: self.s3.delete_bucket_policy(**at),
            Policy=self.open_policy(),
        )
        self.assertFalse(self.is_open())
        self.retried(
            self.sdk.put_bucket_versioning,
            "",
            lambda: self.set_versioning("Enabled"),
            VersioningConfiguration={"Status": "Suspended"},
        )
        self.assertEqual(self.s3.get_bucket_versioning(**at)["Status"], "Enabled")
        rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}
        self.retried(
            self.sdk.put_bucket_lifecycle_configuration,
            "",
            lambda: self.s3.delete_bucket_lifecycle(**at),
            LifecycleConfiguration={"Rules": [rule]},
        )
        self.assert_error(self.signed("GET", "?lifecycle"), 404, "NoSuchLifecycleConfiguration")

    def test_p2_e_a_missing_bucket_is_the_result_of_every_attempt(self):
        self.bucket += "-later"
        many = b"<Delete><Object><Key>a</Key></Object></Delete>"
        requests = [
            ("PUT", "/a", b"x", {}),
            ("PUT", "/a", b"x", {"x-amz-acl": "public-read"}),
            ("PUT", "/copy", b"", {"x-amz-copy-source": f"{self.bucket}/a"}),
            ("DELETE", "/a", b"", {}),
            ("DELETE", "/a?tagging", b"", {}),
            ("POST", "?delete", many, {}),
            ("POST", "/a?uploads", b"", {}),
        ]

        def assert_refused(number):
            for call, (*request, headers) in enumerate(requests):
                for marks in attempt(number, str(call)), {"Idempotency-Key": str(call)}:
                    with self.subTest(request, marks=marks):
                        answer = self.signed(*request, headers | marks)
                        self.assert_error(answer, 404, "NoSuchBucket")

        assert_refused(2)
        encrypted = attempt(2, "e") | {"x-amz-server-side-encryption": "AES256"}
        self.assert_error(self.signed("PUT", "/a", b"x", encrypted), 404, "NoSuchBucket")
        self.s3.create_bucket(Bucket=self.bucket)
        self.open_bucket()
        self.put("a", b"newer")
        assert_refused(1)
        self.assertEqual(self.names(), ["a"])
        self.assert_holds("a", b"newer")

    def test_p2_e_so_it_is_of_a_change_of_settings_and_of_a_write_that_names_null(self):
        other, self.bucket = self.bucket, self.bucket + "-later"
        versioning = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        null = {"x-amz-copy-source": f"{self.bucket}/a?versionId=null"}
        requests = [
            (self.bucket, "DELETE", "?cors", b"", {}),
            (self.bucket, "DELETE", "?lifecycle", b"", {}),
            (self.bucket, "PUT", "?policy", self.open_policy().encode(), {}),
            (self.bucket, "PUT", "?versioning", versioning, {}),
            (self.bucket, "DELETE", "/a?tagging&versionId=null", b"", {}),
            (self.bucket, "DELETE", "/a?versionId=null", b"", {}),
            (other, "PUT", "/copy", b"", null),
            (self.bucket, "PUT", "/copy", b"", null),
        ]

        def answers(number):
            for call, (self.bucket, *request, headers) in enumerate(requests):
                yield self.signed(*request, headers | attempt(number, str(call)))

        for number in 2, 3:
            for answer in answers(number):
                self.assert_error(answer, 404, "NoSuchBucket")
        self.s3.create_bucket(Bucket=self.bucket)
        self.s3.put_object(**self.at("a"), Body=b"newer", Tagging="k=v")
        for answer in answers(1):
            self.assertGreaterEqual(answer[0], 400)
        self.assertEqual(self.names(), ["a"])
        self.assertNotIn("Contents", self.s3.list_objects_v2(Bucket=other))
        self.assertIn(b"<Tag>", self.signed("GET", "/a?tagging")[1])
        self.assertFalse(self.is_open())
        self.assertNotIn(b"Enabled", self.signed("GET", "?versioning")[1])

    def test_p2_e_a_retry_is_not_called_a_failure_if_it_has_changed_a_bucket_that_is_gone(self):
        self.assertEqual(self.signed("DELETE", "?cors", b"", attempt(1, "call"))[0], 204)
        self.s3.delete_bucket(Bucket=self.bucket)
        self.assertEqual(self.signed("DELETE", "?cors", b"", attempt(2, "call"))[0], 500)

    def test_only_a_retry_is_told_that_a_refusal_leaves_its_outcome_unknown(self):
        self.front = self.front_with_grants("read:*")
        for number, status in [(1, 403), (2, 500)]:
            self.assertEqual(self.signed("PUT", "/a", b"x", attempt(number, "call"))[0], status)
            older = {"amz-sdk-invocation-id": "call", "amz-sdk-retry": f"{number - 1}/0/500"}
            self.assertEqual(self.signed("PUT", "/a", b"x", older)[0], status)

    def test_the_parts_of_one_call_may_share_its_id(self):
        upload = self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
        for number in (1, 2):
            target, marks = (
                f"/a?uploadId={upload}&partNumber={number}",
                {"amz-sdk-invocation-id": "call"},
            )
            self.assertEqual(self.signed("PUT", target, bytes(number), marks)[0], 200)

    def test_p3_a_the_retry_that_makes_a_locked_bucket_gets_its_first_answer(self):
        self.bucket += "-locked"
        at = {"Bucket": self.bucket}
        self.retried(self.sdk.create_bucket, "", lambda: None, ObjectLockEnabledForBucket=True)
        self.assertIn("VersionId", self.put("a"))
        self.assertIn("ObjectLockConfiguration", self.s3.get_object_lock_configuration(**at))

    def test_every_attempt_to_remove_a_locked_version_is_refused(self):
        self.tool("keelhaul", "bucket", "set", f"kh://{self.bucket}", "--keep-old=1d", "--lock")
        target = "/a?versionId=" + self.put("a")["VersionId"]
        for marks in attempt(1, "call"), attempt(2, "call"), {"Idempotency-Key": "job"}:
            self.assert_error(self.signed("DELETE", target, b"", marks), 403, "AccessDenied")
