"""What a write depends on, or promises, holds in the commit that saves it."""

import re
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from .harness import MIB, RawCase, noise


class Copies(RawCase):
    def begin(self, name):
        self.upload = self.at(name) | {
            "UploadId": self.s3.create_multipart_upload(**self.at(name))["UploadId"]
        }
        self.parts = []

    def copy(self, start, end, **options):
        number, wanted = len(self.parts) + 1, f"bytes={start}-{end - 1}"
        part = self.s3.upload_part_copy(
            **self.upload,
            PartNumber=number,
            CopySource=self.at("a"),
            CopySourceRange=wanted,
            **options,
        )
        self.parts.append({"PartNumber": number, "ETag": part["CopyPartResult"]["ETag"]})

    def complete(self):
        self.s3.complete_multipart_upload(**self.upload, MultipartUpload={"Parts": self.parts})

    def assert_conflict(self):
        with self.refused(409, "ConditionalRequestConflict"):
            self.complete()

    def test_parts_of_itself_do_not_replace_a_put_that_came_after_their_upload_began(self):
        self.put("a", b"old")
        self.begin("a")
        self.put("a", b"new")
        self.copy(0, 3)
        self.assert_conflict()

    def test_parts_of_itself_cut_an_object_short_only_if_they_say_which(self):
        etag = self.put("a", b"longer")["ETag"]
        self.begin("a")
        self.copy(0, 4)
        self.assert_conflict()
        self.begin("a")
        self.copy(0, 4, CopySourceIfMatch=etag)
        self.complete()
        self.assert_holds("a", b"long")

    def test_s3fs_cuts_a_file_short_unless_it_only_means_to_change_its_metadata(self):
        def begin(headers):
            agent = {"User-Agent": "s3fs/1.90 (commit hash unknown; GnuTLS(gcrypt))"}
            xml = self.signed("POST", "/a?uploads", b"", agent | headers)[1].decode()
            self.upload = self.at("a") | {"UploadId": re.findall("<UploadId>(.*?)<", xml)[0]}
            self.parts = []

        self.put("a", b"longer")
        begin({"x-amz-metadata-directive": "REPLACE"})
        self.copy(0, 4)
        self.assert_conflict()
        begin({})
        self.copy(0, 4)
        self.complete()
        self.assert_holds("a", b"long")

    def test_parts_do_not_mix_two_versions_of_their_source(self):
        self.begin("b")
        for number in range(2):
            self.put("a", noise(10 * MIB, number))
            self.copy(number * 5 * MIB, (number + 1) * 5 * MIB)
        self.assert_conflict()

    def test_a_change_of_metadata_keeps_tags_that_are_put_beside_it(self):
        tags = b"<Tagging><TagSet><Tag><Key>keep</Key><Value>yes</Value></Tag></TagSet></Tagging>"
        copy = {"x-amz-copy-source": f"{self.bucket}/a", "x-amz-metadata-directive": "REPLACE"}
        threads = self.enterContext(ThreadPoolExecutor(2))
        for _ in range(50):
            self.put("a", b"x")
            requests = [("PUT", "/a?tagging", tags), ("PUT", "/a", b"", copy)]
            self.assertEqual(
                list(threads.map(lambda it: self.signed(*it)[0], requests)), [200, 200]
            )
            self.assertIn(b"keep", self.signed("GET", "/a?tagging")[1])


class Versions(RawCase):
    def setUp(self):
        super().setUp()
        self.bucket += "-locked"
        self.s3.create_bucket(Bucket=self.bucket, ObjectLockEnabledForBucket=True)

    def test_a_write_that_asks_for_less_than_the_default_retention_gets_the_default(self):
        rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 30}}
        self.s3.put_object_lock_configuration(
            Bucket=self.bucket,
            ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule},
        )
        now = datetime.now(UTC)
        lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": now + timedelta(7)}
        self.put("a", b"x", **lock)
        self.s3.copy_object(**self.at("b"), CopySource=self.at("a"), **lock)
        for name in "ab":
            until = self.s3.head_object(**self.at(name))["ObjectLockRetainUntilDate"]
            self.assertGreater(until, now + timedelta(29))

    def test_p3_a_a_put_with_a_retention_is_replayed_after_that_has_been_extended(self):
        until = datetime.now(UTC) + timedelta(1)
        headers = {
            "Idempotency-Key": "job",
            "x-amz-object-lock-mode": "COMPLIANCE",
            "x-amz-object-lock-retain-until-date": f"{until:%FT%TZ}",
        }
        self.assertEqual(self.signed("PUT", "/a", b"x", headers)[0], 200)
        longer = {"Mode": "COMPLIANCE", "RetainUntilDate": until + timedelta(1)}
        self.s3.put_object_retention(**self.at("a"), Retention=longer)
        self.assertEqual(self.signed("PUT", "/a", b"x", headers)[0], 200)

    def test_a_repeated_copy_names_the_version_that_it_copied(self):
        copier, first = self.front.client(), self.put("a", b"first")["VersionId"]
        copier.meta.events.register(
            "before-sign.s3",
            lambda request, **_: request.headers.add_header("Idempotency-Key", "job"),
        )
        for _ in range(2):
            answer = copier.copy_object(**self.at("b"), CopySource=self.at("a"))
            self.assertEqual(answer["CopySourceVersionId"], first)
            self.put("a", b"later")

    def test_a_list_has_markers_and_versions_in_one_order(self):
        for name in "ab":
            self.put(name)
            self.s3.delete_object(**self.at(name))
        xml = self.signed("GET", "?versions")[1].decode()
        rows = re.findall(r"<(DeleteMarker|Version)>.*?<Key>(.)<", xml)
        self.assertEqual(
            rows, [(kind, name) for name in "ab" for kind in ["DeleteMarker", "Version"]]
        )
