"""The same calls, as a user of each interface would make them."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from typing import Protocol

import boto3
import keelhaul

SMALL = bytes(1024)


class Interface(Protocol):
    def put(self, bucket: str, name: str) -> None: ...
    def set(self, bucket: str, name: str, content_type: str) -> None: ...
    def finish(self, bucket: str, name: str, upload: str, parts: int) -> None: ...
    def list(self, bucket: str, prefix: str) -> None: ...
    def undo(self, bucket: str, prefix: str, since: datetime) -> None: ...
    def restore(self, bucket: str, name: str, version: int) -> None: ...


class CommandLine:
    def __init__(self, binary: Path) -> None:
        self.binary = binary

    def run(self, *words: str, body: bytes = b"") -> None:
        subprocess.run([self.binary, *words], input=body, stdout=subprocess.DEVNULL, check=True)

    def put(self, bucket: str, name: str) -> None:
        self.run("cp", "-", f"kh://{bucket}/{name}", body=SMALL)

    def set(self, bucket: str, name: str, content_type: str) -> None:
        self.run("set", f"kh://{bucket}/{name}", f"--content-type={content_type}")

    def finish(self, bucket: str, name: str, upload: str, parts: int) -> None:
        self.run(
            "upload", "finish", f"kh://{bucket}/{name}", f"--upload={upload}", f"--parts={parts}"
        )

    def list(self, bucket: str, prefix: str) -> None:
        self.run("ls", "-r", "--versions", "--markers", f"kh://{bucket}/{prefix}")

    def undo(self, bucket: str, prefix: str, since: datetime) -> None:
        self.run("undo", "-r", f"kh://{bucket}/{prefix}", f"--since={since.isoformat()}")

    def restore(self, bucket: str, name: str, version: int) -> None:
        self.run("undo", f"kh://{bucket}/{name}", f"--version={version}")


class Python:
    def __init__(self, stack: ExitStack) -> None:
        self.client = stack.enter_context(keelhaul.Client())

    def put(self, bucket: str, name: str) -> None:
        self.client.put(bucket, name, SMALL)

    def set(self, bucket: str, name: str, content_type: str) -> None:
        self.client.set_metadata(bucket, name, content_type=content_type)

    def finish(self, bucket: str, name: str, upload: str, parts: int) -> None:
        self.client.upload(bucket, name, upload).finish(parts)

    def list(self, bucket: str, prefix: str) -> None:
        for _ in self.client.list_versions(bucket, prefix, markers=True):
            pass

    def undo(self, bucket: str, prefix: str, since: datetime) -> None:
        self.client.undo(bucket, prefix, prefix=True, since=since)

    def restore(self, bucket: str, name: str, version: int) -> None:
        self.client.undo(bucket, name, version=version)


class Go:
    def __init__(self, stack: ExitStack) -> None:
        command = [
            "go",
            "-C",
            str(Path(__file__).parents[2] / "sdk/go"),
            "run",
            "./internal/undobench",
        ]
        pipe = subprocess.PIPE
        self.process = stack.enter_context(
            subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        )

    def run(self, *words: object) -> None:
        print(*words, file=self.process.stdin, flush=True)
        if not (self.process.stdout and self.process.stdout.readline()):
            raise RuntimeError("the Go program has failed")

    def put(self, bucket: str, name: str) -> None:
        self.run("put", bucket, name)

    def set(self, bucket: str, name: str, content_type: str) -> None:
        self.run("set", bucket, name, content_type)

    def finish(self, bucket: str, name: str, upload: str, parts: int) -> None:
        self.run("finish", bucket, name, upload, parts)

    def list(self, bucket: str, prefix: str) -> None:
        self.run("list", bucket, prefix)

    def undo(self, bucket: str, prefix: str, since: datetime) -> None:
        self.run("undo", bucket, prefix, since.isoformat())

    def restore(self, bucket: str, name: str, version: int) -> None:
        self.run("restore", bucket, name, version)


class S3:
    def __init__(self, stack: ExitStack, binary: Path) -> None:
        command = [str(binary), "s3", "--listen=127.0.0.1:0", "--json"]
        front = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(front.terminate)
        said = json.loads(front.stdout.readline() if front.stdout else "")
        self.s3 = boto3.client(
            "s3",
            endpoint_url=said["endpoint"],
            aws_access_key_id=said["access_key"],
            aws_secret_access_key=said["secret_key"],
        )

    def put(self, bucket: str, name: str) -> None:
        self.s3.put_object(Bucket=bucket, Key=name, Body=SMALL)

    def set(self, bucket: str, name: str, content_type: str) -> None:
        at = {"Bucket": bucket, "Key": name}
        self.s3.copy_object(
            **at, CopySource=at, MetadataDirective="REPLACE", ContentType=content_type
        )

    def tag(self, bucket: str, name: str, value: str) -> None:
        tags = {"TagSet": [{"Key": "state", "Value": value}]}
        self.s3.put_object_tagging(Bucket=bucket, Key=name, Tagging=tags)

    def finish(self, bucket: str, name: str, upload: str, parts: int) -> None:
        at = {"Bucket": bucket, "Key": name, "UploadId": upload}
        saved = self.s3.get_paginator("list_parts").paginate(**at).search("Parts")
        named = [{"PartNumber": it["PartNumber"], "ETag": it["ETag"]} for it in saved]
        self.s3.complete_multipart_upload(**at, MultipartUpload={"Parts": named[:parts]})

    def list(self, bucket: str, prefix: str) -> None:
        for _ in self.s3.get_paginator("list_object_versions").paginate(
            Bucket=bucket, Prefix=prefix
        ):
            pass

    def undo(self, bucket: str, prefix: str, since: datetime) -> None:
        """S3 has no undo, so its users remove the delete markers."""
        pages = self.s3.get_paginator("list_object_versions").paginate(Bucket=bucket, Prefix=prefix)
        with ThreadPoolExecutor(4) as pool:
            removals = []
            for page in pages:
                markers = page.get("DeleteMarkers", [])
                if doomed := [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in markers]:
                    delete = {"Objects": doomed, "Quiet": True}
                    removals.append(
                        pool.submit(self.s3.delete_objects, Bucket=bucket, Delete=delete)
                    )
            for removal in removals:
                removal.result()

    def restore(self, bucket: str, name: str, version: int) -> None:
        at = {"Bucket": bucket, "Key": name}
        self.s3.copy_object(**at, CopySource=at | {"VersionId": str(version)})
