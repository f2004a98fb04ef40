"""One gateway of three is two hours ahead, and pauses for a second. The others refuse the puts that leave it.

Their keys are "dated in the future". Right (promises 9 and 85): all succeed. --control leaves the clock right.
"""

import collections
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from clocks import set_clock, start_with_clocks
from scene import CONTROL, borrow, main, nodes


async def scene(farm):
    borrow("python-dev")
    import keelhaul

    def job(number):
        client = keelhaul.Client(str(farm.dir / "client.toml"))
        for _ in range(100):
            time.sleep(0.02)
            try:
                client.put("media", str(number), bytes(2000))
            except keelhaul.Error as error:
                errors[type(error).__name__] += 1

    start_with_clocks(farm, nodes(gateway=3))
    fast, errors = farm.nodes["gateway-0"], collections.Counter()
    set_clock([fast], 0 if CONTROL else 7200)
    time.sleep(3)
    # Only a put that is in flight there meets it.
    for _ in range(5):
        with ThreadPoolExecutor(16) as pool:
            jobs = pool.map(job, range(16))
            time.sleep(2)
            fast.signal(signal.SIGSTOP)
            time.sleep(1)
            fast.signal(signal.SIGCONT)
            list(jobs)
        if errors:
            return f"puts fail, though two gateways are sound: {dict(errors)}"


main(scene)
