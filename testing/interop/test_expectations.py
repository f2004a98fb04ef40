"""What clients expect of S3 besides objects: regions, tags, lifecycle rules and its error codes."""

import base64
import hashlib

from .harness import MIB, RawCase, fetch, noise


class Requests(RawCase):
    def test_a_signature_may_be_for_any_region_and_must_still_be_right(self):
        for region in ["eu-west-3", "auto", "US", "my_place"]:
            request = self.sign("PUT", "/a%20b%2B?x-id=1", {"x-amz-meta-a": "b  c"}, region=region)
            headers = dict(request.headers)
            self.assertEqual(fetch("PUT", request.url, b"x", headers)[0], 200, region)
            for url, changed in [(request.url + "2", {}), (request.url, {"x-amz-meta-a": "d"})]:
                answer = fetch("PUT", url, b"x", headers | changed)
                self.assert_error(answer, 403, "SignatureDoesNotMatch")

    def test_a_put_with_signed_headers_may_be_chunked(self):
        body = noise(MIB + 1)
        upload = self.s3.create_multipart_upload(**self.at("parts"))["UploadId"]
        for payload in ["UNSIGNED-PAYLOAD", hashlib.sha256(body).hexdigest()]:
            for target in [f"/{payload}", f"/parts?partNumber=1&uploadId={upload}"]:
                answer = self.signed("PUT", target, iter([body[:7], body[7:]]), payload=payload)
                self.assertEqual(answer[0], 200, answer)
            self.assert_holds(payload, body)
        [part] = self.s3.list_parts(**self.at("parts"), UploadId=upload)["Parts"]
        self.assertEqual(part["Size"], len(body))
        answer = self.signed("PUT", "/bad", iter([body[1:]]), payload=payload)
        self.assert_error(answer, 400, "XAmzContentSHA256Mismatch")
        self.assertNotIn("bad", self.names())

    def test_errors_have_the_codes_that_s3_gives(self):
        url, signed = f"{self.front.endpoint}/{self.bucket}/a", dict(self.sign("GET", "/a").headers)
        undated = {name: it for name, it in signed.items() if name != "X-Amz-Date"}
        for method, query, headers, status, code in [
            (
                "GET",
                "",
                {"Authorization": "AWS4-HMAC-SHA256 x"},
                400,
                "AuthorizationHeaderMalformed",
            ),
            ("GET", "?X-Amz-Signature=0", {}, 400, "AuthorizationQueryParametersError"),
            ("GET", "?Signature=0", {}, 403, "AccessDenied"),
            ("GET", "", undated, 403, "AccessDenied"),
            ("PATCH", "", signed, 405, "MethodNotAllowed"),
            ("GET", "x" * 1024, {}, 400, "KeyTooLongError"),
            ("GET", "", signed, 404, "NoSuchKey"),
        ]:
            answer = fetch(method, url + query, None, headers)
            self.assert_error(answer, status, code)
        self.assertIn(f"<Resource>/{self.bucket}/a</Resource>".encode(), answer[1])

    def test_a_list_of_ranges_gets_the_whole_object(self):
        self.put("a", b"whole")
        self.assertEqual(
            fetch("GET", self.url("a"), None, {"Range": "bytes=0-1,3-4"}), (200, b"whole")
        )


class Tags(RawCase):
    def tags(self, name: str) -> dict:
        return {
            it["Key"]: it["Value"] for it in self.s3.get_object_tagging(**self.at(name))["TagSet"]
        }

    def set_tags(self, name: str, pairs):
        tags = [{"Key": key, "Value": value} for key, value in pairs]
        self.s3.put_object_tagging(**self.at(name), Tagging={"TagSet": tags})

    def test_tags_are_set_replaced_and_removed_and_nothing_else_changes(self):
        put = self.put("a", b"x", Tagging="a+b=c%26d&e", Metadata={"m": "1"}, ContentType="a/b")
        self.assertEqual(self.tags("a"), {"a b": "c&d", "e": ""})
        self.assertEqual(self.s3.get_object(**self.at("a"))["TagCount"], 2)
        self.set_tags("a", [("é+", "1=%20")])
        self.assertEqual(self.tags("a"), {"é+": "1=%20"})
        for bad in [[("a", "1"), ("a", "2")], [("k" * 129, "")], [(str(n), "") for n in range(11)]]:
            with self.refused(400, "InvalidTag"):
                self.set_tags("a", bad)
        self.s3.delete_object_tagging(**self.at("a"))
        self.assertEqual(self.tags("a"), {})
        head = self.s3.head_object(**self.at("a"))
        found = (head["ETag"], head["Metadata"], head["ContentType"])
        self.assertEqual(found, (put["ETag"], {"m": "1"}, "a/b"))
        with self.refused(404, "NoSuchKey"):
            self.set_tags("missing", [("a", "b")])

    def test_a_copy_replaces_tags_and_metadata_separately(self):
        self.put("a", b"x", Tagging="t=old", Metadata={"m": "old"})
        for tags in ["COPY", "REPLACE"]:
            for metadata in ["COPY", "REPLACE"]:
                new = {"Tagging": "t=new", "Metadata": {"m": "new"}}
                how = {"TaggingDirective": tags, "MetadataDirective": metadata}
                self.s3.copy_object(**self.at("b"), CopySource=self.at("a"), **new, **how)
                found = [self.tags("b")["t"], self.s3.head_object(**self.at("b"))["Metadata"]["m"]]
                self.assertEqual(
                    found, ["old" if it == "COPY" else "new" for it in (tags, metadata)]
                )

    def test_a_multipart_upload_and_a_bucket_have_tags_too(self):
        (self.folder / "file").write_bytes(noise(9 * MIB))
        self.s3.upload_file(self.folder / "file", self.bucket, "a", {"Tagging": "a=b"})
        self.assertEqual(self.tags("a"), {"a": "b"})
        tags = [{"Key": "team", "Value": "video"}]
        self.s3.put_bucket_tagging(Bucket=self.bucket, Tagging={"TagSet": tags})
        self.assertEqual(self.s3.get_bucket_tagging(Bucket=self.bucket)["TagSet"], tags)


