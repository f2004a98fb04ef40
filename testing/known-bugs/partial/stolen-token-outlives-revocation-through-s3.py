"""The token in DIR/client.toml is stolen. The operator revokes it and rotates the token key, as the runbook says.
The thief works out the S3 front's keys from that token, and goes on reading, writing and deleting."""

import http.client
from urllib.parse import urlsplit

from scene import *


def scene(farm, is_control):
    farm.up("--gateways=1", "--storage=3", "--s3")
    need(farm.write("a", 1, 100), "the object cannot be written")
    config = tomllib.loads((farm.dir / "client.toml").read_text())
    mint = lambda subject: (
        run("token", farm.dir, "--admin", "--grant=all:*", f"--subject={subject}")
        .stdout.decode()
        .strip()
    )
    stolen = mint("other") if is_control else config["token"]
    write_toml(farm.dir / "thief.toml", config | {"token": stolen})
    write_toml(farm.dir / "operator.toml", config | {"token": mint("operator")})

    done = run("admin", "revoke", stolen, "--config", farm.dir / "operator.toml")
    need(done.returncode == 0, f"revoke: {said(done)}")
    for step in ["begin", "switch", "finish"]:
        need(run("rotate", "token-key", farm.dir, step).returncode == 0, step)
        time.sleep(5)
    direct = run("cat", "kh://media/a/00000", "--config", farm.dir / "thief.toml")
    need(direct.returncode != 0, "a gateway still takes the stolen token")
    note(f"at a gateway: {said(direct)}")

    def through_s3(method, body=None):
        flags = [f"--endpoint=http://127.0.0.1:{farm.port('s3-0')}", f"--method={method}"]
        signed = run("presign", "kh://media/a/00000", *flags, "--config", farm.dir / "thief.toml")
        url = urlsplit(need(signed.stdout.decode().strip(), f"presign: {said(signed)}"))
        connection = http.client.HTTPConnection(url.netloc, timeout=30)
        connection.request(method, f"{url.path}?{url.query}", body)
        return connection.getresponse().status

    answers = {
        method: through_s3(method, b"x" if method == "PUT" else None)
        for method in ["GET", "PUT", "DELETE"]
    }
    return any(
        it < 300 for it in answers.values()
    ), f"with only the revoked token, the S3 front answers {answers}"


main(scene)
