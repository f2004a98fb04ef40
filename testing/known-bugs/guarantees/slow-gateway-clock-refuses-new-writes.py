"""One gateway whose wall clock is behind by over `retry_window` makes new writes fail, though another gateway is sound.

Promises 9, 85 and 86. `retry_window` is 5 s and the clock a minute behind, so that
the catalog soon forgets some keys. Each command has the cluster's usual config, with both gateways.

Right: all new writes succeed. In the control the clock is true.
"""

from scene import *


def scenario(work):
    farm = Cluster(work, "--set=keeper.retry_window=5s", gateways=2)
    for _ in range(30):
        farm.put("kh://media/early", "early")
        time.sleep(1)
    farm.restart("gateway-1", wrong_clock(work, 0 if CONTROL else -60))
    puts = [farm.kh("cp", "-", f"kh://media/{n}", input="new") for n in range(30)]
    errors = [it.stderr for it in puts if it.returncode]
    status = json.loads(farm.kh("admin", "status", "--json").stdout)
    return (
        errors,
        f"{len(errors)} of 30 new puts failed {errors[:1]}; healthy: {status['healthy']}, warnings: {status.get('warnings')}",
    )


main(scenario)
