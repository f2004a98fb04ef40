"""Public reading and CORS: what they are for, and attacks on them."""

import json

from .harness import Front, RawCase, exchange, fetch, key_entry


class PublicCase(RawCase):
    def setUp(self):
        super().setUp()
        self.root = f"{self.front.endpoint}/{self.bucket}"
        for name in ["hls/a.ts", "hls-private", "secret"]:
            self.put(name, name.encode())

    def statement(self, action="s3:GetObject", resource="/hls/*", **more) -> dict:
        resource = f"arn:aws:s3:::{self.bucket}{resource}"
        return {"Effect": "Allow", "Principal": "*", "Action": action, "Resource": resource} | more

    def publish(self, *statements, s3=None) -> str:
        policy = json.dumps({"Version": "2012-10-17", "Statement": statements or self.statement()})
        (s3 or self.s3).put_bucket_policy(Bucket=self.bucket, Policy=policy)
        return policy

    def status(self, target: str, method="GET", headers=None) -> int:
        return fetch(method, self.root + target, None, headers)[0]


class Public(PublicCase):
    def test_a_policy_opens_a_prefix_at_every_front_until_it_is_deleted(self):
        other = Front()
        self.addCleanup(other.stop)
        urls = [f"{front.endpoint}/{self.bucket}/hls/a.ts" for front in (self.front, other)]
        self.assertEqual([fetch("GET", url)[0] for url in urls], [403, 403])
        policy = self.publish()
        self.assertEqual([fetch("GET", url) for url in urls], [(200, b"hls/a.ts")] * 2)
        self.assertEqual(other.client().get_bucket_policy(Bucket=self.bucket)["Policy"], policy)
        self.assertEqual(self.status("/hls/missing"), 404)
        self.s3.delete_bucket_policy(Bucket=self.bucket)
        self.assertEqual([fetch("GET", url)[0] for url in urls], [403, 403])

    def test_a_key_may_copy_what_anyone_may_get_and_no_more(self):
        self.put("hls/a.ts", b"frames", Metadata={"take": "2"}, Tagging="private=yes")
        self.publish()
        self.s3.create_bucket(Bucket=(own := self.bucket + "-own"))
        editor = self.front_with_grants(f"all:{own}").client()
        self.addCleanup(editor.close)
        to = {"Bucket": own, "Key": "copy"}
        editor.copy_object(**to, CopySource=self.at("hls/a.ts"))
        copy = editor.get_object(**to)
        self.assertEqual((copy["Body"].read(), copy["Metadata"]), (b"frames", {"take": "2"}))
        self.assertEqual(editor.get_object_tagging(**to)["TagSet"], [])
        part = to | {"UploadId": editor.create_multipart_upload(**to)["UploadId"], "PartNumber": 1}
        copied = editor.upload_part_copy(**part, CopySource=self.at("hls/a.ts"))
        self.assertEqual(copied["CopyPartResult"]["ETag"], copy["ETag"])
        with self.refused(412, "PreconditionFailed"):
            editor.copy_object(**to, CopySource=self.at("hls/a.ts"), CopySourceIfMatch='"other"')
        with self.refused(403, "AccessDenied"):
            editor.copy_object(**self.at("hls/b.ts"), CopySource=self.at("hls/a.ts"))
        for source in self.at("secret"), self.at("hls/a.ts") | {"VersionId": "1"}:
            with self.refused(403, "AccessDenied"):
                editor.copy_object(**to, CopySource=source)
            with self.refused(403, "AccessDenied"):
                editor.upload_part_copy(**part, CopySource=source)

    def test_an_error_is_xml_whatever_name_it_quotes(self):
        viewer = self.front_with_grants("read:*").client()
        self.addCleanup(viewer.close)
        for name in "take\x1b[2J.mov", "take\uffff":
            with self.refused(403, "AccessDenied"):
                viewer.put_object(**self.at(name), Body=b"frames")

    def test_a_buckets_acl_opens_nothing(self):
        self.put("contract", ACL="private")
        acl = self.s3.get_bucket_acl(Bucket=self.bucket)
        anyone = {"Type": "Group", "URI": "http://acs.amazonaws.com/groups/global/AllUsers"}
        grants = [*acl["Grants"], {"Grantee": anyone, "Permission": "READ"}]
        listed = {"AccessControlPolicy": {"Owner": acl["Owner"], "Grants": grants}}
        for asked in {"ACL": "public-read"}, listed:
            with self.refused(501, "NotImplemented"):
                self.s3.put_bucket_acl(Bucket=self.bucket, **asked)
        with self.refused(501, "NotImplemented"):
            self.s3.create_bucket(Bucket=f"{self.bucket}-public", ACL="public-read")
        self.s3.put_bucket_acl(Bucket=self.bucket, ACL="private")
        self.assertEqual([self.status("/contract"), self.status("")], [403, 403])

    def test_an_objects_acl_is_what_the_policy_makes_it(self):
        with self.refused(400, "AccessControlListNotSupported"):
            self.put("new", ACL="public-read")
        self.open_bucket()
        self.put("new", ACL="public-read")
        self.assertEqual([self.status("/secret"), self.status("")], [200, 403])
        acl = self.s3.get_object_acl(**self.at("secret"))
        self.assertEqual([it["Permission"] for it in acl["Grants"]], ["FULL_CONTROL", "READ"])
        with self.refused(400, "AccessControlListNotSupported"):
            self.s3.put_object_acl(**self.at("secret"), ACL="private")

    def test_a_write_that_asks_to_be_private_is_refused_where_it_would_be_public(self):
        def assert_refused(name: str, acl: str):
            at = self.at(name) | {"ACL": acl}
            for write in [self.s3.put_object, self.s3.create_multipart_upload]:
                with self.refused(400, code):
                    write(**at)
            with self.refused(400, code):
                self.s3.copy_object(**at, CopySource=self.at("secret"))
            self.assert_error(
                fetch("PUT", self.presigned(f"/{name}?x-amz-acl={acl}"), b""), 400, code
            )
            form = self.s3.generate_presigned_post(self.bucket, name, {"acl": acl}, [{"acl": acl}])
            self.assert_error(self.post(form, b""), 400, code)
            self.assertEqual(self.status(f"/{name}"), 404)

        code = "AccessControlListNotSupported"
        self.publish(self.statement("s3:GetObject", "/hls/*"))
        assert_refused("hls/master", "private")
        self.put("hls/shown", ACL="bucket-owner-full-control")
        self.put("hidden", ACL="private")

    def test_p3_a_a_private_write_is_replayed_after_its_bucket_is_published(self):
        def write_all(key: str) -> list:
            put = {"Idempotency-Key": key, "x-amz-acl": "private"}
            copy = put | {"x-amz-copy-source": f"{self.bucket}/secret"}
            return [self.signed("PUT", "/a", b"1", put), self.signed("PUT", "/b", b"", copy)]

        first = write_all("first")
        self.assertEqual([status for status, _ in first], [200, 200])
        self.put("a", b"later")
        self.open_bucket()
        self.assertEqual(write_all("first"), first)
        # The beginning of an upload does not share its key's result with a put.
        reused = {"Idempotency-Key": "first", "x-amz-acl": "private"}
        for status, xml in [*write_all("second"), self.signed("POST", "/a?uploads", b"", reused)]:
            self.assertEqual((status, b"cannot be private" in xml), (500, True))
        self.assert_holds("a", b"later")

    def test_an_acl_that_narrows_its_owners_rights_is_refused(self):
        acl = self.s3.get_bucket_acl(Bucket=self.bucket)
        [own], owner = acl["Grants"], acl["Owner"]
        for policy in [
            {"Owner": owner, "Grants": []},
            {"Owner": owner, "Grants": [own | {"Permission": "READ"}]},
            {"Owner": {"ID": "another"}, "Grants": [own]},
        ]:
            with self.refused(501, "NotImplemented"):
                self.s3.put_bucket_acl(Bucket=self.bucket, AccessControlPolicy=policy)
            with self.refused(501, "NotImplemented"):
                self.s3.put_object_acl(**self.at("secret"), AccessControlPolicy=policy)

    def test_a_key_may_do_what_a_stranger_may_and_no_more(self):
        lists = {"Condition": {"StringLike": {"s3:prefix": ["hls/*"]}}}
        self.publish(self.statement(), self.statement("s3:ListBucket", "", **lists))
        self.front = self.front_with_grants("read:other")
        self.assertEqual(self.signed("GET", "/hls/a.ts"), (200, b"hls/a.ts"))
        for method, target in ("HEAD", "/hls/a.ts"), ("HEAD", ""), ("GET", "?prefix=hls%2F"):
            self.assertEqual(self.signed(method, target)[0], 200, target)
        closed = ["/secret", "", "?prefix=s", "?versions&prefix=hls%2F", "/hls/a.ts?tagging"]
        for target in [*closed, "/hls/a.ts?versionId=1"]:
            self.assert_error(self.signed("GET", target), 403, "AccessDenied")
        self.assert_error(self.signed("DELETE", "/hls/a.ts"), 403, "AccessDenied")

    def test_a_policy_can_open_the_lists_of_a_prefix(self):
        condition = {"StringLike": {"s3:prefix": ["hls/*"]}}
        self.publish(self.statement("s3:ListBucket", "", Condition=condition))
        status, body = fetch("GET", self.root + "?list-type=2&prefix=hls/&start-after=a")
        self.assertEqual((status, body.count(b"<Key>")), (200, 1))
        for target in ["", "?prefix=hls", "?Prefix=hls/", "?versions&prefix=hls/", "/hls/a.ts"]:
            self.assertEqual(self.status(target), 403, target)
        self.assertIn(self.status("?prefix=hls/&prefix="), [400, 403])


