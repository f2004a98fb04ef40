"""Whatever S3's own model lets a write say is acted on, or refused."""

from concurrent.futures import ThreadPoolExecutor

from .harness import FORM_HEADERS, RawCase, fetch, form_body

WRITES = """AbortMultipartUpload CompleteMultipartUpload CopyObject CreateBucket CreateMultipartUpload
DeleteBucket DeleteBucketCors DeleteBucketLifecycle DeleteBucketPolicy DeleteBucketTagging DeleteObject
DeleteObjects DeleteObjectTagging DeletePublicAccessBlock PutBucketAcl PutBucketCors PutBucketPolicy
PutBucketLifecycleConfiguration PutBucketTagging PutBucketVersioning PutObject PutObjectAcl PutObjectTagging
PutObjectLockConfiguration PutObjectRetention PutPublicAccessBlock UploadPart UploadPartCopy"""


class Parameters(RawCase):
    def test_every_write_refuses_the_parameters_that_are_not_its_own(self):
        for name in WRITES.split():
            operation = self.s3.meta.service_model.operation_model(name)
            members = [it.serialization for it in operation.input_shape.members.values()]
            own = {it["name"] for it in members if it.get("location") == "querystring"}
            path, _, resource = operation.http["requestUri"].partition("?")
            query = "&".join([resource, *(f"{it}=1" for it in own)]).strip("&")
            headers = {"x-amz-copy-source": f"{self.bucket}/b"} if "Copy" in name else {}
            for other in {"dryrun", "max-keys", "prefix", "versionId"} - own:
                target = ("/a?" if "Key" in path else "?") + f"{query}&{other}=1".strip("&")
                with self.subTest(name, other=other):
                    xml = self.signed(operation.http["method"], target, b"", headers)[1]
                    self.assertIn(f"?{other.lower()} is not supported".encode(), xml)

    def test_content_headers_in_a_query_are_stored(self):
        url = self.presigned("/a?Content-Type=text&Cache-Control=no-store")
        self.assertEqual(fetch("PUT", url, b"x", {"Content-Type": "text/html"})[0], 200)
        head = self.s3.head_object(**self.at("a"))
        self.assertEqual((head["ContentType"], head.get("CacheControl")), ("text", "no-store"))

    def test_the_end_of_a_url_is_not_stored_as_that_of_its_object(self):
        url = self.front.client(signature_version="s3").generate_presigned_url(
            "put_object", self.at("a")
        )
        self.assertEqual(fetch("PUT", url, b"x")[0], 200)
        self.assertNotIn(
            "expires", self.s3.head_object(**self.at("a"))["ResponseMetadata"]["HTTPHeaders"]
        )

    def test_a_form_stores_no_metadata_but_its_policys(self):
        form = self.s3.generate_presigned_post(self.bucket, "a")
        headers = FORM_HEADERS | {"x-amz-meta-approved": "yes"}
        url = form["url"] + "?x-amz-meta-approved=yes"
        self.assert_error(fetch("POST", url, form_body(form, b"x"), headers), 403, "AccessDenied")
        self.assertEqual(self.names(), [])

    def test_a_request_for_a_parts_bytes_gets_no_list_of_parts(self):
        upload = self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
        answer = self.signed("GET", f"/a?part&partNumber=1&uploadId={upload}")
        self.assert_error(answer, 501, "NotImplemented")

    def test_a_delete_by_a_true_size_is_not_refused_beside_a_tagging(self):
        tags = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
        with ThreadPoolExecutor(1) as pool:
            for _ in range(40):
                self.put("a", b"bytes")
                tagged = pool.submit(self.signed, "PUT", "/a?tagging", tags)
                answer = self.signed("DELETE", "/a", b"", {"x-amz-if-match-size": "5"})
                tagged.result()
                self.assertEqual((answer[0], self.names()), (204, []))

    def test_a_list_encodes_its_prefix_for_the_clients_that_decode_it(self):
        self.assertIn(b"<Prefix>a%2B<", self.signed("GET", "?encoding-type=url&prefix=a%2B")[1])
        self.assertEqual(self.s3.list_objects(Bucket=self.bucket, Prefix="a+")["Prefix"], "a+")

    def test_a_url_with_the_sha_256_of_an_empty_body_takes_no_other(self):
        query = {"x-amz-checksum-sha256": "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU="}
        self.s3.meta.events.register(
            "before-sign", lambda request, **_: request.params.update(query)
        )
        url = self.s3.generate_presigned_url("put_object", self.at("a"))
        self.assert_error(fetch("PUT", url, b"x"), 400, "BadDigest")
        self.assertEqual(fetch("PUT", url, b"")[0], 200)
