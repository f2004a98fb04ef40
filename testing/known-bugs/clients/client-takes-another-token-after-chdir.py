"""A client that was opened as `Client("client.toml")` looks for its `token_file` in whatever folder is current.

After a `chdir` it never sees its own renewed token, and is locked out when the first expires. If the new folder has
a file of that name, it silently becomes that tenant, and its writes are confirmed into that tenant's bucket.
Promises 380, 1, 5.

Right: the client stays its own tenant, and takes up its own renewed token. Control: an absolute path.
"""

import os
import shutil
import time

import scene

scene.use_python_sdk()
import keelhaul


def scenario(cluster):
    def issue(tenant, lifetime):
        options = ["--tenant", tenant, "--grant", "all:*", "--lifetime", lifetime]
        (cluster.work / tenant / "token").write_text(scene.must("token", cluster.dir, *options))

    def connect(tenant):
        os.chdir(cluster.work / tenant)
        return keelhaul.Client(os.path.abspath("client.toml") if scene.CONTROL else "client.toml")

    ca = cluster.dir / scene.tomllib.loads(cluster.config.read_text())["ca"]
    for tenant in ["alice", "bob"]:
        (home := cluster.work / tenant).mkdir()
        shutil.copy(ca, home / "ca.pem")
        text = f'gateways = {cluster.addresses()}\nca = "ca.pem"\ntoken_file = "token"\n'
        (home / "client.toml").write_text(text)
        issue(tenant, "1h")
        scene.must("mb", "kh://media", "--config", home / "client.toml")
    bugs, alice = [], connect("alice")
    alice.put("media", "first", b"1")
    os.chdir(cluster.work / "bob")
    time.sleep(15)
    alice.put("media", "secret", b"2")
    if "secret" in scene.must("ls", "kh://media", "--config", cluster.work / "bob/client.toml"):
        bugs.append("alice's confirmed put is in bob's bucket")

    issue("alice", "10s")
    alice = connect("alice")
    alice.head("media", "first")
    os.chdir(cluster.work)
    issue("alice", "1h")
    time.sleep(20)
    try:
        alice.head("media", "first")
    except keelhaul.PermissionDenied as error:
        bugs.append(f"a renewed token was not taken up: {error}")
    return "; ".join(bugs)


scene.main(scenario)
