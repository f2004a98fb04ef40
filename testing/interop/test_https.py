"""What ordinary TLS clients do to the front's HTTPS, on each record layer."""

import json
import os
import subprocess
import threading
import urllib.parse
import warnings

from .harness import MIB, TIMEOUT_S, RawCase, cluster, noise

BODY = noise(3 * MIB + 17)


class Https(RawCase):
    records = "in-place"

    def setUp(self):
        super().setUp()
        self.enterContext(warnings.catch_warnings(action="ignore"))
        node, config = cluster() / "nodes/gateway-0", cluster() / f"{self.records}.toml"
        usual = (cluster() / "client.toml").read_text()
        config.write_text(f"tls_records = {json.dumps(self.records)}\n{usual}")
        tls = [f"--tls-certificate={node}/node.pem", f"--tls-key={node}/node.key"]
        self.use_front(f"--config={config}", *tls)

    def openssl(self, *options: str) -> subprocess.Popen:
        address = self.front.endpoint.removeprefix("https://")
        command = ["openssl", "s_client", "-connect", address, "-brief", *options]
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        client = self.enterContext(subprocess.Popen(command, **pipes))
        limit = threading.Timer(TIMEOUT_S, client.kill)
        limit.start()
        self.addCleanup(limit.cancel)
        self.addCleanup(client.kill)
        return client

    def request(self, method: str, header: str = "Accept: */*") -> bytes:
        url = urllib.parse.urlsplit(self.url("a", method))
        line = f"{method} {url.path}?{url.query} HTTP/1.1"
        return f"{line}\r\nHost: {url.netloc}\r\n{header}\r\n\r\n".encode()

    def test_curl_boto3_and_rclone_read_what_each_other_wrote(self):
        (self.folder / "up").write_bytes(BODY)
        remote = f":s3,provider=Other,env_auth,endpoint='{self.front.endpoint}':{self.bucket}"
        rclone = ["rclone", "--config=", "--retries=1", "--low-level-retries=1"]
        rclone += ["--no-check-certificate", "copyto"]
        self.tool("curl", "-fsSk", "-T", "up", self.url("a", "PUT"))
        self.put("b", self.read("a"))
        self.tool(*rclone, f"{remote}/b", "between")
        self.tool(*rclone, "between", f"{remote}/c")
        self.tool("curl", "-fsSk", "-o", "down", self.url("c"))
        self.assertTrue((self.folder / "down").read_bytes() == BODY)

    def test_every_cipher_with_padding_short_records_and_a_second_hello(self):
        put = self.request("PUT", f"Content-Length: {len(BODY)}")
        get = self.request("GET", "Connection: close")
        for seed, options in enumerate(
            [
                "-ciphersuites TLS_AES_128_GCM_SHA256 -record_padding 16384",
                "-ciphersuites TLS_AES_256_GCM_SHA384 -max_send_frag 512 -no_middlebox",
                "-ciphersuites TLS_CHACHA20_POLY1305_SHA256 -groups X448:P-256 -alpn h2,http/1.1",
                "-tls1_2 -cipher AES128+AESGCM",
                "-tls1_2 -cipher CHACHA20 -max_send_frag 512",
            ]
        ):
            with self.subTest(options):
                client, body = self.openssl("-ign_eof", *options.split()), noise(len(BODY), seed)
                answers, said = client.communicate(put + body + get)
                self.assertTrue(answers.endswith(body), said)
                # It fails if the connection ends with no `close_notify`.
                self.assertEqual(client.returncode, 0, said)

    def test_a_connection_outlasts_key_updates(self):
        self.put("a", b"the end\n")
        client, get = (
            self.openssl("-msg", "-msgfile", self.folder / "messages"),
            self.request("GET"),
        )
        # The capital asks for the front's key to be replaced too.
        for command in [b"k\n", b"K\n", b"K\n"]:
            os.write(client.stdin.fileno(), command)
            self.assertIn(b"KEYUPDATE\n", client.stderr)
            os.write(client.stdin.fileno(), get)
            self.assertIn(b"the end\n", client.stdout)
        client.communicate()
        messages = (self.folder / "messages").read_text().splitlines()
        self.assertEqual("".join(it[0] for it in messages if "KeyUpdate" in it), ">><><")

    def test_tls_1_1_is_refused_with_an_alert(self):
        client = self.openssl("-tls1_1", "-cipher", "ALL:@SECLEVEL=0")
        self.assertIn(b"alert", client.communicate()[1])


class HttpsOnRustlsRecords(Https):
    records = "rustls"
