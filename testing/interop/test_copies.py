"""Which object a copy reads, and what a copy of an object onto itself may replace."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError

from .harness import MIB, RawCase, noise


class Copies(RawCase):
    def test_a_plus_in_a_source_is_a_space(self):
        self.put("my film", b"space")
        self.put("my+film", b"plus")
        upload = self.s3.create_multipart_upload(**self.at("joined"))["UploadId"]
        for name, body in [("my+film", b"space"), ("my%20film", b"space"), ("my%2Bfilm", b"plus")]:
            source = {"x-amz-copy-source": f"{self.bucket}/{name}"}
            self.assertEqual(self.signed("PUT", "/copy", headers=source)[0], 200)
            self.assert_holds("copy", body)
            self.signed("PUT", f"/joined?partNumber=1&uploadId={upload}", headers=source)
            [part] = self.s3.list_parts(**self.at("joined"), UploadId=upload)["Parts"]
            self.assertEqual(part["Size"], len(body))

    def test_p1_a_copy_onto_itself_never_undoes_a_put(self):
        """In whichever order the two take effect, the put's bytes must be there afterwards."""

        def copy(options):
            # It may be refused, as its source changes under it.
            with contextlib.suppress(ClientError):
                self.s3.copy_object(**self.at("a"), CopySource=self.at("a"), **options)

        old = noise(48 * MIB)
        for options in [{"MetadataDirective": "REPLACE"}, {"ChecksumAlgorithm": "SHA256"}]:
            for delay_s in [0.01, 0.03, 0.1]:
                with self.subTest(options=options, delay_s=delay_s), ThreadPoolExecutor() as pool:
                    self.put("a", old)
                    copying = pool.submit(copy, options)
                    time.sleep(delay_s)
                    self.put("a", b"new")
                    copying.result()
                    self.assert_holds("a", b"new")

    def test_p1_a_copy_onto_itself_in_parts_never_undoes_a_put(self):
        def copy_in_parts():
            begun = self.s3.create_multipart_upload(**self.at("a"))
            upload = self.at("a") | {"UploadId": begun["UploadId"]}
            part = self.s3.upload_part_copy(**upload, PartNumber=1, CopySource=self.at("a"))
            parts = {"Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]}
            return lambda: self.s3.complete_multipart_upload(**upload, MultipartUpload=parts)

        self.put("a", b"old")
        undisturbed = copy_in_parts()
        etag = undisturbed()["ETag"]
        overtaken = copy_in_parts()
        self.put("a", b"new")
        with self.refused(409, "ConditionalRequestConflict"):
            overtaken()
        self.assertEqual(undisturbed()["ETag"], etag)
        self.assert_holds("a", b"new")

    def test_p3_a_a_copy_onto_itself_is_replayed(self):
        for field, value in [
            ("x-amz-checksum-algorithm", "SHA256"),
            ("x-amz-copy-source-if-match", self.put("a", b"old")["ETag"]),
        ]:
            with self.subTest(field):
                self.put("a", b"old")
                headers = {
                    "Idempotency-Key": field,
                    "x-amz-copy-source": f"{self.bucket}/a",
                    "x-amz-metadata-directive": "REPLACE",
                    field: value,
                }
                first = self.signed("PUT", "/a", headers=headers)
                self.assertEqual(first[0], 200)
                self.assertEqual(self.signed("PUT", "/a", headers=headers), first)
                self.put("a", b"new")
                self.assertEqual(self.signed("PUT", "/a", headers=headers)[0], 200)
                self.assert_holds("a", b"new")
                fresh = headers | {
                    "Idempotency-Key": f"new {field}",
                    "x-amz-copy-source-if-match": '"0"',
                }
                self.assert_error(
                    self.signed("PUT", "/a", headers=fresh), 412, "PreconditionFailed"
                )
