"""Requests that could pass for plainer ones, and destroy or give away what nobody meant them to."""

import base64
import hashlib
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from unittest import mock
from xml.etree import ElementTree

from botocore.awsrequest import AWSRequest

from .harness import RawCase, fetch


def b64(digest) -> str:
    return base64.b64encode(digest.digest()).decode()


def shifted(**by):
    """Moves the clock that boto3 signs by."""
    then = datetime.now(UTC).replace(tzinfo=None) + timedelta(**by)
    return mock.patch("botocore.auth.get_current_datetime", return_value=then)


class Refusals(RawCase):
    def setUp(self):
        super().setUp()
        self.put("a", b"old")
        self.put("secret", b"secret")
        self.copy = {"x-amz-copy-source": f"{self.bucket}/secret"}

    def assert_refused(self, answer):
        self.assertIn(answer[0], (400, 403, 501), answer[1])
        self.assert_holds("a", b"old")

    def test_a_write_with_a_parameter_that_it_does_not_take_does_nothing(self):
        queries = ["partNumber=1", "uploadid=7", "append=true", "renameObject=1", "abac="]
        for query in queries:
            for method, headers in [("PUT", {}), ("PUT", self.copy), ("DELETE", {})]:
                with self.subTest(method=method, query=query, headers=headers):
                    self.put("a", b"old")
                    self.assert_refused(self.signed(method, f"/a?{query}", headers=headers))
        self.assert_refused(self.signed("PUT", "/a?versionId=7", b"new"))
        self.assert_refused(self.signed("DELETE", "/a?x-amz-if-match-size=7"))
        self.assertEqual(self.signed("PUT", "/a?x-id=PutObject&x-trace=1", b"new")[0], 200)

    def test_an_empty_or_misspelt_version_id_is_not_the_current_version(self):
        for query in ["versionId=", "versionId", "VersionId=1", "versionid=", "version-id=1"]:
            for method, more in [("DELETE", ""), ("GET", ""), ("DELETE", "&tagging")]:
                with self.subTest(method=method, query=query + more):
                    self.put("a", b"old")
                    self.assert_refused(self.signed(method, f"/a?{query}{more}"))
        doom = {"Objects": [{"Key": "a", "VersionId": ""}]}
        self.assertIn("Errors", self.s3.delete_objects(Bucket=self.bucket, Delete=doom))
        self.assert_holds("a", b"old")

    def test_a_write_with_a_header_that_it_would_not_heed_does_nothing(self):
        long_ago = {"If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT"}
        framed = {"x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER"}
        for method, body, headers in [
            ("PUT", b"tail", {"Content-Range": "bytes 3-6/7"}),
            ("PUT", b"new", long_ago),
            ("PUT", b"", self.copy | long_ago),
            ("PUT", b"", self.copy | {"x-amz-copy-source-range": "bytes=0-1"}),
            ("PUT", b"new", {"If-Match": ""}),
            ("DELETE", b"", {"If-Match": ""}),
            ("DELETE", b"", long_ago),
            ("DELETE", b"", {"If-None-Match": "*"}),
        ]:
            with self.subTest(method=method, headers=headers):
                self.put("a", b"old")
                self.assert_refused(self.signed(method, "/a", body, headers))
        self.put("a", b"old")
        request = AWSRequest("PUT", f"{self.front.endpoint}/{self.bucket}/a", framed)
        self.sign_as_version_2(request)
        self.assert_refused(
            fetch("PUT", request.url, b"1\r\nx\r\n0\r\n\r\n", dict(request.headers))
        )
        zipped = {"Transfer-Encoding": "gzip, chunked"}
        self.assert_refused(fetch("PUT", self.url("a", "PUT"), b"1\r\nx\r\n0\r\n\r\n", zipped))

    def test_a_condition_is_refused_wherever_it_would_be_ignored_or_misread(self):
        upload = self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
        other, own = {"If-Match": '"other"'}, self.s3.head_object(**self.at("a"))["ETag"]
        doom = b"<Delete><Object><Key>a</Key></Object></Delete>"
        for method, target, body, headers in [
            ("POST", "?delete", doom, other),
            ("PUT", "/a?tagging", b"<Tagging><TagSet/></Tagging>", other),
            ("PUT", f"/a?partNumber=1&uploadId={upload}", b"new", other),
            ("PUT", "/a", b"new", {"If-Match": f"W/{own}"}),
            ("PUT", "/a", b"new", {"x-amz-if-match-size": "9"}),
            ("PUT", "/a?content-range=1", b"new", {}),
            ("PUT", "/a", b"", self.copy | {"x-amz-copy-source-if-match": ""}),
            ("DELETE", "/a", b"", {"x-amz-if-match-size": "3,000"}),
        ]:
            with self.subTest(method=method, target=target, headers=headers):
                self.put("a", b"old")
                self.assert_refused(self.signed(method, target, body, headers))

    def completion(self, upload: str) -> bytes:
        """Puts a small part, and gives the XML that completes `upload` with it."""
        part = self.s3.upload_part(**self.at("a"), UploadId=upload, PartNumber=1, Body=b"new")
        part = f"<Part><PartNumber>1</PartNumber><ETag>{part['ETag']}</ETag></Part>"
        return f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()

    def test_a_condition_that_begins_an_upload_is_tested_when_it_completes(self):
        own = self.s3.head_object(**self.at("a"))["ETag"]
        for headers, status in [
            ({"If-None-Match": "*"}, 412),
            ({"If-Match": '"other"'}, 412),
            ({"If-Match": own}, 200),
        ]:
            self.assert_holds("a", b"old")
            begun = ElementTree.fromstring(self.signed("POST", "/a?uploads", b"", headers)[1])
            upload = begun.findtext("{*}UploadId")
            listed = self.s3.list_multipart_uploads(Bucket=self.bucket)["Uploads"]
            self.assertIn(upload, [it["UploadId"] for it in listed])
            parts = self.completion(upload)
            for _ in range(2):
                self.assertEqual(self.signed("POST", f"/a?uploadId={upload}", parts)[0], status)
        self.assert_holds("a", b"new")

    def test_nothing_in_a_document_is_passed_over(self):
        upload = self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
        parts, end = self.completion(upload), b"</CompleteMultipartUpload>"
        allow = '"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"'
        allow += f', "Resource": "arn:aws:s3:::{self.bucket}/*"'
        for method, target, body in [
            ("POST", f"/a?uploadId={upload}", parts.replace(end, b"<part>2</part>" + end)),
            ("POST", "?delete", b"<Delete><Object><Key>a</Key></Object><ETag>0</ETag></Delete>"),
            ("POST", "?delete", b"<Delete><Object><Key>a</Key><Size>3,0</Size></Object></Delete>"),
            ("PUT", "?policy", f'{{"Statement": {{"Effect": "Deny", {allow}}}}}'.encode()),
            ("PUT", "?policy", f'{{"Statement": {{{allow}}}, "Condition": {{}}}}'.encode()),
        ]:
            with self.subTest(body=body):
                self.put("a", b"old")
                self.assert_refused(self.signed(method, target, body))

    def test_p2_c_every_digest_is_checked_however_the_request_is_signed(self):
        sha256 = {"x-amz-content-sha256": hashlib.sha256(b"other").hexdigest()}
        md5 = {"Content-MD5": b64(hashlib.md5(b"other"))}
        by_prefix = ["presign", f"kh://{self.bucket}", "--prefix", "--method=PUT"]
        url = self.tool("keelhaul", *by_prefix).strip()
        self.assert_error(fetch("PUT", url + "a", b"new", sha256), 400, "XAmzContentSHA256Mismatch")
        request = AWSRequest("PUT", f"{self.front.endpoint}/{self.bucket}/a", sha256)
        self.sign_as_version_2(request)
        self.assert_refused(fetch("PUT", request.url, b"new", dict(request.headers)))
        self.assert_refused(fetch("PUT", self.presigned(f"/a?Content-MD5={'A' * 22}=="), b"new"))
        upload = self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
        self.assert_refused(
            self.signed("POST", f"/a?uploadId={upload}", self.completion(upload), md5)
        )
        self.assert_refused(self.signed("PUT", "?policy", b'{"Statement": []}', md5))

    def test_p2_a_bucket_that_could_not_be_published_is_not_made(self):
        maker = self.front_with_grants("manage,write:*").client(("key-0", "secret"))
        with self.refused(501, "NotImplemented"):
            maker.create_bucket(Bucket=f"{self.bucket}-public", ACL="public-read")
        with self.refused(404, "NoSuchBucket"):
            self.s3.list_objects_v2(Bucket=f"{self.bucket}-public")

    def test_p2_a_multi_delete_that_loses_its_bucket_midway_says_what_it_deleted(self):
        names = [*self.names(), *(f"absent/{it}" for it in range(990))]
        objects = "".join(f"<Object><Key>{it}</Key></Object>" for it in names)
        request = ("POST", "?delete", f"<Delete>{objects}</Delete>".encode())
        # Each round is a race, and the bucket can go only once the request has deleted "a".
        for _ in range(100):
            self.put("a")
            with ThreadPoolExecutor(1) as pool:
                deleting = pool.submit(self.signed, *request)
                while self.signed("DELETE", "")[0] == 409 and not deleting.done():
                    pass
                status, xml = deleting.result()
            self.signed("PUT", "")
            self.assertEqual(status, 200, xml)
            self.assertIn(b"<Deleted><Key>a</Key>", xml)
            if b"NoSuchBucket" in xml:
                return
        self.fail("the bucket never went in time")

    def test_a_name_in_cdata_is_not_taken_for_a_shorter_one(self):
        doom = b"<Delete><Object><Key>a<![CDATA[&b]]></Key></Object></Delete>"
        self.assert_refused(self.signed("POST", "?delete", doom))

    def test_a_listed_name_is_not_taken_for_its_neighbour(self):
        self.put("b\r")
        page = ElementTree.fromstring(self.signed("GET", "?prefix=b")[1])
        self.assertEqual(page.findtext("{*}Contents/{*}Key"), "b\r")

    def test_a_signed_request_cannot_be_made_into_a_copy(self):
        request = self.sign("PUT", "/a")
        true = request.headers["Authorization"]
        claimed = "SignedHeaders=x-amz-copy-source;x-amz-date,"
        for forged in [
            true,
            true.replace("AWS4-HMAC-SHA256", claimed),
            true.replace(", Signature", f";x-amz-copy-source{claimed} Signature"),
            true.replace("SignedHeaders=", "SignedHeaders=é;").encode(),
        ]:
            with self.subTest(forged=forged):
                self.put("a", b"old")
                headers = dict(request.headers) | self.copy | {"Authorization": forged}
                self.assert_refused(fetch("PUT", request.url, b"", headers))

    def test_nothing_can_be_added_to_a_url_of_version_2(self):
        s3 = self.front.client(signature_version="s3")
        get = s3.generate_presigned_url("get_object", self.at("a"))
        self.assert_refused(fetch("GET", f"{get}&acl&acl"))
        put = s3.generate_presigned_url("put_object", self.at("a"))
        self.assert_refused(fetch("PUT", f"{put}&x-amz-meta-approved=yes", b"new"))

    def test_p2_c_a_checksum_in_a_url_is_checked(self):
        url = self.presigned(f"/a?x-amz-checksum-sha256={b64(hashlib.sha256(b'new'))}")
        self.assert_refused(fetch("PUT", url, b"other"))
        self.assertEqual(fetch("PUT", url, b"new")[0], 200)
        # Some SDKs presign the checksum of the body that they do not have yet.
        url = self.presigned("/a?x-amz-checksum-crc32=AAAAAA==")
        self.assertEqual(fetch("PUT", url, b"any")[0], 200)

    def test_p4_e_a_download_is_resumed_only_in_the_same_object(self):
        rest = {"Range": "bytes=2-", "If-Range": self.s3.head_object(**self.at("a"))["ETag"]}
        self.assertEqual(self.signed("GET", "/a", headers=rest), (206, b"d"))
        self.put("a", b"newer")
        self.assertEqual(self.signed("GET", "/a", headers=rest), (200, b"newer"))

    def test_a_signature_is_good_only_near_its_time(self):
        for minutes in (-20, 20):
            with shifted(minutes=minutes):
                answer = self.signed("DELETE", "/a")
            self.assert_error(answer, 403, "RequestTimeTooSkewed")
        with shifted(minutes=20):
            url = self.presigned("/a")
        self.assert_error(fetch("PUT", url, b"new"), 403, "RequestTimeTooSkewed")

    def form(self, name: str, **fields) -> dict:
        conditions = [{field: value} for field, value in fields.items()]
        return self.s3.generate_presigned_post(self.bucket, name, fields, conditions)

    def test_a_form_lasts_as_long_as_its_policy_and_may_be_empty(self):
        with shifted(minutes=-20):
            form = self.form("a")
        self.assertEqual(self.post(form, b"new"), (204, b""))
        self.assertEqual(self.post(form, b""), (204, b""))
        self.assert_holds("a", b"")

    def test_a_form_does_all_that_it_says_or_nothing(self):
        self.assert_refused(self.post(self.form("${filename}"), b"new"))
        for fields in [
            {"Content-MD5": b64(hashlib.md5(b"other"))},
            {"x-amz-object-lock-legal-hold": "ON"},
            {"x-amz-write-offset-bytes": "3"},
            {"success_action_redirect": ""},
            {"redirect": "/done"},
            {"x-amz-checksum-sha512": "AAAA"},
            {"Idempotency-Key": "job"},
            {"acl": "public-read"},
        ]:
            with self.subTest(fields=fields):
                self.put("a", b"old")
                self.assert_refused(self.post(self.form("a", **fields), b"new"))
        form = self.form("a", **{"Content-MD5": b64(hashlib.md5(b"new"))})
        beyond_policy = form | {"url": f"{form['url']}?x-amz-meta-approved=yes"}
        self.assert_refused(self.post(beyond_policy, b"new"))
        self.assertEqual(self.post(form, b"new")[0], 204)
