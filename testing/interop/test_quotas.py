"""A quota, as an S3 client meets it."""

import time

from .harness import Case


class Quotas(Case):
    def test_o_141_a_bucket_at_its_quota_refuses_puts_and_takes_deletes(self):
        self.tool("keelhaul", "admin", "quota", "default", "--bucket", self.bucket, "--objects=1")
        with self.refused(403, "QuotaExceeded"):
            for _ in range(1200):
                self.s3.put_object(**self.at("a"), Body=b"frames")
                time.sleep(0.05)
        self.assert_holds("a", b"frames")
        self.s3.delete_object(**self.at("a"))
