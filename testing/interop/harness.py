"""One cluster and one front, shared by all the tests, and a bucket for each test."""

import atexit
import functools
import http.client
import itertools
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import tomllib
import unittest
import urllib.parse
from contextlib import contextmanager
from pathlib import Path
from typing import ClassVar

import boto3
from botocore.auth import HmacV1Auth, S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

MIB = 1 << 20
ROOT = Path(__file__).parents[2]
TIMEOUT_S = 180
FORM_HEADERS = {"Content-Type": "multipart/form-data; boundary=edge"}

# In CI such a test runs all the same, and fails.
needs_ffmpeg = unittest.skipUnless(
    shutil.which("ffprobe") or os.environ.get("CI") == "true", "ffmpeg is not installed"
)


def run(*command, **options) -> str:
    """Runs a command that must succeed, and returns what it printed."""
    command = [str(word) for word in command]
    done = subprocess.run(
        command, check=False, capture_output=True, text=True, timeout=TIMEOUT_S, **options
    )
    assert done.returncode == 0, f"{command} exited {done.returncode}\n{done.stdout}{done.stderr}"
    return done.stdout


def noise(size: int, seed: int = 0) -> bytes:
    return random.Random(seed).randbytes(size)


@functools.cache
def cluster() -> Path:
    scratch = Path(tempfile.mkdtemp(prefix="keelhaul-interop-"))
    atexit.register(shutil.rmtree, scratch)
    folder = scratch / "cluster"
    shape = ["--gateways=2", "--storage=3", "--catalog-shards=1", "--gateway-s3"]
    atexit.register(run, "keelhaul", "cluster", "down", folder)
    run("keelhaul", "cluster", "up", folder, "--detach", *shape)
    os.environ["KEELHAUL_CONFIG"] = str(folder / "client.toml")
    # Whatever the user has set up for the real S3 must not reach these clients.
    for name in [name for name in os.environ if name.startswith(("AWS_", "RCLONE_"))]:
        del os.environ[name]
    os.environ |= {"AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull}
    os.environ["no_proxy"] = os.environ["NO_PROXY"] = "*"
    return folder


def assert_no_crash(name: str, log: Path, runs: bool):
    """No test would see one, since a client tries again when a node fails it."""
    text = log.read_text(errors="replace")
    _, panic, reason = text.partition("panicked at")
    assert not panic, f"{name} has {panic}{reason[:300]}"
    assert runs, f"{name} has ended by itself: {text[-1000:]}"


def assert_no_crash_in(folder: Path, killed=()):
    status = json.loads(run("keelhaul", "cluster", "status", folder, "--json"))
    for node in status["nodes"] + status.get("fronts", []):
        assert_no_crash(node["name"], Path(node["log"]), node["pid"] or node["name"] in killed)


class Front:
    """A `keelhaul s3` process."""

    running: ClassVar[set["Front"]] = set()
    numbers = itertools.count()

    def __init__(self, *options, listen="127.0.0.1:0"):
        self.log = cluster().with_name(f"front-{next(self.numbers)}.log")
        command = ["keelhaul", "s3", f"--listen={listen}", "--json", *map(str, options)]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self.running.add(self)
        atexit.register(self.stop)
        with self.process.stdout as output:
            said = json.loads(output.readline())
        self.aim(said["endpoint"], said)

    def aim(self, endpoint: str, key: dict):
        self.endpoint, self.keys = endpoint, (key["access_key"], key["secret_key"])
        self.environment = os.environ | {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": self.keys[0],
            "AWS_SECRET_ACCESS_KEY": self.keys[1],
        }

    def client(self, keys=None, endpoint=None, **settings):
        access_key, secret_key = keys or self.keys
        settings = {"retries": {"total_max_attempts": 1}, "signature_version": "s3v4"} | settings
        return boto3.client(
            "s3",
            endpoint_url=endpoint or self.endpoint,
            aws_access_key_id=access_key,
            aws_secret_access_key=secret_key,
            config=Config(**settings),
            verify=False,
        )

    def memory(self, measure: str = "RssAnon") -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split(f"{measure}:")[1].split()[0]) * 1024

    def assert_no_crash(self):
        assert_no_crash("a front", self.log, self.process.poll() is None)

    def stop(self):
        try:
            if self in self.running:
                self.running.remove(self)
                self.assert_no_crash()
        finally:
            self.process.kill()
            self.process.wait()


