"""A real control plane of Kubernetes on loopback: etcd, the API server, the controllers and the scheduler."""

import json
import secrets
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SERVER = "https://127.0.0.1:6443"
ETCD = "http://127.0.0.1:2379"
ZONE = "topology.kubernetes.io/zone"


def until(what: str, condition: Callable[[], object], seconds: float = 180) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.2)


class Plane:
    """Its processes end with the caller's namespace. `kubectl` needs KUBECONFIG set to `config`."""

    def __init__(self, folder: Path):
        self.folder, self.token = folder, secrets.token_hex()
        self.config, key = folder / "kubeconfig", folder / "accounts.key"
        authority = folder / "certificates/apiserver.crt"
        (folder / "tokens").write_text(f"{self.token},admin,admin,system:masters\n")
        subprocess.run(["openssl", "genrsa", "-out", key], check=True, capture_output=True)
        cluster = {"server": SERVER, "certificate-authority": str(authority)}
        config = {
            "clusters": [{"name": "it", "cluster": cluster}],
            "users": [{"name": "it", "user": {"token": self.token}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
        }
        self.config.write_text(json.dumps({**config, "current-context": "it"}))
        self.start("etcd", f"--data-dir={folder}/etcd", "--unsafe-no-fsync")
        self.start(
            "kube-apiserver",
            f"--etcd-servers={ETCD}",
            "--bind-address=127.0.0.1",
            "--advertise-address=10.77.0.1",
            "--service-cluster-ip-range=10.78.0.0/24",
            f"--cert-dir={authority.parent}",
            f"--token-auth-file={folder}/tokens",
            f"--service-account-issuer={SERVER}",
            f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}",
        )
        until("the API server has a certificate", authority.with_suffix(".key").exists)
        self.tls = ssl.create_default_context(cafile=authority)
        until("the API server is ready", self.is_ready)
        common = [f"--kubeconfig={self.config}", "--leader-elect=false", "--secure-port=0"]
        # No kubelet renews the nodes' leases.
        self.start("kube-controller-manager", *common, "--controllers=*,-nodelifecycle")
        self.start("kube-scheduler", *common)

    def start(self, *command: str) -> None:
        with open(self.folder / f"{command[0]}.log", "w") as log:
            subprocess.Popen(command, stdout=log, stderr=log)

    def is_ready(self) -> bool:
        try:
            return bool(self.call("GET", "/api/v1/namespaces/default"))
        except OSError:
            return False

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        kind = "merge-patch+json" if method == "PATCH" else "json"
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": f"application/{kind}"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(SERVER + path, data, headers, method=method)
        with urllib.request.urlopen(request, context=self.tls, timeout=30) as answer:
            return dict(json.load(answer))

    def add_machine(self, name: str, zone: str) -> None:
        room = {"cpu": "64", "memory": "256Gi", "pods": "100"}
        status = {"capacity": room, "allocatable": room}
        node = {"metadata": {"name": name, "labels": {ZONE: zone}}, "status": status}
        self.call("POST", "/api/v1/nodes", node)
        self.call("PATCH", f"/api/v1/nodes/{name}", {"spec": {"taints": None}})

    def add_disk(self, name: str) -> None:
        spec = {
            "capacity": {"storage": "1Ti"},
            "accessModes": ["ReadWriteOnce"],
            "hostPath": {"path": str(self.folder / name)},
        }
        self.call("POST", "/api/v1/persistentvolumes", {"metadata": {"name": name}, "spec": spec})
