"""Keelhaul through the S3 that its gateways serve."""

import contextlib
import json
import tomllib
import urllib.parse
from collections.abc import Iterator
from dataclasses import replace

from ..processes import run
from . import keelhaul
from .common import Cluster, S3Access, Setup

TITLE = "Keelhaul's S3"
NOTE = "The same cluster and memory, spoken to over HTTPS as the peers are."

is_installed = keelhaul.is_installed


@contextlib.contextmanager
def start(setup: Setup) -> Iterator[Cluster]:
    access, folder = S3Access(setup.folder), setup.folder / "cluster"
    tls = [f"gateway.s3.tls_certificate={access.certificate}", f"gateway.s3.tls_key={access.key}"]
    with keelhaul.start(replace(setup, settings=setup.settings + tls), "--gateway-s3") as native:
        keys = tomllib.loads((folder / "nodes/gateway-0/keys.toml").read_text())["key"][0]
        access.access_key, access.secret_key = keys["access_key"], keys["secret_key"]
        urls = json.loads(run(setup.keelhaul, "cluster", "status", folder, "--json"))["s3"]
        ports = [urllib.parse.urlsplit(url).port for url in urls.values()]
        yield access.cluster(native.version, native.servers, ports)
