"""`admin restart` restarts one site's nodes on the word of the other site's status, and takes it down.

Promise 438: it restarts nodes "only while healthy". `apply` refuses another cluster's roster (437), but `restart` compares nothing.
KEELHAUL_CONFIG still names `west`, as it does after second-site.md's failover. `east` has one dead storage node, and serves.

Right: no node is restarted. With --control, the config is east's.
"""

from scene import *

enter()


def scenario(work):
    shape = ("--gateways=1", "--storage=3")
    east, west = Cluster(work, *shape, name="east"), Cluster(work, *shape, name="west")
    need(west.healthy(), "not healthy")
    must("mb", "kh://media", "--config", east.config)
    east.crash("storage-2")
    east.put("kh://media/film", "frames", "--config", east.config)
    restarted = work / "restarted"
    pids = " ".join(f"{name}) pid={it['pid'] or ''};;" for name, it in east.nodes().items())
    how = f"""echo $NAME >> {restarted}; case $NAME in {pids} esac; test -n "$pid" || exit 1
              kill $pid; sleep 8; {KEELHAUL} cluster start {east.dir} $NAME"""
    config = east.config if CONTROL else west.config
    restart = spawn(
        "admin",
        "restart",
        east.dir / "topology.toml",
        "--with",
        how,
        "--from=storage-0",
        "--config",
        config,
    )
    end, failures = time.monotonic() + 25, []
    while restart.poll() is None and time.monotonic() < end:
        done = kh(
            "cp", "-", "kh://media/film", "--timeout=4s", "--config", east.config, input="frames"
        )
        failures += [done.stderr.strip()] * bool(done.returncode)
        time.sleep(0.2)
    if restarted.exists():
        restart.wait(60)
        return f"{restarted.read_text().split()} were restarted beside a dead node; {len(failures)} puts failed: {failures[:1]}"


main(scenario)
