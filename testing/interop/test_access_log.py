"""What the front refuses after it has asked the cluster is in the access log too."""

import json

from .harness import RawCase, fetch
from .test_service import eventually


class AccessLog(RawCase):
    def test_o_182_a_refusal_is_logged_with_its_true_result(self):
        other = f"{self.bucket}-log"
        self.s3.create_bucket(Bucket=other)
        for name in "acl", "match", "size", "source":
            self.put(name, b"x")
        self.tool("keelhaul", "bucket", "set", f"kh://{self.bucket}", "--log-to", f"kh://{other}")
        self.addCleanup(
            self.tool, "keelhaul", "bucket", "set", f"kh://{self.bucket}", "--log-to=off"
        )
        self.signed("GET", "/absent")
        self.signed("PUT", "/acl?acl", b"", {"x-amz-acl": "public-read"})
        self.signed("GET", "/match", b"", {"If-Match": '"00"'})
        self.signed("DELETE", "/size", b"", {"x-amz-if-match-size": "9"})
        source = {"x-amz-copy-source": f"{self.bucket}/source"}
        fetch("PUT", f"{self.front.endpoint}/{other}/copy", b"", source)

        def failures() -> list:
            log = self.tool("keelhaul", "log", f"kh://{self.bucket}", "--json").splitlines()
            records = [it for it in map(json.loads, log) if "via" in it and it["result"] != "ok"]
            return sorted((it["name"], it["result"]) for it in records)

        expected = [
            ("absent", "not_found"),
            ("acl", "access_control_list_not_supported"),
            ("match", "precondition_failed"),
            ("size", "precondition_failed"),
            ("source", "access_denied"),
        ]
        eventually(lambda: self.s3.list_objects_v2(Bucket=other)["KeyCount"], "the log has begun")
        eventually(lambda: len(failures()) >= len(expected), "each refusal is logged")
        self.assertEqual(failures(), expected)
