"""Versioning, delete markers, object lock, and the lifecycle rules that go with them."""

import json
import time
from datetime import UTC, datetime, timedelta

from botocore.exceptions import ClientError

from .harness import MIB, RawCase, cluster, fetch, noise


class VersionedCase(RawCase):
    def set_versioning(self, status="Enabled"):
        wanted = {"Status": status, "MFADelete": "Disabled"}
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration=wanted)
        self.assertEqual(self.s3.get_bucket_versioning(Bucket=self.bucket)["Status"], status)

    def ids(self, kind="Versions"):
        page = self.s3.list_object_versions(Bucket=self.bucket)
        return [(it["VersionId"], it["IsLatest"]) for it in page.get(kind, [])]

    def delete(self, name, **options):
        answer = self.s3.delete_object(**self.at(name), **options)
        return answer.get("VersionId"), answer.get("DeleteMarker")

    def marker_in_refusal(self, name, **options):
        with self.assertRaises(ClientError) as caught:
            self.read(name, **options)
        answer = caught.exception.response["ResponseMetadata"]
        self.assertEqual(answer["HTTPHeaders"]["x-amz-delete-marker"], "true")
        return answer["HTTPStatusCode"], answer["HTTPHeaders"]["x-amz-version-id"]


class Versioning(VersionedCase):
    def test_versions_and_markers_come_and_go_under_their_own_ids(self):
        self.assertNotIn("VersionId", self.put("a", b"plain"))
        self.assertEqual(self.delete("none"), (None, None))
        self.set_versioning()
        one, two = [self.put("a", it)["VersionId"] for it in [b"one", b"two"]]
        self.assertEqual(self.ids(), [(two, True), (one, False), ("null", False)])
        self.assertEqual(self.read("a", VersionId=one, Range="bytes=1-"), b"ne")
        self.assertEqual(self.read("a", VersionId="null", PartNumber=1), b"plain")

        marker, is_marker = self.delete("a")
        self.assertEqual(self.ids("DeleteMarkers"), [(marker, is_marker)])
        self.assertEqual(self.names(), [])
        self.assertEqual(self.marker_in_refusal("a"), (404, marker))
        self.assertEqual(self.marker_in_refusal("a", VersionId=marker), (405, marker))
        with self.refused(400, "InvalidRequest"):
            self.s3.copy_object(**self.at("b"), CopySource=self.at("a") | {"VersionId": marker})
        with self.refused(409, "BucketNotEmpty"):
            self.s3.delete_bucket(Bucket=self.bucket)

        self.assertEqual(self.delete("a", VersionId=marker), (marker, True))
        self.assertEqual(self.s3.head_object(**self.at("a"))["VersionId"], two)
        with self.refused(412, "PreconditionFailed"):
            self.delete("a", VersionId=two, IfMatch='"other"')
        for _ in range(2):
            self.assertEqual(self.delete("a", VersionId=two), (two, None))
        self.assert_holds("a", b"one")
        with self.refused(404, "NoSuchVersion"):
            self.read("a", VersionId=two)
        with self.refused(400, "InvalidArgument"):
            self.read("a", VersionId="+1")
        self.delete("a", VersionId="null")
        self.assertEqual(self.ids(), [(one, True)])
        self.assertTrue(self.delete("never there")[1])

    def test_while_it_is_suspended_writes_replace_the_version_null(self):
        self.put("a", b"plain")
        self.set_versioning()
        kept = self.put("a", b"kept")["VersionId"]
        self.set_versioning("Suspended")
        self.put("a", b"lost")
        self.assertEqual(self.delete("a"), ("null", True))
        self.assertNotIn("VersionId", self.put("a", b"last"))
        ids = [it for it, _ in self.ids()]
        self.assertEqual((ids[:2], self.ids("DeleteMarkers")), (["null", kept], []))
        self.assertEqual([self.read("a", VersionId=it) for it in ids], [b"last", b"kept", b"plain"])
        pages = self.s3.get_paginator("list_object_versions").paginate(
            Bucket=self.bucket, MaxKeys=1
        )
        self.assertEqual([page["Versions"][0]["VersionId"] for page in pages], ids)

    def test_a_bucket_can_be_emptied_page_by_page(self):
        self.put("a")
        self.set_versioning()
        for name in ["a", "a", "b/1", "b/2", "c é", "c é"]:
            self.put(name)
            self.delete(name)
        paginate = self.s3.get_paginator("list_object_versions").paginate
        rolled = paginate(Bucket=self.bucket, Delimiter="/", MaxKeys=2).build_full_result()
        self.assertEqual(rolled["CommonPrefixes"], [{"Prefix": "b/"}])
        self.assertEqual([it["Key"] for it in rolled["Versions"]], [*"aaa", "c é", "c é"])
        deleted = []
        for page in paginate(Bucket=self.bucket, MaxKeys=5):
            entries = page.get("Versions", []) + page.get("DeleteMarkers", [])
            doomed = {
                "Objects": [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in entries]
            }
            deleted += self.s3.delete_objects(Bucket=self.bucket, Delete=doomed)["Deleted"]
        self.assertEqual((len(deleted), sum("DeleteMarker" in it for it in deleted)), (13, 6))
        self.s3.delete_bucket(Bucket=self.bucket)

    def test_one_key_removes_several_versions_of_a_name(self):
        self.set_versioning()
        ids = [self.put("a")["VersionId"] for _ in range(3)]
        doomed = "".join(
            f"<Object><Key>a</Key><VersionId>{it}</VersionId></Object>" for it in ids[1:]
        )
        request = (
            "POST",
            "?delete",
            f"<Delete>{doomed}</Delete>".encode(),
            {"Idempotency-Key": "k"},
        )
        self.assertEqual(self.signed(*request), self.signed(*request))
        self.assertEqual(self.ids(), [(ids[0], True)])

    def test_an_old_version_is_copied_whole_in_parts_and_onto_its_name(self):
        self.set_versioning()
        old = self.put("a", b"old", Metadata={"m": "1"})["VersionId"]
        self.put("a", b"new")
        source = {"CopySource": self.at("a") | {"VersionId": old}}
        for name in ["b", "a"]:
            copy = self.s3.copy_object(**self.at(name), **source)
            head = self.s3.head_object(**self.at(name))
            self.assertEqual(
                (copy["CopySourceVersionId"], copy["VersionId"]), (old, head["VersionId"])
            )
            self.assertEqual((self.read(name), head["Metadata"]), (b"old", {"m": "1"}))
        upload = self.at("a") | {
            "UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
        }
        part = self.s3.upload_part_copy(**upload, **source, PartNumber=1)["CopyPartResult"]
        parts = {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}}
        for _ in range(2):
            joined = self.s3.complete_multipart_upload(**upload, **parts)["VersionId"]
            self.assertEqual(self.ids()[0], (joined, True))
        self.assertEqual(self.read("a", VersionId=joined), b"old")

    def test_no_undo_destroys_a_version_that_would_not_be_kept(self):
        self.set_versioning()
        old = self.put("a", b"old")["VersionId"]
        self.set_versioning("Suspended")
        self.put("a", b"only")
        undo = ["keelhaul", "undo", f"kh://{self.bucket}/a", "--version", old]
        with self.assertRaisesRegex(AssertionError, "keeps no old versions"):
            self.tool(*undo)
        self.set_versioning()
        self.tool(*undo)
        self.assertEqual([self.read("a"), self.read("a", VersionId="null")], [b"old", b"only"])

    def test_a_version_that_came_back_and_was_tagged_is_still_selected_by_that_number(self):
        self.set_versioning()
        first = self.put("a")["VersionId"]
        self.delete("a", VersionId=self.delete("a")[0])
        back = json.loads(self.tool("keelhaul", "stat", f"kh://{self.bucket}/a", "--json"))
        tags = [{"Key": "take", "Value": "2"}]
        self.s3.put_object_tagging(**self.at("a"), Tagging={"TagSet": tags})
        found = self.s3.get_object_tagging(**self.at("a"), VersionId=str(back["version"]))
        self.assertEqual((found["TagSet"], self.ids()), (tags, [(first, True)]))
        self.delete("a", VersionId=str(back["version"]))
        self.assertEqual(self.ids(), [])

    def test_tags_belong_to_a_version_and_make_no_new_one(self):
        self.set_versioning()
        old, new = [self.put("a")["VersionId"] for _ in range(2)]
        before = self.s3.list_object_versions(Bucket=self.bucket)["Versions"]
        time.sleep(1)
        for version, chosen in [(old, {"VersionId": old}), (new, {})]:
            tags = {"TagSet": [{"Key": "id", "Value": version}]}
            tagged = self.s3.put_object_tagging(**self.at("a"), **chosen, Tagging=tags)
            self.assertEqual(tagged["VersionId"], version)
        self.s3.delete_object_tagging(**self.at("a"))
        found = [
            self.s3.get_object_tagging(**self.at("a"), VersionId=it)["TagSet"] for it in [old, new]
        ]
        self.assertEqual(found, [[{"Key": "id", "Value": old}], []])
        self.assertEqual(self.s3.list_object_versions(Bucket=self.bucket)["Versions"], before)
        # The command line takes the numbers that it lists, whatever tagging has made of them.
        url = f"kh://{self.bucket}/a"
        for line in self.tool("keelhaul", "ls", url, "--versions", "--json").splitlines()[::-1]:
            for command in ["cat", "stat", "undo", "rm"]:
                self.tool("keelhaul", command, url, "--version", json.loads(line)["version"])

    def test_no_stranger_url_or_mere_writer_reaches_old_versions(self):
        self.set_versioning()
        self.open_bucket()
        old = self.put("a", b"withdrawn")["VersionId"]
        self.put("a", b"public")
        presign = ["keelhaul", "presign", f"kh://{self.bucket}/", "--prefix", "--method=GET,DELETE"]
        for base in [f"{self.front.endpoint}/{self.bucket}/", self.tool(*presign).strip()]:
            self.assertEqual(fetch("GET", f"{base}a"), (200, b"public"))
            for method in ["GET", "DELETE"]:
                for name in ["versionId", "version%49d"]:
                    self.assert_error(fetch(method, f"{base}a?{name}={old}"), 403, "AccessDenied")
        writer = self.front_with_grants("read,write,delete:*").client(("key-0", "secret"))
        with self.refused(403, "AccessDenied"):
            writer.delete_object(**self.at("a"), VersionId=old)
        self.assertTrue(writer.delete_object(**self.at("a"))["DeleteMarker"])
        self.assertEqual(self.read("a", VersionId=old), b"withdrawn")

    def test_rclone_reads_the_past_and_purges_it(self):
        remote = f":s3,provider=Other,env_auth,endpoint='{self.front.endpoint}':{self.bucket}"

        def rclone(*command):
            return self.tool(
                "rclone", "--config=", "--retries=1", "--low-level-retries=1", *command
            )

        rclone("backend", "versioning", remote, "Enabled")
        self.put("a.txt", b"old")
        self.put("b.txt", b"stays")
        then = datetime.now(UTC).isoformat()
        time.sleep(1.1)
        self.put("a.txt", b"new")
        rclone("deletefile", f"{remote}/a.txt")
        self.assertEqual(len(rclone("lsf", "--s3-versions", remote).split()), 3)
        self.assertEqual(rclone("cat", f"--s3-version-at={then}", f"{remote}/a.txt"), "old")
        rclone("backend", "cleanup-hidden", remote)
        self.assertEqual(
            (len(self.ids()), self.ids("DeleteMarkers"), self.names()), (1, [], ["b.txt"])
        )
        rclone("purge", remote)
        with self.refused(404, "NoSuchBucket"):
            self.names()

    def test_tags_and_a_copy_onto_itself_move_no_bytes(self):
        def stored():
            nodes = json.loads(self.tool("keelhaul", "cluster", "status", cluster(), "--json"))[
                "nodes"
            ]
            pages = [fetch("GET", it["metrics"])[1] for it in nodes if it["role"] == "storage"]
            lines = [line.split() for page in pages for line in page.splitlines()]
            return sum(
                float(it[-1])
                for it in lines
                if it and it[0].startswith(b"keelhaul_storage_used_bytes")
            )

        body, empty = noise(8 * MIB), stored()
        self.put("a", body)
        full = stored()
        self.s3.put_object_tagging(**self.at("a"), Tagging={"TagSet": [{"Key": "k", "Value": "v"}]})
        for change in [{"MetadataDirective": "REPLACE"}, {"ChecksumAlgorithm": "SHA256"}]:
            self.s3.copy_object(**self.at("a"), CopySource=self.at("a"), **change)
        self.tool("keelhaul", "cp", *[f"kh://{self.bucket}/a"] * 2, "--attribute=k=v")
        self.assertLess(stored() - full, MIB)
        self.assertGreater(full - empty, 8 * MIB)
        self.assert_holds("a", body)

    def test_lifecycle_rules_for_old_versions_markers_and_uploads(self):
        def set_rules(*actions):
            rules = [
                {"ID": str(n), "Status": "Enabled", "Filter": {"Prefix": ""}} | action
                for n, action in enumerate(actions)
            ]
            self.s3.put_bucket_lifecycle_configuration(
                Bucket=self.bucket, LifecycleConfiguration={"Rules": rules}
            )
            return rules

        old = {"NoncurrentVersionExpiration": {"NoncurrentDays": 30}}
        uploads = {"AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 2}}
        rules = set_rules(old | uploads, {"Expiration": {"ExpiredObjectDeleteMarker": True}})
        for status, code, action in [
            (501, "NotImplemented", {"NoncurrentDays": 1, "NewerNoncurrentVersions": 3}),
            (400, "InvalidArgument", {"NoncurrentDays": 0}),
        ]:
            with self.refused(status, code):
                set_rules({"NoncurrentVersionExpiration": action})
        with self.refused(400, "InvalidRequest"):
            set_rules({})
        self.assertEqual(
            self.s3.get_bucket_lifecycle_configuration(Bucket=self.bucket)["Rules"], rules
        )


class ObjectLock(VersionedCase):
    def set_lock(self, **retention):
        rule = {"Rule": {"DefaultRetention": retention}} if retention else {}
        wanted = {"ObjectLockEnabled": "Enabled"} | rule
        self.s3.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration=wanted)
        found = self.s3.get_object_lock_configuration(Bucket=self.bucket)
        self.assertEqual(found["ObjectLockConfiguration"], wanted)

    def test_a_version_keeps_the_retention_that_it_was_written_under(self):
        self.bucket += "-locked"
        self.s3.create_bucket(Bucket=self.bucket, ObjectLockEnabledForBucket=True)
        free = self.put("a", b"free")["VersionId"]
        self.set_lock(Mode="COMPLIANCE", Years=4)
        self.set_lock(Mode="COMPLIANCE", Days=2)
        held = self.put("a", b"held")["VersionId"]
        self.set_lock()

        head = self.s3.head_object(**self.at("a"))
        until = head["ObjectLockRetainUntilDate"]
        self.assertEqual(until.replace(microsecond=0), head["LastModified"] + timedelta(days=2))
        self.assertEqual(
            (head["ObjectLockMode"], head["ObjectLockRetainUntilDate"]), ("COMPLIANCE", until)
        )
        retention = self.s3.get_object_retention(**self.at("a"))["Retention"]
        self.assertEqual(retention, {"Mode": "COMPLIANCE", "RetainUntilDate": until})
        with self.refused(404, "NoSuchObjectLockConfiguration"):
            self.s3.get_object_retention(**self.at("a"), VersionId=free)
        with self.refused(403, "AccessDenied"):
            self.delete("a", VersionId=held, BypassGovernanceRetention=True)
        with self.refused(409, "InvalidBucketState"):
            self.set_versioning("Suspended")

        self.assertTrue(self.delete("a")[1])
        doomed = {"Objects": [{"Key": "a", "VersionId": it} for it in [free, held]]}
        [error] = self.s3.delete_objects(Bucket=self.bucket, Delete=doomed)["Errors"]
        self.assertEqual((error["Code"], error["VersionId"]), ("AccessDenied", held))
        self.assertEqual(self.ids(), [(held, False)])

    def test_a_versions_own_retention_comes_with_any_write_and_only_rises(self):
        def retain(name, days):
            wanted = {"Mode": "COMPLIANCE", "RetainUntilDate": now + timedelta(days=days)}
            self.s3.put_object_retention(**self.at(name), Retention=wanted)

        now = datetime.now(UTC).replace(microsecond=0)
        lock = {
            "ObjectLockMode": "COMPLIANCE",
            "ObjectLockRetainUntilDate": now + timedelta(days=2),
        }
        with self.refused(400, "InvalidRequest"):
            self.put("put", **lock)
        self.set_versioning()
        self.set_lock()
        self.put("later")
        with self.refused(400, "InvalidArgument"):
            retain("later", -1)
        for days in [1, 2, 2]:
            retain("later", days)
        self.put("put", **lock)
        self.s3.copy_object(**self.at("copied"), CopySource=self.at("put"), **lock)
        upload = self.at("joined")
        upload["UploadId"] = self.s3.create_multipart_upload(**upload, **lock)["UploadId"]
        part = {"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1)["ETag"]}
        for _ in range(2):
            self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        for name in ["later", "put", "copied", "joined"]:
            head = self.s3.head_object(**self.at(name))
            self.assertEqual(head, head | lock)
            with self.refused(403, "AccessDenied"):
                retain(name, 1)
            with self.refused(403, "AccessDenied"):
                self.delete(name, VersionId=head["VersionId"])

        base = self.tool("keelhaul", "presign", f"kh://{self.bucket}/", "--prefix", "--method=PUT")
        headers = {
            "x-amz-object-lock-mode": "COMPLIANCE",
            "x-amz-object-lock-retain-until-date": (now + timedelta(days=2)).isoformat(),
        }
        for url in [f"{base.strip()}by-url", self.url("by-url", "PUT")]:
            self.assert_error(fetch("PUT", url, b"", headers), 403, "AccessDenied")

    def test_a_key_that_may_write_but_not_lock_is_refused_before_anything_changes(self):
        self.set_versioning()
        self.set_lock()
        self.put("source")
        until = datetime.now(UTC) + timedelta(days=2)
        lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": until}
        upload = self.at("joined")
        upload["UploadId"] = self.s3.create_multipart_upload(**upload, **lock)["UploadId"]
        part = {"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1)["ETag"]}
        front = self.front_with_grants("read,write:*", "manage,write:*")
        for key in ["key-0", "key-1"]:
            s3 = front.client((key, "secret"))
            for write, arguments in [
                (s3.put_object, self.at("put") | lock),
                (s3.copy_object, self.at("copied") | lock | {"CopySource": self.at("source")}),
                (s3.create_multipart_upload, self.at("begun") | lock),
                (s3.complete_multipart_upload, upload | {"MultipartUpload": {"Parts": [part]}}),
                (s3.create_bucket, {"Bucket": "half-made", "ObjectLockEnabledForBucket": True}),
            ]:
                with self.subTest(key, write=write.__name__), self.refused(403, "AccessDenied"):
                    write(**arguments)
        self.assertEqual(self.names(), ["source"])
        uploads = self.s3.list_multipart_uploads(Bucket=self.bucket)["Uploads"]
        self.assertEqual([it["Key"] for it in uploads], ["joined"])
        self.assertNotIn("half-made", [it["Name"] for it in self.s3.list_buckets()["Buckets"]])

    def test_a_url_for_a_put_cannot_be_made_to_lock_its_object(self):
        self.set_versioning()
        self.set_lock()
        version = self.put("a")["VersionId"]
        until = "<RetainUntilDate>2100-01-01T00:00:00Z</RetainUntilDate>"
        body = f"<Retention><Mode>COMPLIANCE</Mode>{until}</Retention>".encode()
        for signature in ["s3v4", "s3"]:
            s3 = self.front.client(signature_version=signature)
            url = s3.generate_presigned_url("put_object", self.at("a"))
            self.assertEqual(fetch("PUT", f"{url}&retention", body)[0], 403, signature)
        self.delete("a", VersionId=version)

    def test_a_lock_that_would_not_be_kept_is_refused(self):
        with self.refused(409, "InvalidBucketState"):
            self.set_lock()
        self.set_versioning()
        for status, code, retention in [
            (501, "NotImplemented", {"Mode": "GOVERNANCE", "Days": 1}),
            (400, "MalformedXML", {"Mode": "compliance", "Days": 1}),
            (400, "MalformedXML", {"Mode": "COMPLIANCE", "Days": 1, "Years": 1}),
            (400, "InvalidArgument", {"Mode": "COMPLIANCE", "Days": 0}),
            (400, "InvalidArgument", {"Mode": "COMPLIANCE", "Years": 101}),
        ]:
            with self.refused(status, code):
                self.set_lock(**retention)
        with self.refused(404, "ObjectLockConfigurationNotFoundError"):
            self.s3.get_object_lock_configuration(Bucket=self.bucket)
        self.put("a")
        until = datetime.now(UTC) + timedelta(days=1)
        with self.refused(400, "InvalidRequest"):
            self.s3.get_object_retention(**self.at("a"))
        with self.refused(501, "NotImplemented"):
            self.put("b", ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate=until)
        with self.refused(501, "NotImplemented"):
            self.s3.put_object_retention(
                **self.at("a"), Retention={"Mode": "GOVERNANCE", "RetainUntilDate": until}
            )
        with self.refused(501, "NotImplemented"):
            self.s3.put_object_legal_hold(**self.at("a"), LegalHold={"Status": "ON"})
        self.assertEqual(self.names(), ["a"])
