"""Each header that S3's own model gives a write is acted on, or refused with nothing changed."""

import base64
import hashlib
import json

from botocore import xform_name
from botocore.exceptions import ClientError

from .harness import Case
from .test_parameters import WRITES

PAST, FUTURE = "Thu, 01 Jan 2015 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"
OLD_ETAG = f'"{hashlib.md5(b"old").hexdigest()}"'
DIGEST_BYTES = {"crc32": 4, "crc32c": 4, "crc64nvme": 8, "sha1": 20, "sha256": 32}

# A value that is false of the request, and the error that shows that it was looked at.
GUARDS = {
    "content-md5": (base64.b64encode(bytes(16)).decode(), "BadDigest"),
    "if-match": ('"other"', "PreconditionFailed"),
    "if-none-match": ("*", "PreconditionFailed"),
    "x-amz-copy-source-if-match": ('"other"', "PreconditionFailed"),
    "x-amz-copy-source-if-modified-since": (FUTURE, "PreconditionFailed"),
    "x-amz-copy-source-if-none-match": (OLD_ETAG, "PreconditionFailed"),
    "x-amz-copy-source-if-unmodified-since": (PAST, "PreconditionFailed"),
    "x-amz-copy-source": ("no-such-bucket/a", "NoSuchBucket"),
    "x-amz-copy-source-range": ("bytes=0-99", "InvalidRange"),
    "x-amz-if-match-last-modified-time": (PAST, "PreconditionFailed"),
    "x-amz-if-match-size": ("99", "PreconditionFailed"),
    "x-amz-metadata-directive": ("OTHER", "InvalidArgument"),
    "x-amz-mp-object-size": ("99", "InvalidRequest"),
    "x-amz-object-lock-mode": ("COMPLIANCE", "InvalidArgument"),
    "x-amz-object-lock-retain-until-date": ("2100-01-01T00:00:00Z", "InvalidArgument"),
    "x-amz-tagging-directive": ("OTHER", "InvalidArgument"),
    ("CompleteMultipartUpload", "x-amz-checksum-type"): ("COMPOSITE", "BadDigest"),
    ("CreateMultipartUpload", "x-amz-checksum-type"): ("COMPOSITE", "InvalidRequest"),
} | {
    f"x-amz-checksum-{name}": (base64.b64encode(b"\1" * size).decode(), "BadDigest")
    for name, size in DIGEST_BYTES.items()
}

# A value, and what then shows in the state.
STORED = {
    "cache-control": ("no-store", "no-store"),
    "content-disposition": ("attachment", "attachment"),
    "content-encoding": ("gzip", "gzip"),
    "content-language": ("en-GB", "en-GB"),
    "content-type": ("video/mp4", "video/mp4"),
    "expires": (FUTURE, FUTURE),
    "x-amz-bucket-object-lock-enabled": ("true", "'ObjectLockEnabled': 'Enabled'"),
    "x-amz-checksum-algorithm": ("CRC32", "ChecksumCRC32"),
    "x-amz-meta-": ("value", "{'name': 'value'}"),
    "x-amz-tagging": ("name=value", "{'Key': 'name', 'Value': 'value'}"),
}

# These ask for nothing that could be otherwise.
MOOT = {
    "content-length": "It is HTTP's own.",
    "x-amz-bucket-object-lock-token": "A lock needs no token.",
    "x-amz-bypass-governance-retention": "No retention has that mode.",
    "x-amz-confirm-remove-self-bucket-access": "No policy can deny anything.",
    "x-amz-object-annotation-directive": "No object has annotations.",
    "x-amz-request-payer": "Nobody pays.",
    "x-amz-sdk-checksum-algorithm": "It only announces the header that has the checksum.",
    "x-amz-transition-default-minimum-object-size": "No rule has a transition.",
}


