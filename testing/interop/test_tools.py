"""The aws CLI, rclone, s3cmd and minio-go; and the examples in the guide."""

import filecmp
import os
import re

from .harness import MIB, ROOT, Case, noise

TREE = {"empty": 0, "a b/c+d é.ts": 1000, "a b/e/f": 70_000, "master": 17 * MIB + 1}


class Tools(Case):
    def make_tree(self):
        for name, size in TREE.items():
            path = self.folder / "up" / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(noise(size))

    def assert_tree_came_back(self):
        same, _, _ = filecmp.cmpfiles(self.folder / "up", self.folder / "down", TREE, shallow=False)
        self.assertEqual(same, list(TREE))

    def test_aws_cli(self):
        self.make_tree()
        url = f"s3://{self.bucket}"
        self.tool("aws", "s3", "sync", "up", f"{url}/one")
        self.assertTrue(self.s3.head_object(**self.at("one/master"))["ETag"].endswith('-3"'))
        self.tool("aws", "s3", "cp", "--recursive", f"{url}/one", f"{url}/two")
        self.tool("aws", "s3", "sync", f"{url}/two", "down")
        self.assert_tree_came_back()
        self.assertEqual(self.tool("aws", "s3", "sync", "down", f"{url}/two"), "")
        self.tool("aws", "s3", "rb", "--force", url)

    def test_rclone(self):
        self.make_tree()
        remote = f":s3,provider=Other,env_auth,endpoint='{self.front.endpoint}':{self.bucket}"
        options = ["--config=", "--retries=1", "--low-level-retries=1", "--s3-upload-cutoff=6M"]
        for command in [
            ["sync", "up", f"{remote}/one"],
            ["check", "up", f"{remote}/one"],
            ["move", f"{remote}/one", f"{remote}/two"],
            ["sync", f"{remote}/two", "down"],
            ["purge", remote],
        ]:
            self.tool("rclone", *options, *command)
        self.assert_tree_came_back()

    def test_s3cmd_with_its_default_region(self):
        self.make_tree()
        host, url = self.front.endpoint.removeprefix("http://"), f"s3://{self.bucket}-made"
        options = [f"--config={os.devnull}", "--no-ssl", f"--host={host}", f"--host-bucket={host}"]
        (self.folder / "down").mkdir()
        (self.folder / "policy.json").write_text(self.open_policy(f"{self.bucket}-made"))
        for command in [
            ["mb", url],
            ["ls"],
            ["sync", "up/", f"{url}/one/"],
            ["cp", "--recursive", f"{url}/one/", f"{url}/two/"],
            ["sync", f"{url}/two/", "down/"],
            ["setacl", "--acl-private", url],
            ["setpolicy", "policy.json", url],
            ["put", "--acl-public", "up/empty", url],
            ["expire", "--expiry-days=3", "--expiry-prefix=one/", url],
            ["info", f"{url}/empty"],
            ["rb", "--recursive", "--force", url],
        ]:
            self.tool("s3cmd", *options, *command)
        self.assert_tree_came_back()

    def test_minio_go(self):
        self.tool("minio-client", self.bucket)

    def test_the_guides_examples(self):
        blocks = re.findall(
            r"```(sh|python)\n(.*?)```", (ROOT / "docs/guide/s3.md").read_text(), re.DOTALL
        )
        (self.folder / "master.mov").write_bytes(noise(9 * MIB))
        # The first starts a front, and this test has one.
        self.assertTrue(blocks[0][1].startswith("keelhaul s3 --listen"))
        for language, code in blocks[1:]:
            self.tool(*{"sh": ["sh", "-ec"], "python": ["python", "-c"]}[language], code)
