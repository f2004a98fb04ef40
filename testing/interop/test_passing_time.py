"""What shows only as time passes: a copy that takes long, and a certificate that is renewed."""

import json
import os
import shutil
import signal
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from unittest import mock

from botocore.exceptions import ClientError

from .harness import ROOT, Front, RawCase, cluster, exchange, fetch, run
from .test_service import eventually


@contextmanager
def paused(role: str):
    nodes = json.loads(run("keelhaul", "cluster", "status", cluster(), "--json"))["nodes"]
    pids = [it["pid"] for it in nodes if it["role"] == role]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class PassingTime(RawCase):
    def test_a_long_copy_outlasts_its_clients_patience_and_ends_with_its_outcome(self):
        self.use_front()
        self.put("a", b"film")
        self.put("tagged")
        self.put("untagged", Tagging="k=v")
        part = self.at("joined") | {"PartNumber": 1}
        part["UploadId"] = self.s3.create_multipart_upload(**self.at("joined"))["UploadId"]
        s3, tags = self.front.client(read_timeout=14), [{"Key": "k", "Value": "v"}]
        source = {"CopySource": self.at("a")}
        kept = {"Bucket": f"{self.bucket}-versions", "Key": "a"}
        self.s3.create_bucket(Bucket=kept["Bucket"], ObjectLockEnabledForBucket=True)

        def unmark(request, **_):
            del request.headers["amz-sdk-invocation-id"]

        unmarked, plain = self.front.client(read_timeout=14), kept | {"Key": "plain"}
        unmarked.meta.events.register("before-send", unmark)
        with ThreadPoolExecutor(8) as pool, paused("gateway"):
            once = pool.submit(unmarked.copy_object, **plain, **source)
            version = pool.submit(s3.copy_object, **kept, **source)
            copied = pool.submit(s3.copy_object, **self.at("b"), **source)
            others = [
                pool.submit(s3.upload_part_copy, **part, **source),
                pool.submit(s3.put_object_tagging, **self.at("tagged"), Tagging={"TagSet": tags}),
                pool.submit(s3.delete_object_tagging, **self.at("untagged")),
            ]
            refused = pool.submit(s3.copy_object, **self.at("tagged"), **source, IfNoneMatch="*")
            missing = pool.submit(self.signed, "DELETE", "/missing?tagging")
            java = self.start_signed("DELETE", "/a?tagging", {"User-Agent": "http/NettyNio"})
            time.sleep(15)
        self.assertEqual(java.recv(12), b"HTTP/1.1 204")
        self.assertIn("ETag", copied.result()["CopyObjectResult"])
        self.assert_holds("b", b"film")
        copied_part, *_ = [it.result() for it in others]
        self.assertIn("ETag", copied_part["CopyPartResult"])
        found = [s3.get_object_tagging(**self.at(it))["TagSet"] for it in ["tagged", "untagged"]]
        self.assertEqual(found, [tags, []])
        self.assertRaisesRegex(ClientError, "PreconditionFailed", refused.result)
        # Without this word, `object_store` takes the copy for saved, and its rename loses the source.
        self.assertRaisesRegex(ClientError, "InternalError", refused.result)
        self.assertEqual(version.result().get("VersionId"), s3.head_object(**kept)["VersionId"])
        given = once.result().get("VersionId")
        versions = s3.list_object_versions(Bucket=kept["Bucket"], Prefix="plain")["Versions"]
        self.assertEqual([given], [it["VersionId"] for it in versions])
        # Some clients take any 200 for the success of a change of tags.
        self.assert_error(missing.result(), 404, "NoSuchKey")

    def test_s_6_a_front_whose_clock_is_slow_takes_nothing_that_has_expired(self):
        shim = self.folder / "shim.so"
        run("cc", "-shared", "-fPIC", "-o", shim, ROOT / "testing/audit/promise-check/shim.c")
        with mock.patch.dict(os.environ, {"LD_PRELOAD": str(shim), "WALL_SHIFT_S": "-600"}):
            slow = Front()
        self.addCleanup(slow.stop)
        self.put("a")
        s3, old = slow.client(), slow.client(signature_version="s3")

        def asks(seconds):
            options = ["--prefix", f"--expires={seconds}s", "--endpoint", slow.endpoint]
            urls = [
                it.generate_presigned_url("get_object", self.at("a"), seconds) for it in (s3, old)
            ]
            urls.append(run("keelhaul", "presign", f"kh://{self.bucket}", *options).strip() + "a")
            form = s3.generate_presigned_post(self.bucket, "a", ExpiresIn=seconds)
            return lambda: [*(fetch("GET", it)[0] for it in urls), self.post(form, b"")[0]]

        self.assertEqual(asks(3600)(), [200, 200, 200, 204])
        brief = asks(1)
        eventually(lambda: brief() == [403] * 4, "all have expired")

    def test_a_front_whose_clock_is_fast_shortens_no_retention(self):
        shim = self.folder / "shim.so"
        run("cc", "-shared", "-fPIC", "-o", shim, ROOT / "testing/audit/promise-check/shim.c")
        with mock.patch.dict(os.environ, {"LD_PRELOAD": str(shim), "WALL_SHIFT_S": "600"}):
            fast = Front()
        self.addCleanup(fast.stop)
        bucket = self.bucket + "-locked"
        self.s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
        # By the fast clock, that has passed.
        end = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=500)
        lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": end}
        headers = {
            "x-amz-object-lock-mode": "COMPLIANCE",
            "x-amz-object-lock-retain-until-date": end.strftime("%Y-%m-%dT%H:%M:%SZ"),
        }
        for version in "s3v4", "s3":
            at = {"Bucket": bucket, "Key": version}
            signer = fast.client(signature_version=version)
            url = signer.generate_presigned_url("put_object", at | lock, 3600)
            answer = exchange("PUT", url, b"master", headers)
            self.assertEqual(answer.status, 200)
            with self.refused(403, "AccessDenied"):
                self.s3.delete_object(**at, VersionId=answer.headers["x-amz-version-id"])

    def test_a_renewed_certificate_is_taken_up_once_its_key_is_there(self):
        def install(node: str, name: str) -> str:
            shutil.copy(next(cluster().rglob(f"{node}/{name}")), self.folder / "next")
            return (self.folder / "next").rename(self.folder / name).read_text()

        def becomes_true(condition):
            deadline = time.monotonic() + 10
            while not condition():
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.1)

        def shows(chain: str) -> bool:
            host, port = front.endpoint.removeprefix("https://").split(":")
            shown = ssl.get_server_certificate((host, int(port)))
            return "".join(shown.split()) in "".join(chain.split())

        old, _ = install("gateway-0", "node.pem"), install("gateway-0", "node.key")
        front = Front(
            f"--tls-certificate={self.folder}/node.pem", f"--tls-key={self.folder}/node.key"
        )
        self.addCleanup(front.stop)
        new = install("gateway-1", "node.pem")
        becomes_true(lambda: "keeping the old HTTPS certificate" in front.log.read_text())
        self.assertTrue(shows(old))
        install("gateway-1", "node.key")
        becomes_true(lambda: shows(new))

    def test_a_chain_that_would_lose_a_certificate_is_refused(self):
        node = next(cluster().rglob("gateway-0/node.pem"))
        (self.folder / "chain.pem").write_text(node.read_text().strip() * 2)
        options = [
            f"--tls-certificate={self.folder}/chain.pem",
            f"--tls-key={node.with_suffix('.key')}",
        ]
        with self.assertRaisesRegex(AssertionError, "line of its own"):
            run("keelhaul", "s3", "--listen=127.0.0.1:0", *options)
