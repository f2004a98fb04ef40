"""Headers and parameters as RFC 9110 and S3 allow them: lists, repeats, accents and dates."""

import base64
import http.client
import time
import zlib
from unittest import mock
from xml.etree import ElementTree

from .harness import RawCase, fetch


class HeaderCase(RawCase):
    def setUp(self):
        super().setUp()
        self.etag = self.put("a", b"old", CacheControl="max-age=7")["ETag"]
        self.copy = {"x-amz-copy-source": f"{self.bucket}/a"}

    def send(self, method, target, lines=(), body=b"", **how) -> http.client.HTTPResponse:
        """A signed request that has a line for each pair, in UTF-8."""
        lines, joined = list(dict(lines).items() if isinstance(lines, dict) else lines), {}
        for name, value in lines:
            joined[name] = f"{joined[name]},{value}" if name in joined else value
        request = self.sign(method, target, joined, **how)
        lines += [(name, it) for name, it in request.headers.items() if name not in joined]
        head = "".join(f"{name}: {value}\r\n" for name, value in lines)
        connection = self.start(request.url, method, f"{head}Content-Length: {len(body)}\r\n")
        connection.sendall(body)
        answer = http.client.HTTPResponse(connection, method=method)
        answer.begin()
        answer.body = answer.read()
        return answer


class Conditions(HeaderCase):
    def test_a_read_takes_a_list_of_etags(self):
        own = self.etag
        for name, values, status in [
            ("If-None-Match", [f'"x", {own}'], 304),
            ("If-None-Match", ['"x,y"', f"W/{own} ,,"], 304),
            ("If-None-Match", ['"x", "y"'], 200),
            ("If-None-Match", ['"x'], 200),
            ("If-Match", [f'"x",{own[1:-1]}'], 200),
            ("If-Match", ['"x"', own], 200),
            ("If-Match", [f"W/{own}"], 412),
            ("If-Match", ['"x'], 412),
        ]:
            for method in ["GET", "HEAD"]:
                answer = self.send(method, "/a", [(name, it) for it in values])
                self.assertEqual(answer.status, status, (method, name, values))

    def test_a_copy_heeds_a_list_of_etags_or_is_refused(self):
        for name, value, status in [
            ("none-match", f'"x", {self.etag}', 412),
            ("none-match", f'"x" {self.etag}', 400),
            ("none-match", f"*, {self.etag}", 400),
            ("match", f'"x", W/{self.etag}', 400),
            ("unmodified-since", "Saturday, 01-Jan-00 00:00:00 GMT", 412),
            ("unmodified-since", "yesterday", 400),
            ("match", f'"x", {self.etag}', 200),
        ]:
            self.assertEqual(self.names(), ["a"])
            headers = self.copy | {f"x-amz-copy-source-if-{name}": value}
            self.assertEqual(self.send("PUT", "/b", headers).status, status, value)

    def test_a_write_refuses_the_etags_that_it_cannot_test(self):
        for method in ["PUT", "DELETE"]:
            answer = self.signed(method, "/a", headers={"If-Match": f'"x", {self.etag}'})
            self.assert_error(answer, 501, "NotImplemented")
        weak = f"<Delete><Object><Key>a</Key><ETag>W/{self.etag}</ETag></Object></Delete>"
        self.assert_error(self.signed("POST", "?delete", weak.encode()), 400, "InvalidArgument")
        conditions = [["starts-with", "$If-Match", ""]]
        for fields in [{"If-Match": f"W/{self.etag}"}, {"If-Match": '"x"', "if-match": "*"}]:
            form = self.s3.generate_presigned_post(self.bucket, "a", fields, conditions)
            self.assert_error(self.post(form, b"new"), 400, "InvalidArgument")
        self.assert_holds("a", b"old")

    def test_a_read_takes_any_format_of_date_and_ignores_what_is_none(self):
        now, usual = time.gmtime(time.time() + 5), "%a, %d %b %Y %H:%M:%S "
        formats = ["%A, %d-%b-%y %H:%M:%S GMT", "%a %b %e %H:%M:%S %Y", usual + "UTC"]
        cases = [(time.strftime(it, now), 304) for it in formats]
        cases += [(time.strftime(usual + "+0100", now), 200), ("0", 200), ("é", 200)]
        for date, status in cases:
            self.assertEqual(self.send("GET", "/a", {"If-Modified-Since": date}).status, status)
        for date, status in [("Mon, 01 Jan 0001 00:00:00 GMT", 412), ("never", 200)]:
            self.assertEqual(self.send("GET", "/a", {"If-Unmodified-Since": date}).status, status)

    def test_a_304_tells_a_cache_how_long_to_keep_its_copy(self):
        answer = self.send("GET", "/a", {"If-None-Match": self.etag})
        found = (answer.status, answer.headers["ETag"], answer.headers["Cache-Control"])
        self.assertEqual(found, (304, self.etag, "max-age=7"))

    def test_a_range_is_read_alike_by_get_and_head_however_it_is_signed(self):
        for headers, status in [
            ({"Range": "Bytes=1-"}, 206),
            ({"Range": "bytes=0-0,2-2"}, 200),
            ({"Range": "bytes=1-", "If-Range": '"x"'}, 200),
            ({"Range": "bytes=1-", "If-Range": self.etag}, 206),
        ]:
            for method in ["GET", "HEAD"]:
                self.assertEqual(self.send(method, "/a", headers).status, status, headers)


