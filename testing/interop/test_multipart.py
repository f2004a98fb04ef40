"""Multipart uploads, through boto3."""

import base64
import hashlib
import zlib

from .harness import MIB, Case, Front, noise

BODIES = [noise(5 * MIB + 1, seed=1), noise(5 * MIB + 1, seed=2), b"end"]
WHOLE = b"".join(BODIES)


class Multipart(Case):
    def begin(self, name="a", **options) -> dict:
        begun = self.s3.create_multipart_upload(**self.at(name), **options)
        return self.at(name) | {"UploadId": begun["UploadId"]}

    def send(self, upload, bodies, **options) -> list[dict]:
        parts = []
        for number, body in enumerate(bodies, 1):
            answer = self.s3.upload_part(**upload, PartNumber=number, Body=body, **options)
            kept = {field: answer[field] for field in answer if field != "ResponseMetadata"}
            parts.append(kept | {"PartNumber": number})
        return parts

    def complete(self, upload, parts, s3=None, **options) -> dict:
        s3 = s3 or self.s3
        answer = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, **options)
        del answer["ResponseMetadata"]
        return answer

    def test_p3_any_front_can_complete_an_upload_and_repeat_the_answer(self):
        upload = self.begin(Metadata={"k": "v"})
        self.send(upload, [b"replaced"])
        parts = self.send(upload, BODIES)
        page = self.s3.list_parts(**upload, PartNumberMarker=1, MaxParts=1)
        self.assertEqual(
            ([it["ETag"] for it in page["Parts"]], page["IsTruncated"]), ([parts[1]["ETag"]], True)
        )

        other = Front()
        self.addCleanup(other.stop)
        answer = self.complete(upload, parts, other.client())
        digests = b"".join(hashlib.md5(body).digest() for body in BODIES)
        self.assertEqual(answer["ETag"], f'"{hashlib.md5(digests).hexdigest()}-3"')
        self.assert_holds("a", WHOLE)
        self.assertEqual(self.read("a", PartNumber=2), BODIES[1])
        head = self.s3.head_object(**self.at("a"), PartNumber=3)
        self.assertEqual(
            (head["Metadata"], head["PartsCount"], head["ContentLength"]), ({"k": "v"}, 3, 3)
        )

        self.put("a", b"newer")
        here = {"Location": f"{self.front.endpoint}/{self.bucket}/a"}
        self.assertEqual(self.complete(upload, parts), answer | here)
        self.assert_holds("a", b"newer")
        with self.refused(404, "NoSuchUpload"):
            self.complete(upload, parts[:1])

    def test_a_completion_is_checked(self):
        upload = self.begin()
        first, second = self.send(upload, [b"too small", b"x"])
        self.put("a", b"old")
        for status, code, parts, options in [
            (400, "EntityTooSmall", [first, second], {}),
            (400, "InvalidPartOrder", [second, first], {}),
            (400, "InvalidPart", [first | {"ETag": second["ETag"]}], {}),
            (400, "InvalidPart", [first | {"PartNumber": 9}], {}),
            (400, "MalformedXML", [], {}),
            (400, "InvalidRequest", [second], {"MpuObjectSize": 2}),
            (412, "PreconditionFailed", [second], {"IfNoneMatch": "*"}),
        ]:
            with self.refused(status, code):
                self.complete(upload, parts, **options)
        self.s3.abort_multipart_upload(**upload)
        with self.refused(404, "NoSuchUpload"):
            self.send(upload, [b"late"])
        with self.refused(404, "NoSuchUpload"):
            self.complete(upload, [second])
        self.assert_holds("a", b"old")

    def test_the_parts_checksums_make_the_objects(self):
        digests = b"".join(hashlib.sha256(body).digest() for body in BODIES)
        for algorithm, kind, digest, suffix in [
            ("SHA256", "COMPOSITE", hashlib.sha256(digests).digest(), "-3"),
            ("CRC32", "FULL_OBJECT", zlib.crc32(WHOLE).to_bytes(4, "big"), ""),
        ]:
            field, expected = f"Checksum{algorithm}", base64.b64encode(digest).decode() + suffix
            upload = self.begin(ChecksumAlgorithm=algorithm, ChecksumType=kind)
            parts = self.send(upload, BODIES, ChecksumAlgorithm=algorithm)
            with self.refused(400, "BadDigest"):
                self.complete(upload, parts, **{field: parts[0][field]})
            self.assertEqual(self.complete(upload, parts, **{field: expected})[field], expected)
            head = self.s3.head_object(**self.at("a"), ChecksumMode="ENABLED")
            self.assertEqual((head[field], head["ChecksumType"]), (expected, kind))
        wanted = ["ETag", "ObjectParts", "ObjectSize"]
        found = self.s3.get_object_attributes(**self.at("a"), ObjectAttributes=wanted)
        self.assertEqual(
            (found["ObjectParts"]["TotalPartsCount"], found["ObjectSize"]), (3, len(WHOLE))
        )
        self.assertEqual(found["ETag"], head["ETag"].strip('"'))

    def test_a_part_can_be_copied_from_a_range(self):
        self.put("source", b"0123456789")
        upload = self.begin()
        copy = {"PartNumber": 7, "CopySource": self.at("source")}
        with self.refused(400, "InvalidRange"):
            self.s3.upload_part_copy(**upload, **copy, CopySourceRange="bytes=2-10")
        answer = self.s3.upload_part_copy(**upload, **copy, CopySourceRange="bytes=2-4")
        self.complete(upload, [{"PartNumber": 7, "ETag": answer["CopyPartResult"]["ETag"]}])
        self.assert_holds("a", b"234")

    def test_uploads_are_listed(self):
        begun = sorted(
            (name, self.begin(name)["UploadId"]) for name in ["a", "a", "b/1", "b/2", "c"]
        )
        paginator = self.s3.get_paginator("list_multipart_uploads")

        def found(**options):
            pages = paginator.paginate(
                Bucket=self.bucket, PaginationConfig={"PageSize": 1}, **options
            )
            whole = pages.build_full_result()
            uploads = [(it["Key"], it["UploadId"]) for it in whole["Uploads"]]
            return uploads, whole.get("CommonPrefixes")

        self.assertEqual(found(), (begun, None))
        self.assertEqual(found(Prefix="b/"), (begun[2:4], None))
        self.assertEqual(found(Delimiter="/"), (begun[:2] + begun[4:], [{"Prefix": "b/"}]))

    def test_an_upload_as_the_crt_client_sends_it(self):
        etag = self.put("a", b"old")["ETag"]
        condition = {"If-Match": etag}

        def add_condition(params, **_):
            params["headers"].update(condition)

        self.s3.meta.events.register("before-call.s3", add_condition)
        begun = self.s3.create_multipart_upload(
            **self.at("a"), ChecksumAlgorithm="CRC32", ChecksumType="full_object"
        )
        upload = self.at("a") | {"UploadId": begun["UploadId"]}
        part = self.s3.upload_part(**upload, PartNumber=1, Body=b"new")
        condition["If-Match"] = '"another"'
        with self.refused(501, "NotImplemented"):
            self.s3.upload_part(**upload, PartNumber=1, Body=b"other")
        condition.clear()
        parts = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
        self.s3.complete_multipart_upload(
            **upload, MultipartUpload=parts, ChecksumType="full_object"
        )
        self.assert_holds("a", b"new")