class GatewayFront(Front):
    """The front inside a cluster's first gateway."""

    def __init__(self, folder: Path):
        status = json.loads(run("keelhaul", "cluster", "status", folder, "--json"))
        self.node = status["nodes"][0]
        self.keys_file = folder / "nodes" / self.node["name"] / "keys.toml"
        self.aim(
            status["s3"][self.node["name"]], tomllib.loads(self.keys_file.read_text())["key"][0]
        )


@functools.cache
def shared_front() -> Front:
    """A gateway's own, unless `S3_FRONT=separate`. The fronts that tests start are always separate."""
    return Front() if os.environ.get("S3_FRONT") == "separate" else GatewayFront(cluster())


def exchange(method: str, url: str, body=None, headers=None) -> http.client.HTTPResponse:
    """One plain HTTP request, with its path as it is. A body that is an iterator is sent in chunks.
    The answer has been read into its `body`."""
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=TIMEOUT_S)
    try:
        connection.request(method, f"{parts.path}?{parts.query}", body, headers or {})
        answer = connection.getresponse()
        answer.body = answer.read()
        return answer
    finally:
        connection.close()


def fetch(method: str, url: str, body=None, headers=None) -> tuple[int, bytes]:
    answer = exchange(method, url, body, headers)
    return answer.status, answer.body


def answer_on(connection: socket.socket) -> http.client.HTTPResponse:
    """The next answer, whose body is yet to be read."""
    answer = http.client.HTTPResponse(connection)
    answer.begin()
    return answer


def header_lines(headers: dict[str, str]) -> str:
    return "".join(f"{name}: {value}\r\n" for name, value in headers.items())


def form_body(form: dict, file: bytes) -> bytes:
    part = '--edge\r\nContent-Disposition: form-data; name="{}"\r\n\r\n'
    fields = "".join(f"{part.format(name)}{it}\r\n" for name, it in form["fields"].items())
    return (fields + part.format("file")).encode() + file + b"\r\n--edge--\r\n"


def key_entry(name: str, *token_options: str) -> str:
    """An entry for a file of keys, with a new token. Its secret is `secret`."""
    token = run("keelhaul", "token", cluster(), *token_options).strip()
    return f'[[key]]\naccess_key = "{name}"\nsecret_key = "secret"\ntoken = "{token}"\n'


class Case(unittest.TestCase):
    numbers = itertools.count()

    def setUp(self):
        self.front = shared_front()
        self.addCleanup(self.assert_no_crash)
        self.s3 = self.front.client()
        self.addCleanup(self.s3.close)
        self.bucket = f"bucket-{next(self.numbers)}"
        self.s3.create_bucket(Bucket=self.bucket)
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.folder = Path(scratch.name)

    def assert_no_crash(self):
        assert_no_crash_in(cluster())
        for front in Front.running:
            front.assert_no_crash()

    def at(self, name: str) -> dict:
        return {"Bucket": self.bucket, "Key": name}

    def put(self, name: str, body: bytes = b"", **options) -> dict:
        return self.s3.put_object(**self.at(name), Body=body, **options)

    def read(self, name: str, **options) -> bytes:
        return self.s3.get_object(**self.at(name), **options)["Body"].read()

    def names(self, prefix: str = "") -> list[str]:
        page = self.s3.list_objects_v2(Bucket=self.bucket, Prefix=prefix)
        return [it["Key"] for it in page.get("Contents", [])]

    def open_policy(self, bucket: str = "") -> str:
        """The policy that lets anyone read every object."""
        statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
        resource = {"Resource": f"arn:aws:s3:::{bucket or self.bucket}/*"}
        return json.dumps({"Statement": [statement | resource]})

    def open_bucket(self, s3=None):
        (s3 or self.s3).put_bucket_policy(Bucket=self.bucket, Policy=self.open_policy())

    def is_open(self) -> bool:
        return self.s3.get_bucket_policy_status(Bucket=self.bucket)["PolicyStatus"]["IsPublic"]

    def front_with_grants(self, *grants: str) -> Front:
        """Another front, with `key-0` for the first grant, and so on."""
        entries = [key_entry(f"key-{n}", "--grant", grant) for n, grant in enumerate(grants)]
        (self.folder / "keys.toml").write_text("".join(entries))
        front = Front("--keys", self.folder / "keys.toml")
        self.addCleanup(front.stop)
        return front

    def new_cluster(self, *options: str) -> Path:
        folder = self.folder / "cluster"
        self.addCleanup(run, "keelhaul", "cluster", "down", folder)
        shape = ["--gateways=1", "--storage=3", *options]
        run("keelhaul", "cluster", "up", folder, "--detach", *shape)
        return folder

    def assert_holds(self, name: str, body: bytes):
        self.assertTrue(self.read(name) == body, f"{name} has other bytes")

    def tool(self, *command, **options) -> str:
        return run(*command, **{"env": self.front.environment, "cwd": self.folder} | options)

    @contextmanager
    def refused(self, status: int, code: str):
        with self.assertRaises(ClientError) as caught:
            yield
        answer = caught.exception.response
        found = (answer["ResponseMetadata"]["HTTPStatusCode"], answer["Error"]["Code"])
        self.assertEqual(found, (status, code))
        self.assertTrue(answer["Error"]["Message"])