class Metadata(HeaderCase):
    def test_the_lines_of_a_list_are_joined(self):
        crc = base64.b64encode(zlib.crc32(b"new").to_bytes(4))
        lines = [
            *[("Content-Encoding", it) for it in ["gzip", "aws-chunked"]],
            *[(name, it) for name in ["Cache-Control", "x-amz-meta-m"] for it in "ab"],
            ("x-amz-decoded-content-length", "3"),
            ("x-amz-trailer", "x-amz-checksum-crc32"),
        ]
        body = b"3\r\nnew\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % crc
        answer = self.send("PUT", "/a", lines, body, payload="STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        self.assertEqual(answer.status, 200, answer.body)
        head = self.s3.head_object(**self.at("a"))
        found = (head["ContentEncoding"], head["CacheControl"], head["Metadata"])
        self.assertEqual(found, ("gzip", "a,b", {"m": "a,b"}))
        self.assert_holds("a", b"new")

    def test_text_comes_back_as_it_was_sent(self):
        name = 'filename="été.mp4"'
        sent = {"Content-Disposition": f"attachment; {name}", "Content-Type": f"a/b; {name}"}
        sent |= {"Expires": "0", "x-amz-tagging": "saison=été"}
        self.assertEqual(self.send("PUT", "/%C3%A9", sent).status, 200)
        self.assertEqual(
            self.send("PUT", "/b", {"x-amz-copy-source": f"{self.bucket}/é"}).status, 200
        )
        tags = self.s3.get_object_tagging(**self.at("b"))["TagSet"]
        self.assertEqual(tags, [{"Key": "saison", "Value": "été"}])
        del sent["x-amz-tagging"]
        for method in ["GET", "HEAD"]:
            headers = self.send(method, "/b").headers
            self.assertEqual({it: headers[it].encode("latin-1").decode() for it in sent}, sent)
            self.assertEqual(headers["x-amz-tagging-count"], "1")
            query = "response-expires=-1&response-content-disposition=%C3%A9"
            headers = self.send(method, f"/b?{query}").headers
            found = (headers["Expires"], headers["Content-Disposition"].encode("latin-1").decode())
            self.assertEqual(found, ("-1", "é"))

    def test_a_value_with_two_readings_is_refused_with_its_cause(self):
        for target, lines, cause in [
            ("/a", [("Content-Type", "a/b"), ("Content-Type", "c/d")], b"twice"),
            ("/a", [*self.copy.items()] * 2, b"twice"),
            ("/a", [("x-amz-tagging", "a=%E9")], b"UTF-8"),
            ("/a", [("x-amz-meta-m", "=?UTF-8?Q?a?= and =?UTF-8?Q?b?=")], b"encoded words"),
            ("/a?x-amz-meta-m=1", [("x-amz-meta-m", "2")], b"the same"),
        ]:
            self.assertIn(cause, self.send("PUT", target, lines).body)
        latin = {"Content-Disposition": "été".encode("latin-1")}
        self.assertIn(b"not UTF-8", fetch("PUT", self.url("a", "PUT"), b"new", latin)[1])
        self.assert_holds("a", b"old")

    def test_user_metadata_may_take_over_a_hundred_headers(self):
        metadata = {f"m{number}": "1" for number in range(200)}
        self.put("a", Metadata=metadata)
        with mock.patch("http.client._MAXHEADERS", 300):
            self.assertEqual(self.s3.head_object(**self.at("a"))["Metadata"], metadata)


class Addresses(HeaderCase):
    def test_a_get_ignores_a_parameter_that_is_no_sub_resource(self):
        self.open_bucket()
        url = f"{self.front.endpoint}/{self.bucket}/a?"
        for query in ["1700000000", "v=", "nocache", "v=1&v=2", "from=%E9"]:
            self.assertEqual(fetch("GET", url + query), (200, b"old"), query)
        self.assertEqual(self.signed("GET", "?1700000000")[0], 200)
        for target in ["/a?policy", "?metadataConfiguration"]:
            self.assert_error(self.signed("GET", target), 501, "NotImplemented")

    def test_a_host_names_its_bucket_in_any_case(self):
        self.open_bucket()
        for host in [f"{self.bucket}.LocalHost:80".upper(), f"{self.bucket}.localhost."]:
            answer = fetch("GET", f"{self.front.endpoint}/a", None, {"Host": host})
            self.assertEqual(answer, (200, b"old"))

    def test_boto3_can_sign_a_request_for_a_bucket_by_version_2(self):
        s3 = self.front.client(signature_version="s3")
        self.assertEqual(len(s3.list_objects(Bucket=self.bucket)["Contents"]), 1)
        url = s3.generate_presigned_url("list_objects", {"Bucket": self.bucket})
        self.assertEqual(fetch("GET", url)[0], 200)
        wrong = self.front.client((self.front.keys[0], "wrong"), signature_version="s3")
        with self.refused(403, "SignatureDoesNotMatch"):
            wrong.list_objects(Bucket=self.bucket)

    def test_a_location_is_a_url(self):
        url = f"{self.front.endpoint}/{self.bucket}/a%20b"
        upload = self.at("a b")
        upload["UploadId"] = self.s3.create_multipart_upload(**upload)["UploadId"]
        parts = [{"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1)["ETag"]}]
        done = self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.assertEqual(done["Location"], url)
        status = {"success_action_status": "201"}
        form = self.s3.generate_presigned_post(self.bucket, "a b", status, [status])
        self.assertEqual(
            ElementTree.fromstring(self.post(form, b"")[1]).findtext("{*}Location"), url
        )

    def test_a_part_is_read_with_the_type_of_its_objects_checksum(self):
        (self.folder / "file").write_bytes(bytes(9 << 20))
        self.s3.upload_file(self.folder / "file", self.bucket, "b")
        part = self.s3.head_object(**self.at("b"), PartNumber=2, ChecksumMode="ENABLED")
        self.assertEqual((part["ChecksumType"], part.get("ChecksumCRC32")), ("COMPOSITE", None))

    def test_a_connection_outlasts_a_delete_whose_empty_body_ends_late(self):
        self.put("b")
        urls = [self.url(name, "DELETE") for name in "ab"]
        connection = http.client.HTTPConnection(self.front.endpoint.removeprefix("http://"))
        self.addCleanup(connection.close)

        def late():
            time.sleep(0.2)
            yield from ()

        for url in urls:
            connection.request("DELETE", url.removeprefix(self.front.endpoint), late())
            with connection.getresponse() as answer:
                self.assertEqual((answer.status, answer.will_close), (204, False))
        self.assertEqual(self.names(), [])
