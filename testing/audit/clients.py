"""The Python client, the Go client and the S3 front, behind one method: `send`."""

import base64
import dataclasses
import io
import json
import subprocess
import time
from dataclasses import dataclass, field

import boto3
import botocore.config
import botocore.exceptions
import keelhaul

PART_BYTES = 5 << 20
TIMEOUT_S = 120


@dataclass
class Request:
    op: str  # put, stream, copy, multipart, delete or get
    bucket: str
    name: str
    key: str | None = None
    absent: bool = False
    version: int | None = None
    body: bytes = b""
    attributes: dict = field(default_factory=dict)
    source: str | None = None
    completion: dict | None = None


@dataclass
class Reply:
    status: str  # As in a history's `result`.
    reason: str = ""
    version: int = 0
    body: bytes = b""
    attributes: dict | None = None

    def is_final(self):
        return self.status not in ("failed", "unknown")


def insist(client, request):
    """Sends a request that is not recorded, until it has succeeded."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (reply := client.send(request)).is_final() and time.monotonic() < deadline:
        time.sleep(0.1)
    assert reply.status == "ok", f"{request.op} {request.name}: {reply.status}: {reply.reason}"
    return reply


class Python:
    name, ways, tells_versions = "python", ["put", "stream", "copy"], True

    def __init__(self):
        self.client = keelhaul.Client()

    def send(self, request):
        try:
            return self.call(request)
        except keelhaul.OutcomeUnknown as error:
            return Reply("unknown", str(error))
        except keelhaul.ConditionFailed:
            return Reply("condition_failed")
        except keelhaul.NotFound as error:
            return Reply("not_found", str(error))
        except keelhaul.KeyReused as error:
            return Reply("wrong", str(error))
        except keelhaul.Error as error:
            return Reply("failed", str(error))

    def call(self, r):
        at, how = (r.bucket, r.name), {"idempotency_key": r.key, "if_version": r.version}
        if r.op == "get":
            with self.client.reader(*at) as reader:
                try:
                    return Reply(
                        "ok", "", reader.info.version, reader.read(), reader.info.attributes
                    )
                except keelhaul.NotFound as error:  # The version has gone; the name may not have.
                    return Reply("failed", str(error))
        if r.op == "delete":
            return Reply("ok", version=self.client.delete(*at, **how) or 0)
        if r.op == "copy":
            written = self.client.copy(r.bucket, r.source, *at, if_absent=r.absent, **how)
        else:
            body = io.BytesIO(r.body) if r.op == "stream" else r.body
            written = self.client.put(*at, body, if_absent=r.absent, attributes=r.attributes, **how)
        return Reply("ok", version=written.version)


class Go:
    name, ways, tells_versions = "go", ["put", "stream", "copy"], True

    def __init__(self, puppet):
        self.process = subprocess.Popen([puppet], stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def send(self, request):
        fields = vars(request) | {"body": base64.b64encode(request.body).decode()}
        self.process.stdin.write(json.dumps(fields).encode() + b"\n")
        self.process.stdin.flush()
        reply = json.loads(self.process.stdout.readline())
        body = base64.b64decode(reply["body"] or "")
        return Reply(reply["status"], reply["reason"], reply["version"], body, reply["attributes"])


class S3:
    """boto3 with its retries off, so that every attempt is recorded."""

    name, ways, tells_versions = "s3", ["put", "put", "copy", "multipart"], False

    def __init__(self, front):
        self.client = boto3.Session(front["access_key"], front["secret_key"]).client(
            "s3",
            "us-east-1",
            endpoint_url=front["endpoint"],
            config=botocore.config.Config(retries={"total_max_attempts": 1}),
        )
        self.key = None
        self.client.meta.events.register("before-sign.s3", self.add_key)

    def add_key(self, request, **_):
        if self.key:
            request.headers["Idempotency-Key"] = self.key

    def upload_parts(self, whole):
        """Leaves only the completion to do. Parts go in reverse, and one replaces a decoy."""

        def step(op, body=b"", **completion):
            key = f"{whole.key}-{op}-{completion.get('PartNumber')}-{len(body)}"
            fields = {"op": op, "key": key, "body": body, "completion": completion}
            return insist(self, dataclasses.replace(whole, **fields)).attributes

        upload, parts = step("create")["UploadId"], []
        step("part", b"decoy", UploadId=upload, PartNumber=1)
        step("part", b"never used", UploadId=upload, PartNumber=99)
        for number, at in reversed(list(enumerate(range(0, len(whole.body), PART_BYTES), 1))):
            part = step(
                "part", whole.body[at : at + PART_BYTES], UploadId=upload, PartNumber=number
            )
            parts.insert(0, {"PartNumber": number, "ETag": part["ETag"]})
        whole.completion = {"UploadId": upload, "MultipartUpload": {"Parts": parts}}

    def send(self, request):
        self.key = request.key
        try:
            return self.call(request)
        except botocore.exceptions.ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            if error.response["Error"]["Code"] == "NoSuchKey":
                return Reply("not_found", str(error))
            if status == 412:
                return Reply("condition_failed")
            return Reply(
                "unknown" if status >= 500 or status in (408, 429) else "wrong", str(error)
            )
        except botocore.exceptions.FlexibleChecksumError as error:
            return Reply("wrong", str(error))
        except botocore.exceptions.BotoCoreError as error:
            return Reply("unknown", str(error))

    def call(self, r):
        s3, at = self.client, {"Bucket": r.bucket, "Key": r.name}
        condition = {"IfNoneMatch": "*"} if r.absent else {}
        match r.op:
            case "get":
                found = s3.get_object(**at)
                return Reply("ok", body=found["Body"].read(), attributes=found["Metadata"])
            case "put":
                said = s3.put_object(**at, **condition, Body=r.body, Metadata=r.attributes)
            case "copy":
                said = s3.copy_object(**at, **condition, CopySource=f"{r.bucket}/{r.source}")
            case "delete":
                said = s3.delete_object(**at)
            case "create":
                said = s3.create_multipart_upload(**at, Metadata=r.attributes)
            case "part":
                said = s3.upload_part(**at, **r.completion, Body=r.body)
            case "multipart":
                said = s3.complete_multipart_upload(**at, **condition, **r.completion)
        return Reply("ok", attributes=said)
