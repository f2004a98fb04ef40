"""A subject that 195dfb0a issued with a carriage return (from a CRLF list of users) can no longer be revoked.

Promises 431 and 432. The same script that issued it is now refused. The name as one sees it is taken, and revokes nothing.
KEELHAUL_PREVIOUS_195DFB0A is the program of 195dfb0a. Right: one of the two commands ends the token. The control has no CR.
"""

import os
import subprocess
import tomllib

from scene import CONTROL, main, need, run, said, write_toml

PREVIOUS = os.environ["KEELHAUL_PREVIOUS_195DFB0A"]
SUBJECT = "alice" if CONTROL else "alice\r"


def scene(farm):
    farm.up("--storage=3")
    token = subprocess.check_output(
        [PREVIOUS, "token", farm.dir, "--grant=all:*", "--subject", SUBJECT], text=True
    )
    write_toml(
        farm.dir / "other.toml",
        tomllib.loads((farm.dir / "client.toml").read_text()) | {"token": token.strip()},
    )
    works = lambda: (
        run("ls", "kh://media", "--timeout=10s", "--config", farm.dir / "other.toml").returncode
        == 0
    )
    need(works(), "the token does not work")
    answers = [said(farm.client("admin", "revoke", "--subject", it)) for it in (SUBJECT, "alice")]
    return works(), f"the exact name and the bare one gave {answers}; the token works: {works()}"


main(scene)
