"""A revoked token works again, though the last command about it was a `revoke` that succeeded.

Promises 125, 431, 432 and 9. One gateway is cut off from the catalog for a few seconds. A `revoke --undo` begins there, and
succeeds through another. The token is then revoked again, which every gateway confirms. No two commands overlap. When the link
mends, the first gateway makes the change that it was asked for. Right: the token stays revoked. With --control there is no cut.
"""

import subprocess
import time

import scene
from scene import shell


def play():
    with scene.cluster() as farm:
        first, second, third = farm.all("gateway")
        token = shell(farm.program, "token", farm.dir, "--tenant=default", "--grant=all:*").strip()
        read = [
            farm.program,
            "cat",
            "kh://media/master",
            "--config",
            scene.config(farm, [third], token=token, timeout="2s"),
        ]
        works = lambda: subprocess.run(read, capture_output=True).returncode == 0
        shell(*farm.command("cp", __file__, "kh://media/master"))
        assert works()
        shell(*farm.command("admin", "revoke", token))
        second.kill()  # So that the command begins at the first.
        if not scene.IS_CONTROL:
            farm.cut(farm.all("catalog"), [first])
        undo = scene.run(farm, [first, second], "admin", "revoke", "--undo", token)
        time.sleep(0.5)
        second.start()
        assert undo.wait() == 0
        assert scene.run(farm, [third], "admin", "revoke", token).wait() == 0
        assert not works()
        farm.mend()
        time.sleep(8)
        is_back, policy = works(), shell(*farm.command("admin", "policy")).strip()
    return is_back, f"the revoked token reads the object: {is_back}; the policy is {policy!r}"


scene.main(play)
