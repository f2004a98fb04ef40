"""Signatures, keys, framing and memory: what happens around the operations."""

import base64
import socket
import warnings
import zlib
from pathlib import Path

from .harness import MIB, Front, RawCase, cluster, fetch, noise


class Transport(RawCase):
    def test_a_form_may_be_cut_anywhere(self):
        # Wherever a read ends in this, it ends in what may be the start of a boundary.
        body, form = b"\r" * (4 * MIB), self.s3.generate_presigned_post(self.bucket, "form")
        self.assertEqual(self.post(form, body), (204, b""))
        self.assert_holds("form", body)

    def test_p6_b_a_request_without_a_good_signature_is_given_no_memory(self):
        form = self.s3.generate_presigned_post(self.bucket, "form")
        forged = form["fields"] | {"x-amz-signature": "0" * 64}
        part = '--edge\r\nContent-Disposition: form-data; name="{}"\r\n\r\n'

        def beginning(fields: dict, last: str) -> bytes:
            parts = [f"{part.format(name)}{it}\r\n" for name, it in fields.items()]
            return "".join([*parts, part.format(last)]).encode()

        as_form = "Content-Type: multipart/form-data; boundary=edge\r\n"
        for query, headers, sent in [
            ("", as_form, beginning({"key": "a"}, "file")),
            ("", as_form, beginning(form["fields"], "x-ignore-this")),
            ("", as_form, beginning(forged, "file")),
            ("?delete", "", b"<Delete>"),
        ]:
            with self.subTest(query=query, sent=sent):
                headers += f"Content-Length: {2 * MIB}\r\n"
                connection = self.start(form["url"] + query, "POST", headers)
                # A front that kept this would be waiting for the rest.
                connection.sendall(sent + b"x" * (MIB // 2))
                self.assertEqual(connection.recv(12), b"HTTP/1.1 403")

    def test_a_multi_delete_may_have_a_thousand_of_the_longest_names(self):
        doomed = [{"Key": f"{number:01024}"} for number in range(1000)]
        self.put(doomed[-1]["Key"], b"old")
        answer = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": doomed})
        self.assertEqual(len(answer["Deleted"]), 1000)
        self.assertEqual(self.s3.list_objects_v2(Bucket=self.bucket)["KeyCount"], 0)

    def test_a_presigned_url_does_what_was_signed_and_no_more(self):
        self.put("secret", b"secret")
        put, get = self.url("a b+é", "PUT"), self.url("a b+é")
        self.assertEqual(fetch("PUT", put, iter([b"in ", b"chunks"]))[0], 200)
        self.assertEqual(fetch("GET", get, headers={"Range": "bytes=3-"}), (206, b"chunks"))
        self.assert_error(fetch("PUT", get, b"x"), 403, "SignatureDoesNotMatch")
        theft = {"x-amz-copy-source": f"{self.bucket}/secret"}
        self.assert_error(fetch("PUT", put, b"", theft), 403, "AccessDenied")
        self.assert_error(fetch("GET", get.split("?")[0]), 403, "AccessDenied")

        for_ever = self.s3.generate_presigned_url("get_object", self.at("secret"), 8 * 86_400)
        self.assert_error(fetch("GET", for_ever), 400, "AuthorizationQueryParametersError")
        for version in ["s3", "s3v4"]:
            s3 = self.front.client(signature_version=version)
            self.assertEqual(s3.head_object(**self.at("secret"))["ContentLength"], 6)
            self.assertEqual(
                fetch("GET", s3.generate_presigned_url("get_object", self.at("secret"))),
                (200, b"secret"),
            )

    def test_a_copy_whose_source_is_in_the_query_is_not_taken_for_an_empty_put(self):
        self.put("a", b"old")
        s3 = self.front.client(signature_version="s3v4")

        def add_source(request, **_):
            request.url += f"?x-amz-copy-source={self.bucket}%2Fb"

        s3.meta.events.register("before-sign.s3.PutObject", add_source)
        url = s3.generate_presigned_url("put_object", self.at("a"))
        self.assert_error(fetch("PUT", url, b""), 501, "NotImplemented")
        self.assert_holds("a", b"old")

    def test_p2_c_a_body_is_saved_only_if_it_ends_as_it_should(self):
        self.put("a", b"old")
        body = noise(300_000)

        def chunked(content, trailer):
            framed = b"%x\r\n%s\r\n0\r\n%s\r\n" % (len(content), content, trailer)
            headers = {
                "Content-Encoding": "aws-chunked",
                "x-amz-decoded-content-length": str(len(body)),
                "x-amz-trailer": "x-amz-checksum-crc32",
            }
            return self.signed("PUT", "/a", framed, headers, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")

        def trailer(content):
            return b"x-amz-checksum-crc32:%s\r\n" % base64.b64encode(
                zlib.crc32(content).to_bytes(4, "big")
            )

        self.assert_error(chunked(body, trailer(b"other")), 400, "BadDigest")
        self.assert_error(chunked(body, b""), 400, "MalformedTrailerError")
        self.assert_error(chunked(body[1:], trailer(body[1:])), 400, "IncompleteBody")
        self.assert_error(
            self.signed("PUT", "/a", body, payload="0" * 64), 400, "XAmzContentSHA256Mismatch"
        )
        doom = b"<Delete><Object><Key>a</Key></Object></Delete>"
        self.assert_error(
            self.signed("POST", "?delete", doom, {"Content-MD5": "A" * 22 + "=="}), 400, "BadDigest"
        )
        for header, start in [
            ("Content-Length: 9", b"part"),
            ("Transfer-Encoding: chunked", b"4\r\npart\r\n"),
        ]:
            connection = self.start(self.url("a", "PUT"), "PUT", f"{header}\r\n")
            connection.sendall(start)
            connection.shutdown(socket.SHUT_WR)
            self.assertEqual(connection.recv(12), b"HTTP/1.1 400")
        self.assert_holds("a", b"old")

        self.assertEqual(chunked(body, trailer(body))[0], 200)
        self.assert_holds("a", body)
        self.assertNotIn("ContentEncoding", self.s3.head_object(**self.at("a")))

    def test_an_upload_is_saved_though_its_client_hangs_up_after_the_last_chunk(self):
        with self.start(
            self.url("a", "PUT"), "PUT", "Transfer-Encoding: chunked\r\n"
        ) as connection:
            connection.sendall(b"5\r\nhasty\r\n0\r\n\r\n")
        self.s3.get_waiter("object_exists").wait(
            **self.at("a"), WaiterConfig={"Delay": 0.1, "MaxAttempts": 600}
        )
        self.assert_holds("a", b"hasty")

    def test_p3_a_a_request_with_an_idempotency_key_takes_effect_once(self):
        swap = {"Idempotency-Key": "swap", "If-Match": self.put("a", b"old")["ETag"]}
        requests = [
            ("PUT", "/a", b"A", swap),
            (
                "PUT",
                "/b",
                b"",
                {"Idempotency-Key": "copy", "x-amz-copy-source": f"{self.bucket}/a"},
            ),
            ("DELETE", "/a", b"", {"Idempotency-Key": "delete"}),
            ("POST", "/a?uploads", b"", {"Idempotency-Key": "begin"}),
        ]
        answers = [self.signed(*request) for request in requests]
        self.assertEqual([status for status, _ in answers], [200, 200, 204, 200])
        self.put("a", b"B")
        self.assertEqual([self.signed(*request) for request in requests], answers)
        self.assert_error(self.signed("PUT", "/a", b"C", swap), 400, "IdempotencyParameterMismatch")
        self.assert_holds("a", b"B")
        self.assert_holds("b", b"A")

    def test_each_key_has_its_tokens_rights_over_tls(self):
        token = self.tool(
            "keelhaul", "token", cluster(), f"--grant=read:{self.bucket}/public/"
        ).strip()
        keys = self.folder / "keys.toml"
        keys.write_text(
            "[[key]]\naccess_key = 'owner'\nsecret_key = 'one'\n"
            f"[[key]]\naccess_key = 'viewer'\nsecret_key = 'two'\ntoken = '{token}'\n"
        )
        node = next(cluster().rglob("gateway-0/node.pem")).parent
        front = Front(
            "--keys", keys, "--tls-certificate", node / "node.pem", "--tls-key", node / "node.key"
        )
        self.addCleanup(front.stop)
        self.enterContext(warnings.catch_warnings(action="ignore"))

        # Over TLS, boto3 sends aws-chunked bodies with a checksum trailer.
        body, viewer = noise(3 * MIB + 1), front.client(("viewer", "two"))
        front.client().put_object(**self.at("public/a"), Body=body)
        self.assertEqual(viewer.get_object(**self.at("public/a"))["Body"].read(), body)
        viewer.head_bucket(Bucket=self.bucket)
        with self.refused(403, "AccessDenied"):
            viewer.put_object(**self.at("public/a"), Body=body)
        with self.refused(403, "SignatureDoesNotMatch"):
            front.client(("owner", "two")).list_buckets()
        with self.refused(403, "InvalidAccessKeyId"):
            front.client(self.front.keys).list_buckets()

    def test_a_key_sees_nothing_of_another_tenant(self):
        self.put("secret", b"ours")
        token = self.tool("keelhaul", "token", cluster(), "--tenant=guest", "--grant=all:*").strip()
        keys = self.folder / "keys.toml"
        keys.write_text(f"[[key]]\naccess_key = 'guest'\nsecret_key = 'one'\ntoken = '{token}'\n")
        front = Front("--keys", keys)
        self.addCleanup(front.stop)
        guest = front.client()
        self.assertEqual(guest.list_buckets().get("Buckets", []), [])
        guest.create_bucket(Bucket="mine")
        with self.refused(404, "NoSuchBucket"):
            guest.get_object(**self.at("secret"))
        with self.refused(404, "NoSuchBucket"):
            guest.list_objects_v2(Bucket=self.bucket)
        with self.refused(404, "NoSuchBucket"):
            guest.copy_object(Bucket="mine", Key="loot", CopySource=self.at("secret"))

    def test_p5_stalled_requests_hold_back_no_others_and_little_memory(self):
        self.front = Front("--memory=16MiB", "--connections=1")
        self.addCleanup(self.front.stop)
        self.s3 = self.front.client()
        body = noise(48 * MIB)
        self.put("master", body)
        get, put = self.url("master"), self.url("stalled", "PUT")
        for _ in range(50):
            self.assertEqual(self.start(get, "GET").recv(12), b"HTTP/1.1 200")
            self.start(put, "PUT", f"Content-Length: {len(body)}\r\n").sendall(body[:MIB])
        self.put("other", body)
        self.assert_holds("other", body)

        status = Path(f"/proc/{self.front.process.pid}/status").read_text()
        self.assertLess(int(status.split("RssAnon:")[1].split()[0]) * 1024, 96 * MIB)
        # One chunk may be the whole body, as from AWS's SDK for Go, and is not held either.
        headers = {
            "x-amz-decoded-content-length": str(len(body)),
            "x-amz-trailer": "x-amz-checksum-crc32",
        }
        crc = base64.b64encode(zlib.crc32(body).to_bytes(4))
        framed = b"%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % (len(body), body, crc)
        # This makes the kernel forget the earlier peak.
        Path(f"/proc/{self.front.process.pid}/clear_refs").write_text("5")
        before, anonymous = self.front.memory("VmHWM"), self.front.memory()
        answer = self.signed("PUT", "/a", framed, headers, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        self.assertEqual(answer, (200, b""))
        growth = self.front.memory("VmHWM") - before
        self.assertLess(growth, 32 * MIB)
        self.assertLess(anonymous + growth, 96 * MIB)
        self.assert_holds("a", body)
