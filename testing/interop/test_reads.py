"""Reads by date and by part, and the id of the version that an answer is about."""

import email.utils

from .harness import FORM_HEADERS, MIB, RawCase, exchange, form_body, noise


class Reads(RawCase):
    def head(self, name: str, headers=None):
        request = self.sign("HEAD", f"/{name}", headers)
        return exchange("HEAD", request.url, None, dict(request.headers))

    def test_a_range_past_the_end_gives_the_size_where_the_crt_client_looks_for_it(self):
        for size in 0, 5:
            self.put("a", bytes(size))
            status, xml = self.signed("GET", "/a", b"", {"Range": f"bytes={size}-8388607"})
            self.assertEqual(status, 416)
            self.assertIn(b"<ActualObjectSize>%d</ActualObjectSize>" % size, xml)

    def keep_versions(self):
        self.s3.put_bucket_versioning(
            Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"}
        )

    def assert_date_proves_nothing(self, name: str, date: str):
        self.assertEqual(self.head(name, {"If-Modified-Since": date}).status, 200)
        self.assertEqual(self.head(name, {"If-Unmodified-Since": date}).status, 412)
        copy = {"x-amz-copy-source": f"{self.bucket}/{name}"}
        copy["x-amz-copy-source-if-unmodified-since"] = date
        self.assertEqual(self.signed("PUT", "/copy", b"", copy)[0], 412)
        delete = {"x-amz-if-match-last-modified-time": date}
        self.assertEqual(self.signed("DELETE", f"/{name}", b"", delete)[0], 412)

    def test_p4_the_date_of_a_replaced_version_proves_nothing(self):
        def overwrite(name):
            self.put(name, b"final")

        def delete_and_put(name):
            self.s3.delete_object(**self.at(name))
            overwrite(name)

        def relabel(name):
            at = self.at(name)
            self.s3.copy_object(**at, CopySource=at, MetadataDirective="REPLACE")

        # Most of these come within one second, and the others must be judged alike.
        for has_versions in False, True:
            for replace in [overwrite, delete_and_put, relabel] * 3:
                name = str(next(self.numbers))
                self.put(name, b"first")
                date = self.head(name).headers["Last-Modified"]
                self.assertEqual(self.head(name, {"If-Modified-Since": date}).status, 304)
                replace(name)
                with self.subTest(replace.__name__, has_versions=has_versions):
                    self.assert_date_proves_nothing(name, date)
            self.keep_versions()
        own = email.utils.parsedate_to_datetime(self.head(name).headers["Last-Modified"])
        later = email.utils.formatdate(own.timestamp() + 1, usegmt=True)
        self.assertEqual(self.head(name, {"If-Modified-Since": later}).status, 304)

    def test_p4_nor_does_that_of_a_version_that_has_been_removed(self):
        self.keep_versions()
        self.put("a", b"old")
        newer = self.put("a", b"newer")["VersionId"]
        date = self.head("a").headers["Last-Modified"]
        self.s3.delete_object(**self.at("a"), VersionId=newer)
        self.assert_date_proves_nothing("a", date)

    def test_an_object_of_uneven_parts_can_be_read_part_by_part(self):
        source, at = noise(5 * MIB + 24), self.at("a")
        self.put("source", source)
        upload = at | {"UploadId": self.s3.create_multipart_upload(**at)["UploadId"]}
        parts = []
        for number in range(1, 25):
            part = {"PartNumber": number}
            cut = {
                "CopySource": self.at("source"),
                "CopySourceRange": f"bytes=0-{5 * MIB + number - 1}",
            }
            answer = self.s3.upload_part_copy(**upload, **part, **cut)
            parts.append(part | {"ETag": answer["CopyPartResult"]["ETag"]})
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        count = self.s3.head_object(**at, PartNumber=1)["PartsCount"]
        read = b"".join(self.read("a", PartNumber=it + 1) for it in range(count))
        self.assertTrue(read == b"".join(source[: 5 * MIB + it] for it in range(1, 25)))
        listed = self.s3.get_object_attributes(**at, ObjectAttributes=["ObjectParts"])[
            "ObjectParts"
        ]
        self.assertEqual((listed["TotalPartsCount"], len(listed["Parts"])), (count, count))

    def test_every_answer_about_a_version_has_its_id(self):
        self.bucket += "-locked"
        self.s3.create_bucket(Bucket=self.bucket, ObjectLockEnabledForBucket=True)
        at, form = self.at("a"), self.s3.generate_presigned_post(self.bucket, "a")
        posted = exchange("POST", form["url"], form_body(form, b"x"), FORM_HEADERS)
        found = self.s3.head_object(**at)
        version, unchanged = found["VersionId"], self.head("a", {"If-None-Match": found["ETag"]})
        retention = {
            "Mode": "COMPLIANCE",
            "RetainUntilDate": found["LastModified"].replace(year=2099, day=1),
        }
        answers = [
            self.s3.get_object_acl(**at),
            self.s3.put_object_acl(**at, ACL="private"),
            self.s3.put_object_retention(**at, Retention=retention),
            self.s3.get_object_retention(**at),
        ]
        heads = [it["ResponseMetadata"]["HTTPHeaders"] for it in answers]
        ids = [it.get("x-amz-version-id") for it in [posted.headers, unchanged.headers, *heads]]
        self.assertEqual(ids, [version] * 6)

        upload = self.s3.create_multipart_upload(**self.at("b"))["UploadId"]
        for number in 1, 2:
            marks = {"amz-sdk-invocation-id": "call", "amz-sdk-request": f"attempt={number}"}
            marks["x-amz-copy-source"] = f"{self.bucket}/a"
            request = self.sign("PUT", f"/b?partNumber=1&uploadId={upload}", marks)
            answer = exchange("PUT", request.url, b"", dict(request.headers))
            self.assertEqual(answer.headers["x-amz-copy-source-version-id"], version)
            self.s3.delete_object(**at)

    def test_the_id_of_a_copy_selects_it_for_all_its_life_and_no_other(self):
        def ids(**options):
            page = self.s3.list_object_versions(Bucket=self.bucket, Prefix="b", **options)
            return [it["VersionId"] for it in page["Versions"]]

        self.keep_versions()
        self.put("a", b"film")
        at, first = self.at("b"), self.put("b", b"first")["VersionId"]
        copy = self.s3.copy_object(**at, CopySource=self.at("a"))["VersionId"]
        self.assertEqual(self.s3.delete_object_tagging(**at)["VersionId"], copy)
        again = self.s3.copy_object(**at, CopySource=at, MetadataDirective="REPLACE")
        self.assertEqual(again["CopySourceVersionId"], copy)
        # More than one read of the catalog passes over.
        newer = [self.put("b", b"newer")["VersionId"] for _ in range(70)]
        self.assertEqual(ids(), [*newer[::-1], again["VersionId"], copy, first])
        self.assertEqual(ids(KeyMarker="b", VersionIdMarker=copy), [first])
        self.assertEqual(self.s3.head_object(**at, VersionId=copy)["VersionId"], copy)
        self.assertEqual(self.read("b", VersionId=copy), b"film")
        url = f"kh://{self.bucket}/b"
        self.assertEqual(self.tool("keelhaul", "cat", url, "--version", copy), "film")
        self.tool("keelhaul", "undo", url, "--version", copy)
        self.assertEqual((self.read("b"), ids().count(copy)), (b"film", 1))
        self.s3.delete_object(**at, VersionId=copy)
        self.assertEqual((len(ids()), copy in ids()), (73, False))
        with self.refused(404, "NoSuchVersion"):
            self.read("b", VersionId=copy)