class RawCase(Case):
    """For requests that no SDK would send as they are."""

    def url(self, name: str, method: str = "GET") -> str:
        return self.tool(
            "keelhaul", "presign", f"kh://{self.bucket}/{name}", "--latest", "--method", method
        ).strip()

    def use_front(self, *options):
        """Gives the test a front of its own."""
        self.front = Front(*options)
        self.addCleanup(self.front.stop)
        self.s3 = self.front.client()

    def start(self, url: str, method: str, headers: str = "") -> socket.socket:
        """A connection on which a request's head has been sent."""
        parts = urllib.parse.urlsplit(url)
        connection = socket.create_connection((parts.hostname, parts.port), TIMEOUT_S)
        self.addCleanup(connection.close)
        head = (
            f"{method} {parts.path}?{parts.query} HTTP/1.1\r\nHost: {parts.netloc}\r\n{headers}\r\n"
        )
        connection.sendall(head.encode())
        return connection

    def sign(
        self, method, target, headers=None, payload="UNSIGNED-PAYLOAD", region="us-east-1"
    ) -> AWSRequest:
        """Signs whatever `payload` says about the body, true or not."""
        request = AWSRequest(method, f"{self.front.endpoint}/{self.bucket}{target}", headers)
        auth = S3SigV4Auth(Credentials(*self.front.keys), "s3", region)
        auth.payload = lambda _: payload
        auth.add_auth(request)
        return request

    def sign_as_version_2(self, request: AWSRequest):
        HmacV1Auth(Credentials(*self.front.keys)).add_auth(request)

    def signed(self, method, target, body=b"", headers=None, payload="UNSIGNED-PAYLOAD"):
        request = self.sign(method, target, headers, payload)
        return fetch(method, request.url, body, dict(request.headers))

    def presigned(self, target: str) -> str:
        """A URL to put to, whose query is signed as it stands."""
        target = urllib.parse.quote(target, safe="/?=&")
        request = AWSRequest("PUT", f"{self.front.endpoint}/{self.bucket}{target}")
        S3SigV4QueryAuth(Credentials(*self.front.keys), "s3", "us-east-1").add_auth(request)
        return request.url

    def post(self, form: dict, file: bytes) -> tuple[int, bytes]:
        return fetch("POST", form["url"], form_body(form, file), FORM_HEADERS)

    def start_post(self, form: dict, body: bytes) -> socket.socket:
        headers = FORM_HEADERS | {"Content-Length": str(len(body))}
        return self.start(form["url"], "POST", header_lines(headers))

    def start_signed(self, method: str, target: str, headers: dict | None = None) -> socket.socket:
        request = self.sign(method, target, headers)
        return self.start(request.url, method, header_lines(dict(request.headers)))

    def assert_error(self, answer, status, code):
        self.assertEqual(answer[0], status, answer[1])
        self.assertIn(f"<Code>{code}</Code>".encode(), answer[1])
