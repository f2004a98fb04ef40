"""A write that is repeated gets its first answer, and does nothing, whatever has happened since."""

import base64
import hashlib
import tomllib

from .harness import MIB, RawCase, cluster, exchange, noise, run


def tagging(state: str) -> bytes:
    tag = f"<Tag><Key>state</Key><Value>{state}</Value></Tag>"
    return f"<Tagging><TagSet>{tag}</TagSet></Tagging>".encode()


def completion(etag: str) -> bytes:
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    return f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()


class Repeats(RawCase):
    def first(self, status: int, method: str, target: str, body=b"", headers=None):
        """Sends a write with a key, and gives what checks a repeat of it."""

        def send() -> tuple[int, bytes]:
            key = {"Idempotency-Key": target}
            found, xml = self.signed(method, target, body, key | (headers or {}))
            return found, xml.split(b"<RequestId>")[0]

        answer = send()
        self.assertEqual(answer[0], status, answer)
        return lambda: self.assertEqual(send(), answer)

    def delete(self, *names: str):
        for name in names:
            self.s3.delete_object(**self.at(name))

    def test_p3_a_a_change_of_tags_does_not_undo_a_later_one(self):
        self.put("changed")
        self.put("same", Tagging="state=queued")
        for name, status in [("changed", 200), ("same", 200), ("absent", 404)]:
            repeat = self.first(status, "PUT", f"/{name}?tagging", tagging("queued"))
            self.put(name, Tagging="state=encoded", Metadata={"by": "another"})
            repeat()
            [tag] = self.s3.get_object_tagging(**self.at(name))["TagSet"]
            self.assertEqual(tag["Value"], "encoded")
        other = self.signed(
            "PUT", "/same?tagging", tagging("x"), {"Idempotency-Key": "/same?tagging"}
        )
        self.assert_error(other, 400, "IdempotencyParameterMismatch")

    def test_p3_a_a_copy_is_not_judged_again_by_what_its_source_has_become(self):
        self.put("source", b"first", Tagging="state=encoded")
        source = {"x-amz-copy-source": f"{self.bucket}/source"}
        later = {"x-amz-copy-source-if-match": f'"{hashlib.md5(b"later").hexdigest()}"'}
        repeats = [
            self.first(412, "PUT", "/refused", b"", source | later),
            self.first(
                200, "PUT", "/renamed", b"", source | {"x-amz-metadata-directive": "REPLACE"}
            ),
        ]
        for change in [lambda: self.put("source", b"later"), lambda: self.delete("source")]:
            change()
            for repeat in repeats:
                repeat()
        self.assertEqual(self.names(), ["renamed"])

    def test_p3_a_a_copy_from_a_missing_bucket_has_a_result(self):
        later = f"{self.bucket}-later"
        repeat = self.first(404, "PUT", "/copy", b"", {"x-amz-copy-source": f"{later}/source"})
        self.s3.create_bucket(Bucket=later)
        self.s3.put_object(Bucket=later, Key="source", Body=b"x")
        repeat()

    def test_p3_a_write_that_could_not_honour_a_key_refuses_it(self):
        self.put("a", b"old")
        upload = self.s3.create_multipart_upload(**self.at("b"))["UploadId"]
        source = {"x-amz-copy-source": f"{self.bucket}/a"}
        self.first(501, "PUT", "?policy", b'{"Statement": []}')
        self.first(501, "DELETE", "/a", b"", {"x-amz-if-match-size": "3"})
        self.first(501, "PUT", f"/b?partNumber=1&uploadId={upload}", b"", source)
        self.assert_holds("a", b"old")

    def test_p3_a_an_answer_does_not_depend_on_what_is_there_now(self):
        for name in ["put", "delete", "source"]:
            self.put(name, b"first")
        other, source = {"If-Match": '"other"'}, {"x-amz-copy-source": f"{self.bucket}/source"}
        begun = self.s3.create_multipart_upload(**self.at("parts"), ChecksumAlgorithm="CRC32")
        upload = begun["UploadId"]
        etag = self.s3.upload_part(**self.at("parts"), UploadId=upload, PartNumber=1, Body=b"x")[
            "ETag"
        ]
        repeats = [
            self.first(412, "DELETE", "/delete", b"", other),
            self.first(412, "PUT", "/put", b"x", other),
            self.first(404, "PUT", "/absent", b"x", other),
            self.first(200, "PUT", "/copy", b"", source),
            self.first(200, "POST", f"/parts?uploadId={upload}", completion(etag)),
        ]
        self.delete("put", "delete", "source", "copy", "parts")
        self.put("absent")
        for number, repeat in enumerate(repeats):
            with self.subTest(number):
                repeat()

    def test_p3_a_the_checksum_in_an_answer_is_the_one_that_was_stored(self):
        def checksums(target: str, headers: dict) -> dict:
            request = self.sign("PUT", target, headers | {"Idempotency-Key": target})
            answer = exchange("PUT", request.url, b"x", dict(request.headers))
            self.assertEqual(answer.status, 200, answer.body)
            return {name: it for name, it in answer.getheaders() if "checksum" in name}

        with self.subTest("a put"):
            first = checksums("/a", {"x-amz-sdk-checksum-algorithm": "CRC32"})
            self.assertEqual(checksums("/a", {"x-amz-sdk-checksum-algorithm": "SHA1"}), first)

        upload = self.s3.create_multipart_upload(**self.at("b"), ChecksumAlgorithm="CRC32")
        target = f"/b?uploadId={upload['UploadId']}"
        first = checksums(f"{target}&partNumber=1", {})
        self.assertIn("x-amz-checksum-crc32", first)
        parts = completion(hashlib.md5(b"x").hexdigest())
        refused = self.first(400, "POST", target, parts, {"x-amz-mp-object-size": "2"})
        self.assertEqual(self.signed("POST", target, parts)[0], 200)
        with self.subTest("a part"):
            self.assertEqual(checksums(f"{target}&partNumber=1", {}), first)
        with self.subTest("a completion"):
            refused()

    def test_p2_e_no_4xx_is_given_while_an_earlier_request_could_take_effect(self):
        upload = self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
        complete = ("POST", f"/a?uploadId={upload}", completion(hashlib.md5(b"x").hexdigest()))
        key = {"Idempotency-Key": "job"}
        self.assert_error(self.signed(*complete), 400, "InvalidPart")
        self.assert_error(self.signed(*complete, key), 500, "InternalError")

        self.s3.delete_bucket(Bucket=self.bucket)
        self.assert_error(self.signed(*complete, key), 404, "NoSuchBucket")
        self.assert_error(self.signed("PUT", "/a", b"x"), 404, "NoSuchBucket")
        self.assert_error(self.signed("PUT", "/a", b"x", key), 404, "NoSuchBucket")
        self.s3.create_bucket(Bucket=self.bucket)
        self.assert_error(self.signed("PUT", "/a", b"x", key), 404, "NoSuchBucket")
        self.assertEqual(self.names(), [])
        self.assertEqual(self.signed("PUT", "/a", b"x", {"Idempotency-Key": "new"}), (200, b""))

    def test_p3_d_the_retry_of_a_large_put_that_was_damaged_succeeds(self):
        true = noise(100 * MIB)
        damaged = bytes([true[0] ^ 1]) + true[1:]
        md5 = base64.b64encode(hashlib.md5(true).digest()).decode()
        headers = {"Idempotency-Key": "job", "Content-MD5": md5}
        self.assert_error(self.signed("PUT", "/a", damaged, headers), 400, "BadDigest")
        self.assertEqual(self.signed("PUT", "/a", true, headers), (200, b""))
        self.assert_holds("a", true)

    def test_p3_a_a_completion_with_a_key_is_a_put_with_that_key(self):
        def job(body):
            upload = self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
            part = self.s3.upload_part(**self.at("a"), UploadId=upload, PartNumber=1, Body=body)
            return self.signed(
                "POST",
                f"/a?uploadId={upload}",
                completion(part["ETag"]),
                {"Idempotency-Key": "job"},
            )

        first = job(b"output")
        self.assert_holds("a", b"output")
        self.put("a", b"newer")
        self.assertEqual(job(b"output"), first)
        self.assert_error(job(b"other"), 400, "IdempotencyParameterMismatch")
        self.assert_holds("a", b"newer")

    def test_p3_a_a_front_knows_its_keys_after_its_token_is_renewed(self):
        gateways = tomllib.loads((cluster() / "client.toml").read_text())["gateways"]
        for expected in [b"first", b"newer"]:
            token = run("keelhaul", "token", cluster(), "--subject=job", "--grant=all:*").strip()
            config = f'gateways = {gateways}\nca = "{cluster()}/ca.pem"\ntoken = "{token}"\n'
            (self.folder / "client.toml").write_text(config)
            self.use_front("--config", self.folder / "client.toml")
            self.first(200, "PUT", "/a", b"first")
            self.assert_holds("a", expected)
            self.put("a", b"newer")

    def test_p2_e_a_repeat_that_has_lost_its_rights_is_not_told_that_it_failed(self):
        self.put("source", b"x")
        upload = f"/a?uploadId={self.s3.create_multipart_upload(**self.at('a'))['UploadId']}"
        self.front = self.front_with_grants("all:another")
        self.first(500, "PUT", "/copy", b"", {"x-amz-copy-source": f"{self.bucket}/source"})
        self.first(500, "PUT", f"{upload}&partNumber=1", b"x")
        self.first(500, "POST", upload, completion("0"))

    def test_p3_the_key_of_a_put_removes_no_version(self):
        self.put("old")
        self.s3.put_bucket_versioning(
            Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"}
        )
        self.first(200, "PUT", "/a", b"x")
        target = f"/a?versionId={self.s3.head_object(**self.at('a'))['VersionId']}"
        answer = self.signed("DELETE", target, headers={"Idempotency-Key": "/a"})
        self.assert_error(answer, 400, "IdempotencyParameterMismatch")
        self.first(501, "PUT", "/old?tagging&versionId=null", tagging("queued"))

    def test_p3_a_a_multi_delete_finds_its_receipt_under_the_label_of_195dfb0a(self):
        self.use_front()
        config = cluster() / "former-label.toml"
        usual = (cluster() / "client.toml").read_text()
        config.write_text(f'label = "/s3/{self.front.keys[0]}"\n{usual}')
        self.put("a")
        self.tool(
            "keelhaul", "rm", f"kh://{self.bucket}/a", "--idempotency-key=job", "--config", config
        )
        self.put("a", b"newer")
        names = b"<Delete><Object><Key>a</Key></Object></Delete>"
        self.assertEqual(self.signed("POST", "?delete", names, {"Idempotency-Key": "job"})[0], 200)
        self.assert_holds("a", b"newer")