class WriteHeaders(Case):
    def test_each_is_acted_on_or_refused(self):
        self.s3 = self.front.client(request_checksum_calculation="when_required")
        self.s3.meta.events.register("before-sign.s3", self.add_header)
        self.header = None
        for write in WRITES.split():
            members = self.s3.meta.service_model.operation_model(write).input_shape.members
            places = [it.serialization for it in members.values()]
            names = {
                it["name"].lower() for it in places if it.get("location", "").startswith("header")
            }
            self.set_scene()
            before = self.state()
            for name in sorted(names - set(MOOT) - set(STORED)):
                value, code = GUARDS.get((write, name)) or GUARDS.get(name, ("1", "NotImplemented"))
                with self.subTest(write, header=name):
                    self.assertRaisesRegex(
                        ClientError, rf"\({code}\)", self.send, write, (name, value)
                    )
            self.assertEqual(self.state(), before, write)
            with self.subTest(write, header=None):
                if write in ("PutObjectLockConfiguration", "PutObjectRetention"):
                    self.send("PutBucketVersioning")
                    self.send("PutObjectLockConfiguration")
                self.send(write)
            for name in sorted(names & set(STORED)):
                with self.subTest(write, header=name):
                    self.assert_stored(write, name, before)

    def assert_stored(self, write: str, name: str, without: str):
        self.set_scene()
        value, sign = STORED[name]
        answer = self.send(write, (name.replace("meta-", "meta-name"), value))
        if write == "CreateMultipartUpload":
            self.upload = answer["UploadId"]
            self.send("UploadPart")
            self.send("CompleteMultipartUpload")
        self.assertNotIn(sign, without)
        self.assertIn(sign, self.state())

    def add_header(self, request, **_):
        if self.header:
            del request.headers[self.header[0]]
            request.headers.add_header(*self.header)

    def set_scene(self):
        self.bucket = f"bucket-{next(self.numbers)}"
        for bucket in self.bucket, f"{self.bucket}-empty":
            self.s3.create_bucket(Bucket=bucket)
        self.put("a", b"old")
        self.put("source", b"old")
        self.upload = self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
        self.send("UploadPart")

    def state(self) -> str:
        at, here = self.at("a"), {"Bucket": self.bucket}
        settings = "acl cors lifecycle_configuration policy tagging versioning"
        questions = [(f"get_bucket_{it}", here) for it in settings.split()] + [
            ("list_object_versions", here),
            ("list_multipart_uploads", here),
            ("list_parts", at | {"UploadId": self.upload}),
            ("head_object", at | {"ChecksumMode": "ENABLED"}),
            ("get_object_tagging", at),
            ("head_bucket", {"Bucket": f"{self.bucket}-empty"}),
            ("get_object_lock_configuration", {"Bucket": f"{self.bucket}-new"}),
        ]
        answers = []
        for question, arguments in questions:
            try:
                answers.append(getattr(self.s3, question)(**arguments) | {"ResponseMetadata": None})
            except ClientError as error:
                answers.append(error.response["Error"]["Code"])
        return str(answers)

    def send(self, write: str, header=None) -> dict:
        """A request that is valid, but for what `header` may say."""
        readable = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
        part = {"PartNumber": 1, "ETag": hashlib.md5(b"new").hexdigest()}
        rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}
        arguments = self.at("a") | {
            "Body": b"new",
            "Bucket": self.bucket
            + {"CreateBucket": "-new", "DeleteBucket": "-empty"}.get(write, ""),
            "CopySource": self.at("source"),
            "CORSConfiguration": {
                "CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]
            },
            "Delete": {"Objects": [{"Key": "a"}]},
            "LifecycleConfiguration": {"Rules": [rule]},
            "MetadataDirective": "REPLACE",
            "MultipartUpload": {"Parts": [part]},
            "ObjectLockConfiguration": {"ObjectLockEnabled": "Enabled"},
            "PartNumber": 1,
            "Policy": json.dumps(
                {"Statement": [readable | {"Resource": f"arn:aws:s3:::{self.bucket}/*"}]}
            ),
            "PublicAccessBlockConfiguration": {"BlockPublicAcls": False},
            "Retention": {"Mode": "COMPLIANCE", "RetainUntilDate": FUTURE},
            "TaggingDirective": "REPLACE",
            "UploadId": self.upload,
            "VersioningConfiguration": {"Status": "Enabled"},
        }
        if write.endswith("Tagging"):
            arguments["Tagging"] = {"TagSet": [{"Key": "k", "Value": "v"}]}
        if write.endswith("Acl"):
            arguments["ACL"] = "private"
        members = self.s3.meta.service_model.operation_model(write).input_shape.members
        self.header = header
        try:
            return getattr(self.s3, xform_name(write))(
                **{name: it for name, it in arguments.items() if name in members}
            )
        finally:
            self.header = None