class Attacks(PublicCase):
    def test_nothing_else_is_open_beside_a_public_prefix(self):
        self.publish()
        names = ["secret", "hls-private", "hls", "HLS/a.ts", "/hls/a.ts", "hls%252Fa.ts"]
        names += [f"hls/{up}secret" for up in ["../", "%2e%2e/", "..%2F", "..%5C", "a/../../"]]
        queries = ["", "?prefix=hls/", "?list-type=2", "?versions", "?uploads", "?policy", "?cors"]
        queries += ["/hls/a.ts?acl", "/hls/a.ts?tagging", "/hls/a.ts?attributes"]
        for target in [f"/{name}" for name in names] + queries:
            self.assertEqual(self.status(target), 403, target)
        for method in ["PUT", "DELETE", "POST"]:
            for target in (
                ["/hls/a.ts?uploads", "?delete"] if method == "POST" else ["/hls/a.ts", ""]
            ):
                self.assertEqual(self.status(target, method), 403, (method, target))
        self.assertEqual(self.status("?policy", "DELETE"), 403)
        copy = {"x-amz-copy-source": f"/{self.bucket}/secret"}
        self.assertEqual(self.status("/hls/loot", "PUT", copy), 403)
        form = {"url": self.root, "fields": {"key": "hls/loot"}}
        self.assertEqual(self.post(form, b"x")[0], 403)
        self.assertEqual(self.status("/hls/a.ts?response-content-type=text/html"), 400)
        self.assertEqual(fetch("GET", self.front.endpoint + "/")[0], 403)
        self.assertEqual(self.status("-missing/hls/a.ts"), 403)
        self.assertEqual(self.names(), ["hls-private", "hls/a.ts", "secret"])

    def test_a_policy_that_is_not_understood_is_refused_whole(self):
        everything = self.statement(resource="/*")
        for statement in [
            self.statement(Effect="Deny"),
            self.statement("s3:*"),
            self.statement("s3:PutObject"),
            self.statement(Principal={"AWS": "arn:aws:iam::1:root"}),
            self.statement(Condition={"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}}),
            self.statement(Condition={"StringLike": {"s3:prefix": "a", "aws:Referer": "b"}}),
            self.statement(resource="/${aws:username}/*"),
        ]:
            with self.refused(501, "NotImplemented"):
                self.publish(everything, statement)
        for statement in [self.statement(resource="-other/*"), self.statement(NotResource="x")]:
            with self.refused(400, "MalformedPolicy"):
                self.publish(everything, statement)
        self.assertEqual(self.status("/secret"), 403)

    def test_a_key_cannot_publish_or_expire_what_it_cannot_read_or_delete(self):
        front = self.front_with_grants("manage,write:*", f"all:{self.bucket}/hls/")
        rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}}
        for key in ["key-0", "key-1"]:
            s3 = front.client((key, "secret"))
            with self.refused(403, "AccessDenied"):
                self.publish(s3=s3)
            with self.refused(403, "AccessDenied"):
                s3.put_bucket_lifecycle_configuration(
                    Bucket=self.bucket, LifecycleConfiguration={"Rules": [rule]}
                )

    def test_another_tenants_settings_open_nothing(self):
        (self.folder / "keys.toml").write_text(
            key_entry("guest", "--tenant=other", "--grant=all:*")
        )
        front = Front("--keys", self.folder / "keys.toml")
        self.addCleanup(front.stop)
        guest = front.client(("guest", "secret"))
        guest.create_bucket(Bucket=self.bucket)
        self.publish(s3=guest)
        options = ["--prefix", "--keys=keys.toml", "--endpoint", front.endpoint]
        url = self.tool("keelhaul", "presign", f"kh://{self.bucket}", *options).strip()
        self.assertEqual(fetch("GET", url + "secret")[0], 404)
        public = f"{front.endpoint}/{self.bucket}/hls/a.ts"
        self.assertEqual(fetch("GET", public)[0], 403)

        self.publish()
        rule = {"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}
        guest.put_bucket_cors(Bucket=self.bucket, CORSConfiguration={"CORSRules": [rule]})
        for claim in ["X-Amz-Credential=guest", "awsaccesskeyid=guest&signature=x"]:
            answer = exchange("GET", f"{public}?{claim}", None, {"Origin": "https://guest.test"})
            self.assertEqual(answer.status, 200)
            self.assertIsNone(answer.headers["Access-Control-Allow-Origin"], claim)

    def test_a_policy_comes_back_as_it_was_put(self):
        policy = '{\r\n "Statement": []\r\n}'
        self.s3.put_bucket_policy(Bucket=self.bucket, Policy=policy)
        self.assertEqual(self.s3.get_bucket_policy(Bucket=self.bucket)["Policy"], policy)

    def test_a_later_bucket_of_the_same_name_is_private(self):
        self.publish()
        self.tool("aws", "s3", "rm", "--recursive", f"s3://{self.bucket}")
        # The front has now read the policy, and may act on it for a while.
        self.assertEqual(self.status("/hls/a.ts"), 404)
        self.s3.delete_bucket(Bucket=self.bucket)
        self.s3.create_bucket(Bucket=self.bucket)
        self.put("hls/a.ts", b"private")
        self.assertEqual(self.status("/hls/a.ts"), 403)
        with self.refused(404, "NoSuchBucketPolicy"):
            self.s3.get_bucket_policy(Bucket=self.bucket)


class Cors(PublicCase):
    def test_a_browser_is_told_what_the_rules_allow_and_gains_no_right(self):
        page = {"Origin": "https://www.example.com"}
        asks = page | {"Access-Control-Request-Method": "GET"}
        self.assertEqual(self.status("/hls/a.ts", "OPTIONS", asks), 403)
        rule = {
            "AllowedOrigins": ["https://*.example.com"],
            "AllowedMethods": ["GET"],
            "AllowedHeaders": ["Range"],
            "ExposeHeaders": ["ETag"],
            "MaxAgeSeconds": 60,
        }
        self.s3.put_bucket_cors(Bucket=self.bucket, CORSConfiguration={"CORSRules": [rule]})
        self.assertEqual(self.s3.get_bucket_cors(Bucket=self.bucket)["CORSRules"], [rule])
        self.publish()
        by_prefix = self.tool("keelhaul", "presign", "--prefix", f"kh://{self.bucket}").strip()
        for url in [self.root + "/hls/a.ts", by_prefix + "secret", self.url("secret")]:
            answer = exchange(
                "OPTIONS", url, None, asks | {"Access-Control-Request-Headers": "range"}
            )
            self.assertEqual(answer.status, 200)
            self.assertEqual(answer.headers["Access-Control-Allow-Headers"], "range")
            answer = exchange("GET", url, None, page)
            self.assertEqual(answer.status, 200)
            self.assertEqual(answer.headers["Access-Control-Allow-Origin"], page["Origin"])
            self.assertEqual(answer.headers["Access-Control-Expose-Headers"], "ETag")
            self.assertIn("Origin", exchange("GET", url).headers["Vary"])
        self.assertEqual(self.status("/secret", "GET", page), 403)
        for change in [
            {"Origin": "https://www.example.com.evil.test"},
            {"Access-Control-Request-Method": "PUT"},
            {"Access-Control-Request-Headers": "range, authorization"},
        ]:
            answer = exchange("OPTIONS", self.root + "/hls/a.ts", None, asks | change)
            self.assertEqual(
                (answer.status, answer.headers["Access-Control-Allow-Origin"]), (403, None)
            )
        self.s3.delete_bucket_cors(Bucket=self.bucket)
        self.assertEqual(self.status("/hls/a.ts", "OPTIONS", asks), 403)
