"""Promises 75, 112 and 181: a front serves its keys within its memory, and does not deadlock.

A front with the default settings is given 500 access keys, one for each customer, say. Nobody uses them.
Then 20 of the keys each put and get 1 MB. Right: all succeed, or the front refuses the file of keys
at its start. --control has 50 keys.
"""

from concurrent.futures import ThreadPoolExecutor

from scene import *


def scenario():
    cluster, count = Cluster("--gateway-memory=1GiB"), 50 if CONTROL else 500
    keys, body = cluster.work / "keys.toml", cluster.work / "body"
    keys.touch(0o600)
    keys.write_text(
        "".join(
            f'[[key]]\naccess_key = "key{n}"\nsecret_key = "secret{n:034}"\n' for n in range(count)
        )
    )
    body.write_bytes(os.urandom(1_000_000))
    must("cp", body, "kh://b/object")
    log = open(cluster.work / "log", "wb")
    front = spawn(KEELHAUL, "s3", "--listen=127.0.0.1:0", "--json", "--keys", keys, stderr=log)
    if not (line := front.stdout.readline()):
        why = (cluster.work / "log").read_text()[-200:]
        need("key" in why and "memory" in why, why)
        return False, f"the front refused to start: {why}"
    endpoint = json.loads(line)["endpoint"]
    time.sleep(5)
    note("the gateway's memory:", cluster.memory())

    def request(n, *more):
        signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"key{n}:secret{n:034}"]
        signed += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        done = subprocess.run(
            ["curl", "-s", "-m60", "-o/dev/null", "-w%{http_code}", *signed, *more],
            capture_output=True,
        )
        return done.stdout.decode() if done.returncode == 0 else f"curl {done.returncode}"

    work = [
        (n, *more)
        for n in range(0, count, count // 20)[:20]
        for more in ([f"{endpoint}/b/object"], ["-T", body, f"{endpoint}/b/{n}"])
    ]
    answers = list(ThreadPoolExecutor(40).map(lambda it: request(*it), work))
    note("gets:", *answers[::2])
    note("puts:", *answers[1::2])
    note(*(cluster.work / "log").read_text().splitlines()[-2:])
    failed = sum(it != "200" for it in answers)
    return failed > 0, f"with {count} idle keys, {failed} of 40 requests failed"


main(scenario)
