"""What every system is given, and what it gives back."""

import os
import secrets
import shutil
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from ..processes import run


@dataclass(frozen=True)
class Setup:
    keelhaul: Path
    folder: Path
    cores: list[int]
    gateways: int
    gateway_memory: str
    settings: list[str]
    shards: int = 2
    storage_nodes: int = 7


@dataclass(frozen=True)
class Cluster:
    """`flags` and `environment` point `keelhaul bench` at it."""

    version: str
    servers: dict[str, list[int]]
    flags: list[str]
    environment: dict[str, str] = field(default_factory=dict)
    # Tells how many chunks of garbage have been deleted so far.
    collected: Callable[[], int] | None = None


def find_program(name: str) -> str | None:
    """Where `bench/compare/setup` has put it, or else on the PATH."""
    folders = [f"{sys.prefix}/bin", f"{sys.prefix}/minio/bin", os.environ["PATH"]]
    return shutil.which(name, path=os.pathsep.join(folders))


class S3Access:
    """Fresh keys, and a certificate of the same kind as Keelhaul's own."""

    def __init__(self, folder: Path):
        self.access_key, self.secret_key = secrets.token_hex(10), secrets.token_hex(20)
        self.certificate, self.key = folder / "tls.pem", folder / "tls.key"
        run(
            *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split(),
            *"-subj /CN=localhost -addext subjectAltName=IP:127.0.0.1".split(),
            *["-keyout", self.key, "-out", self.certificate],
        )

    def cluster(self, version: str, servers: dict[str, list[int]], ports: list[int]) -> Cluster:
        endpoints = ",".join(f"https://127.0.0.1:{port}" for port in ports)
        environment = {
            "AWS_ACCESS_KEY_ID": self.access_key,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "AWS_SESSION_TOKEN": "",
            "AWS_REGION": "us-east-1",
            "AWS_CA_BUNDLE": str(self.certificate),
        }
        return Cluster(version, servers, ["--s3", endpoints], environment)
