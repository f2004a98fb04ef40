"""What the reproductions in this folder share: a cluster, a front, and a signer of requests.

It needs only Python's standard library, and target/release/keelhaul under the current directory.
"""

import contextlib
import datetime
import hashlib
import hmac
import http.client
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import traceback
import urllib.parse
from pathlib import Path

KEELHAUL = str(Path("target/release/keelhaul").resolve())
KIB, MIB = 1 << 10, 1 << 20


class Scene:
    """A small cluster in a temporary folder. Everything that it starts ends with it."""

    def __init__(self, stack, *options):
        self.stack = stack
        self.scratch = Path(tempfile.mkdtemp(prefix="keelhaul-s3-"))
        stack.callback(shutil.rmtree, self.scratch, ignore_errors=True)
        self.folder = self.scratch / "cluster"
        self.environment = {
            name: value for name, value in os.environ.items() if not name.startswith("AWS_")
        } | {"KEELHAUL_CONFIG": str(self.folder / "client.toml")}
        stack.callback(self.run, "cluster", "down", self.folder, check=False)
        shape = ["--gateways=2", "--storage=3", "--gateway-memory=256MiB"]
        self.said = self.run("cluster", "up", self.folder, "--detach", *shape, *options).stdout

    def run(self, *arguments, check=True):
        command = [KEELHAUL, *map(str, arguments)]
        done = subprocess.run(
            command, env=self.environment, capture_output=True, text=True, timeout=100, check=False
        )
        assert done.returncode == 0 or not check, f"{arguments}: {done.stderr}"
        return done

    def front(self, *options):
        command = [KEELHAUL, "s3", "--listen=127.0.0.1:0", "--json", *map(str, options)]
        environment = self.environment | {"TOKIO_WORKER_THREADS": "4"}
        process = subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        said = json.loads(process.stdout.readline())
        return Front(said["endpoint"], said["access_key"], said["secret_key"], process)


class Front:
    def __init__(self, endpoint, access_key, secret_key, process=None):
        self.endpoint, self.access_key, self.secret_key = endpoint, access_key, secret_key
        self.host, self.process = urllib.parse.urlsplit(endpoint).netloc, process

    def resident_mib(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) // 1024

    def signature(self, day, text):
        key = f"AWS4{self.secret_key}".encode()
        for part in [day, "us-east-1", "s3", "aws4_request", text]:
            key = hmac.digest(key, part.encode(), "sha256")
        return key.hex()

    def sign(self, method, target, headers=None, payload="UNSIGNED-PAYLOAD"):
        """The headers, with a signature of version 4."""
        now = timestamp()
        headers = {name.lower(): value for name, value in (headers or {}).items()}
        headers |= {"host": self.host, "x-amz-date": now, "x-amz-content-sha256": payload}
        path, _, query = target.partition("?")
        pairs = urllib.parse.parse_qsl(query, keep_blank_values=True)
        query = "&".join(sorted(f"{quote(name)}={quote(value)}" for name, value in pairs))
        names = ";".join(sorted(headers))
        lines = "".join(f"{name}:{headers[name]}\n" for name in sorted(headers))
        canonical = f"{method}\n{path}\n{query}\n{lines}\n{names}\n{payload}"
        scope = f"{now[:8]}/us-east-1/s3/aws4_request"
        digest = hashlib.sha256(canonical.encode()).hexdigest()
        signature = self.signature(now[:8], f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{digest}")
        credential = f"Credential={self.access_key}/{scope}"
        return headers | {
            "authorization": f"AWS4-HMAC-SHA256 {credential}, SignedHeaders={names}, "
            f"Signature={signature}"
        }

    def signed(self, method, target, body=b"", headers=None, payload="UNSIGNED-PAYLOAD"):
        return self.plain(method, target, body, self.sign(method, target, headers, payload))

    def plain(self, method, target, body=None, headers=None):
        """One request as it stands. The answer has been read into its `body`."""
        connection = http.client.HTTPConnection(self.host, timeout=100)
        try:
            connection.request(method, target.removeprefix(self.endpoint), body, headers or {})
            answer = connection.getresponse()
            answer.body = answer.read()
            return answer
        finally:
            connection.close()

    def must(self, method, target, body=b"", headers=None):
        answer = self.signed(method, target, body, headers)
        assert answer.status < 300, (method, target, answer.status, answer.body)
        return answer

    def start(self, method, target, headers):
        """A socket on which a request's head has been sent."""
        host, port = self.host.split(":")
        connection = socket.create_connection((host, int(port)), 100)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        headers = {"host": self.host} | headers
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        connection.sendall(f"{method} {target} HTTP/1.1\r\n{lines}\r\n".encode())
        return connection


def timestamp():
    return datetime.datetime.now(datetime.UTC).strftime("%Y%m%dT%H%M%SZ")


def quote(text):
    return urllib.parse.quote(text, safe="")


def between(xml, element):
    return xml.split(f"<{element}>".encode())[1].split(f"</{element}>".encode())[0].decode()


def brief(answer):
    """An answer's status, and its code if it is an error."""
    code = between(answer.body, "Code") if b"<Code>" in answer.body else ""
    return f"{answer.status} {code}".strip()


def main(reproduce, *options):
    """`reproduce` is given a scene, and returns what is wrong, or nothing."""
    try:
        with contextlib.ExitStack() as stack:
            wrong = reproduce(Scene(stack, *options))
    except Exception:
        traceback.print_exc()
        print("VERDICT: the scene could not be set.")
        sys.exit(2)
    print(f"VERDICT: BUG. {wrong}" if wrong else "VERDICT: the system behaves rightly.")
    sys.exit(1 if wrong else 0)
