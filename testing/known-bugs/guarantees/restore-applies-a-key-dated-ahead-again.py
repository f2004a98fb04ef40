"""After a restore, a dated key is applied again, over a newer write, if its gateway's clock was 5 minutes ahead.

ARCHITECTURE: only the recovery's wait of 20 s rests on a clock. Promises 41 and 101. The restore undoes the first attempt.
The client is the independent one of the audit. Its key has no `origin`, which O-73 allows. The libraries send one.

Right: the repeat gets its result or `KeyExpired`. In the control the clock is true.
"""

import asyncio

from scene import *


def scenario(work):
    sys.path.append(str(ROOT / "testing/audit/promise-check"))
    import wire

    farm, skew = Cluster(work), 0 if CONTROL else 300
    farm.restart("gateway-0", wrong_clock(work, skew))
    key = {1: os.urandom(16), 2: int((time.time() + skew) * 1000)}

    async def put():
        host, port = farm.address("gateway-0").split(":")
        token = tomllib.loads(farm.config.read_text())["token"]
        link = await wire.Connection.dial((host, int(port)), farm.dir / "ca.pem", token)
        try:
            await link.put({1: "media", 2: "film", 3: key}, b"first")
            return "ok"
        except wire.Error as error:
            return error.code
        finally:
            link.close()

    backup = farm.back_up(work / "catalog.backup")
    if (first := asyncio.run(put())) == "Invalid":
        return False, "a key with no origin is refused"
    need(first == "ok", f"the put failed: {first}")
    must("recover", farm.dir, "--yes", "--backup", backup)
    farm.healthy()
    farm.put("kh://media/film", "newer")
    code, now = asyncio.run(put()), farm.text("kh://media/film")
    return now != "newer", f"the repeat gets {code}, and the object is {now!r}"


main(scenario)
