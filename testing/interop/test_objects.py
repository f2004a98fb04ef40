"""Buckets, objects and lists, through boto3."""

import base64
import datetime
import hashlib
import zlib

from .harness import MIB, Case, noise

LONG_AGO = datetime.datetime(2001, 1, 1, tzinfo=datetime.UTC)


class Objects(Case):
    def test_buckets(self):
        self.assertIn(self.bucket, [it["Name"] for it in self.s3.list_buckets()["Buckets"]])
        self.s3.head_bucket(Bucket=self.bucket)
        with self.refused(409, "BucketAlreadyOwnedByYou"):
            self.s3.create_bucket(Bucket=self.bucket)
        with self.refused(400, "InvalidBucketName"):
            self.s3.create_bucket(Bucket="a_b")
        self.tool("keelhaul", "mb", "kh://a_b")
        self.s3.delete_bucket(Bucket="a_b")
        self.put("a")
        with self.refused(409, "BucketNotEmpty"):
            self.s3.delete_bucket(Bucket=self.bucket)
        self.s3.delete_object(**self.at("a"))
        self.s3.delete_bucket(Bucket=self.bucket)
        with self.refused(404, "NoSuchBucket"):
            self.put("a", noise(3 * MIB))
        with self.refused(404, "NoSuchBucket"):
            self.s3.list_multipart_uploads(Bucket=self.bucket)

    def test_an_object_comes_back_with_its_headers(self):
        headers = {
            "CacheControl": "max-age=60",
            "ContentDisposition": 'attachment; filename="a.ts"',
            "ContentEncoding": "gzip",
            "ContentLanguage": "nl",
            "ContentType": "video/mp2t",
            "Metadata": {"cache-control": "mine", "empty": ""},
        }
        for name, size in [("a//b/../c d+é%", 0), ("/x/", 1), ("n" * 1024, MIB + 1)]:
            body = noise(size)
            etag = self.put(name, body, **headers)["ETag"]
            self.assertEqual(etag, f'"{hashlib.md5(body).hexdigest()}"')
            head = self.s3.head_object(**self.at(name))
            expected = headers | {"ETag": etag, "ContentLength": size}
            self.assertEqual({field: head[field] for field in expected}, expected)
            self.assert_holds(name, body)
        with self.refused(400, "MetadataTooLarge"):
            self.put("a", Metadata={"a": "x" * 2048})
        with self.refused(404, "NoSuchKey"):
            self.read("a")

    def test_native_objects_and_those_of_s3_are_the_same(self):
        self.tool(
            "keelhaul", "cp", "-", f"kh://{self.bucket}/a", "--attribute=k=v", input="123456789"
        )
        head = self.s3.head_object(**self.at("a"), ChecksumMode="ENABLED")
        self.assertEqual(
            (head["Metadata"], head["ChecksumCRC64NVME"]), ({"k": "v"}, "rosUhgp5mIg=")
        )
        self.put("a", b"from S3", IfMatch=head["ETag"])
        self.assertEqual(self.tool("keelhaul", "cat", f"kh://{self.bucket}/a"), "from S3")

    def test_ranges(self):
        body = noise(40_000)
        self.put("a", body)
        cases = {
            "0-0": (0, 1),
            "16383-": (16383, 40_000),
            "-5": (39_995, 40_000),
            "7-99999": (7, 40_000),
        }
        for text, (start, end) in cases.items():
            for call in [self.s3.head_object, self.s3.get_object]:
                answer = call(**self.at("a"), Range=f"bytes={text}")
                self.assertEqual(answer["ResponseMetadata"]["HTTPStatusCode"], 206)
                self.assertEqual(answer["ContentRange"], f"bytes {start}-{end - 1}/40000")
            self.assertEqual(answer["Body"].read(), body[start:end])
        for text in ["40000-", "-0"]:
            with self.refused(416, "InvalidRange"):
                self.read("a", Range=f"bytes={text}")

    def test_conditional_reads(self):
        etag = self.put("a", b"x")["ETag"]
        written = self.s3.head_object(**self.at("a"))["LastModified"]
        self.read("a", IfMatch=etag, IfUnmodifiedSince=LONG_AGO)
        self.read("a", IfNoneMatch='"other"', IfModifiedSince=written)
        for condition in [{"IfNoneMatch": etag}, {"IfModifiedSince": written}]:
            with self.refused(304, "304"):
                self.read("a", **condition)
        for condition in [{"IfMatch": '"other"'}, {"IfUnmodifiedSince": LONG_AGO}]:
            with self.refused(412, "PreconditionFailed"):
                self.read("a", Range="bytes=9-", **condition)

    def test_conditional_writes(self):
        with self.refused(404, "NoSuchKey"):
            self.put("a", IfMatch='"any"')
        first = self.put("a", b"1", IfNoneMatch="*")["ETag"]
        second = self.put("a", b"2", IfMatch=first)["ETag"]
        for condition in [{"IfNoneMatch": "*"}, {"IfMatch": first}]:
            with self.refused(412, "PreconditionFailed"):
                self.put("a", b"3", **condition)
        with self.refused(412, "PreconditionFailed"):
            self.s3.delete_object(**self.at("a"), IfMatch=first)
        self.assert_holds("a", b"2")
        self.s3.delete_object(**self.at("a"), IfMatch=second)
        self.s3.delete_object(**self.at("a"), IfMatch=second)

    def test_p2_c_a_body_that_fails_a_digest_is_not_saved(self):
        self.put("a", b"old")
        body, b64 = noise(MIB), lambda digest: base64.b64encode(digest).decode()
        sums = {
            "ContentMD5": lambda it: hashlib.md5(it).digest(),
            "ChecksumCRC32": lambda it: zlib.crc32(it).to_bytes(4, "big"),
            "ChecksumSHA1": lambda it: hashlib.sha1(it).digest(),
            "ChecksumSHA256": lambda it: hashlib.sha256(it).digest(),
        }
        for field, digest in sums.items():
            with self.refused(400, "BadDigest"):
                self.put("a", body, **{field: b64(digest(b"other"))})
            self.put("b", body, **{field: b64(digest(body))})
            if field != "ContentMD5":
                head = self.s3.head_object(**self.at("b"), ChecksumMode="ENABLED")
                self.assertEqual(head[field], b64(digest(body)))
        with self.refused(400, "InvalidDigest"):
            self.put("a", body, ContentMD5="short")
        self.assert_holds("a", b"old")

    def test_copies(self):
        body, source = noise(MIB), {"CopySource": self.at("a b")}
        etag = self.put("a b", body, Metadata={"k": "v"})["ETag"]
        copy = self.s3.copy_object(**self.at("b"), **source, CopySourceIfMatch=etag)
        self.assertEqual(copy["CopyObjectResult"]["ETag"], etag)
        self.assertEqual(self.s3.head_object(**self.at("b"))["Metadata"], {"k": "v"})
        self.s3.copy_object(**self.at("a b"), **source, MetadataDirective="REPLACE")
        self.assertEqual(self.s3.head_object(**self.at("a b"))["Metadata"], {})
        copy = self.s3.copy_object(**self.at("c"), **source, ChecksumAlgorithm="SHA256")
        digest = base64.b64decode(copy["CopyObjectResult"]["ChecksumSHA256"])
        self.assertEqual(digest, hashlib.sha256(body).digest())
        self.assert_holds("b", body)
        with self.refused(400, "InvalidRequest"):
            self.s3.copy_object(**self.at("a b"), **source)
        with self.refused(412, "PreconditionFailed"):
            self.s3.copy_object(**self.at("d"), **source, CopySourceIfNoneMatch=etag)
        with self.refused(404, "NoSuchKey"):
            self.s3.copy_object(**self.at("d"), CopySource=self.at("missing"))

    def test_lists_page_through_objects_and_prefixes(self):
        names = ["a", "a b+c/1", "a b+c/2", "b/1", "b/c/2", "c\x01", "d", "é"]
        for name in names:
            self.put(name)
        lists = {
            "list_objects": "Contents",
            "list_objects_v2": "Contents",
            "list_object_versions": "Versions",
        }
        for operation, field in lists.items():

            def pages(size, operation=operation, field=field, **options):
                found = self.s3.get_paginator(operation).paginate(
                    Bucket=self.bucket, PaginationConfig={"PageSize": size}, **options
                )
                entries = (page.get(field, []) + page.get("CommonPrefixes", []) for page in found)
                return [sorted(it.get("Key") or it["Prefix"] for it in page) for page in entries]

            self.assertEqual(pages(4), [names[:4], names[4:]])
            self.assertEqual(
                pages(2, Delimiter="/"), [["a", "a b+c/"], ["b/", "c\x01"], ["d", "é"]]
            )
            self.assertEqual(pages(9, Delimiter="/", Prefix="b/"), [["b/1", "b/c/"]])

        versions = self.s3.list_object_versions(Bucket=self.bucket, Prefix="a")["Versions"]
        doomed = [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in versions]
        answer = self.s3.delete_objects(
            Bucket=self.bucket, Delete={"Objects": [*doomed, {"Key": "no"}]}
        )
        self.assertEqual([it["Key"] for it in answer["Deleted"]], [*names[:3], "no"])
        self.assertEqual(self.s3.list_objects_v2(Bucket=self.bucket)["KeyCount"], 5)

    def test_what_is_unsupported_says_so(self):
        for option in [
            {"ACL": "public-read-write"},
            {"ServerSideEncryption": "AES256"},
            {"StorageClass": "GLACIER"},
            {"ObjectLockLegalHoldStatus": "ON"},
            {"WriteOffsetBytes": 1},
        ]:
            with self.refused(501, "NotImplemented"):
                self.put("a", b"x", **option)
        with self.refused(501, "NotImplemented"):
            self.s3.rename_object(**self.at("a"), RenameSource="b")
        with self.refused(501, "NotImplemented"):
            enabled = {"Status": "Enabled", "MFADelete": "Enabled"}
            self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration=enabled)
        with self.refused(404, "NoSuchKey"):
            self.read("a")
        self.assertNotIn("Status", self.s3.get_bucket_versioning(Bucket=self.bucket))
        with self.refused(404, "NoSuchBucketPolicy"):
            self.s3.get_bucket_policy(Bucket=self.bucket)