class Lifecycle(RawCase):
    def rule(self, name: str, **more) -> dict:
        rule = {"ID": name, "Status": "Enabled", "Filter": {"Prefix": f"{name}/"}}
        return rule | {"Expiration": {"Days": 2}} | more

    def set_rules(self, *rules):
        self.s3.put_bucket_lifecycle_configuration(
            Bucket=self.bucket, LifecycleConfiguration={"Rules": rules}
        )

    def expiring(self) -> list[str]:
        lines = self.tool("keelhaul", "admin", "policy").splitlines()
        return [line.split()[1].split("/")[3] for line in lines if f"/{self.bucket}/" in line]

    def test_o_123_they_are_expiry_rules_that_end_with_their_bucket(self):
        self.tool("keelhaul", "admin", "expire", f"kh://{self.bucket}/operator/", "--after=9d")
        self.set_rules(self.rule("replaced"))
        rules = [self.rule("scratch"), self.rule("kept", Status="Disabled")]
        self.set_rules(*rules)
        found = self.s3.get_bucket_lifecycle_configuration(Bucket=self.bucket)["Rules"]
        self.assertEqual(found, rules)
        self.assertEqual(self.expiring(), ["operator", "scratch"])
        self.s3.delete_bucket(Bucket=self.bucket)
        self.assertEqual(self.expiring(), ["operator"])

    def test_no_prefix_is_read_as_shorter_than_it_was_written(self):
        def document(narrowing: str) -> bytes:
            rule = f"<Status>Enabled</Status>{narrowing}<Expiration><Days>1</Days></Expiration>"
            return f"<LifecycleConfiguration><Rule>{rule}</Rule></LifecycleConfiguration>".encode()

        in_cdata = document("<Filter><Prefix><![CDATA[tmp/]]></Prefix></Filter>")
        self.assert_error(self.signed("PUT", "?lifecycle", in_cdata), 501, "NotImplemented")
        bare = document("<Filter>tmp/</Filter>")
        self.assert_error(self.signed("PUT", "?lifecycle", bare), 400, "MalformedXML")
        for narrowing in ['<Filter Prefix="tmp/"/>', "<Filter><Prefix/>tmp/</Filter>", "tmp/", ""]:
            answer = self.signed("PUT", "?lifecycle", document(narrowing))
            self.assert_error(answer, 400, "MalformedXML")
        astray = document("<Filter/>").replace(b"<Rule>", b"<Prefix>tmp/</Prefix><Rule>")
        self.assert_error(self.signed("PUT", "?lifecycle", astray), 501, "NotImplemented")
        sound = document("<Filter>\n <Prefix>tmp/</Prefix>\n</Filter>")
        digest = {"Content-MD5": base64.b64encode(hashlib.md5(sound).digest()).decode()}
        damaged = sound.replace(b"tmp/", b"t")
        self.assert_error(self.signed("PUT", "?lifecycle", damaged, digest), 400, "BadDigest")
        self.assertEqual(self.expiring(), [])
        self.assertEqual(self.signed("PUT", "?lifecycle", sound, digest)[0], 200)
        self.assertEqual(self.expiring(), ["tmp"])

    def test_no_number_of_days_is_read_as_smaller_than_it_was_written(self):
        for days in ["1,825", "7 years", "1&#44;825", "1<!-- -->e3"]:
            rule = f"<Status>Enabled</Status><Filter/><Expiration><Days>{days}</Days></Expiration>"
            xml = f"<LifecycleConfiguration><Rule>{rule}</Rule></LifecycleConfiguration>"
            self.assert_error(self.signed("PUT", "?lifecycle", xml.encode()), 400, "MalformedXML")

    def test_a_rule_is_refused_if_its_filter_would_be_lost(self):
        for narrower in [
            {"Tag": {"Key": "a", "Value": "b"}},
            {"And": {"Prefix": "a", "ObjectSizeLessThan": 9}},
        ]:
            with self.refused(501, "NotImplemented"):
                self.set_rules(self.rule("fine"), self.rule("narrow", Filter=narrower))
        with self.refused(400, "InvalidArgument"):
            self.set_rules(self.rule("now", Expiration={"Days": 0}))
        with self.refused(404, "NoSuchLifecycleConfiguration"):
            self.s3.get_bucket_lifecycle_configuration(Bucket=self.bucket)
