"""An operator's mistakes with certificates and token keys."""

import datetime
import shutil
import time

from answers import Record
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from harness import Cluster, expect, metrics, note, run, scenario


def expire_in(farm, name, seconds):
    """Issues a node's certificate again, as it would be when its life is nearly over."""
    key = serialization.load_pem_private_key((farm.dir / "ca.key").read_bytes(), None)
    path = farm.home(name) / "node.pem"
    old = x509.load_pem_x509_certificate(path.read_bytes())
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)
    start = old.not_valid_before_utc
    new = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), 1, start, end, list(old.extensions)
    ).sign(key, old.signature_hash_algorithm)
    path.write_bytes(new.public_bytes(serialization.Encoding.PEM))
    return old.not_valid_after_utc


@scenario
def certificates_expire():
    """Open links outlive their certificates, so the danger shows only when a node restarts."""
    farm = Cluster()
    record = Record(farm)
    for name in farm.nodes():
        if not name.startswith("gateway"):
            usual_end = expire_in(farm, name, 8)
    note(f"a certificate usually lasts until {usual_end}")
    time.sleep(12)
    _, report = record.compare("the certificates have expired")
    if report["healthy"] and not report["warnings"]:
        farm.kill("storage-0", "catalog-0-0")
        back = all(farm.start("storage-0", "catalog-0-0")) and farm.is_healthy(10)
        expect(back, "P1.h: healthy with no warning, though no node can restart")
    run("rotate", "certificates", farm.dir)
    farm.command("up", "--detach")
    record.expect_whole("the certificates are renewed")


@scenario
def rotations_out_of_order():
    farm = Cluster("--s3")
    record = Record(farm)
    for kind in ("authority", "token-key"):
        for step in ("finish", "switch"):
            expect(run("rotate", kind, farm.dir, step).returncode == 1, f"{kind} {step} first")
        for step in ("begin", "begin", "finish", "switch", "switch", "begin", "finish", "finish"):
            run("rotate", kind, farm.dir, step)
        time.sleep(3)
        record.connect()
        farm.command("restart", within=60)
        record.expect_whole(f"the {kind} was replaced in haste")
        front = metrics(farm, "s3-0")
        expect(not front["s3_failing_keys"], f"the cluster's S3 front does not follow the {kind}")


@scenario
def a_node_misses_a_rotation():
    farm = Cluster()
    record = Record(farm)
    shutil.copytree(farm.home("storage-0"), "before", ignore=shutil.ignore_patterns("data", "pid"))
    for step in ("begin", "switch", "finish"):
        run("rotate", "authority", farm.dir, step)
        shutil.copytree("before", farm.home("storage-0"), dirs_exist_ok=True)
        time.sleep(3)
    record.connect()
    _, report = record.compare("storage-0 has the old authority")
    if report["healthy"]:
        farm.kill("storage-0")
        farm.start("storage-0")
        note(f"after its restart: {farm.report()['problems']}")
    run("rotate", "certificates", farm.dir)
    farm.command("up", "--detach")
    record.expect_whole("it has the new one")
