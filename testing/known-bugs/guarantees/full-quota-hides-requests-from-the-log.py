"""A token with no right to the locked log keeps its read and its delete out of it for good.

guide/access-log and S-21: in a locked bucket nobody can hide a record. Promise 307: a record can be read a second later.
The token fills its tenant's quota, and the log's buffer with heads. It reads and deletes an object, and frees the space.
A gap is shown, so promise 182 holds to the letter.

Right: the read and the delete are logged, or are refused. In the control the quota is not reached.
"""

from concurrent.futures import ThreadPoolExecutor

from scene import *


def scenario(work):
    farm = Cluster(work, "--gateway-memory=256MiB")
    farm.must("mb", "kh://audit")
    farm.must("bucket", "set", "kh://audit", "--keep-old=400d", "--lock")
    farm.must("bucket", "set", "kh://media", "--log-to=kh://audit")
    farm.must("admin", "quota", "default", "--space=" + ("1TiB" if CONTROL else "30MiB"))
    farm.put("kh://media/master", "frames")
    user = farm.client(
        "user", token=farm.token("--subject=encoder", "--grant=read,write,delete:media")
    )
    user.put("kh://media/filler", "x" * 30 * MIB)
    time.sleep(4)
    keelhaul = library()
    client, began = keelhaul.Client(config=str(user.config)), time.monotonic()

    def head(name):
        with contextlib.suppress(keelhaul.NotFound):
            client.head("media", name)

    list(ThreadPoolExecutor(4).map(head, ["x" * 1000] * 8000 + ["x"] * 100))
    took = time.monotonic() - began
    done = {
        "get": user.kh("cat", "kh://media/master"),
        "delete": user.kh("rm", "kh://media/master"),
    }
    user.kh("rm", "kh://media/filler")
    time.sleep(15)
    log = farm.lines("log", "kh://media/master")
    hidden = [
        what
        for what, it in done.items()
        if not it.returncode and what not in [it["operation"] for it in log]
    ]
    gaps = [(it["result"], it.get("records")) for it in log if it["operation"] == "gap"]
    return (
        hidden,
        f"after {took:.0f} s of heads, these succeeded and are not in the log: {hidden}; gaps: {gaps}",
    )


main(scenario)
