"""After a recovery has given the root other members, the next one starts the former members in their place, and says that all is lost.

Promises 136 (the plan is true) and 339. The new members have other names and the same ports. The former ones are "started in case
they still drain" for ever after, and `recover` of the stopped cluster starts both sets at once, so that they race for the ports.

Right: the plan says that nothing is lost. With --control the members keep their names.
"""

from scene import *

enter()


def scenario(work):
    cluster = Cluster(work, "--gateways=1", "--storage=3")
    must("mb", "kh://media")
    topology = cluster.dir / "topology.toml"
    if not CONTROL:
        topology.write_text(topology.read_text().replace("catalog-0-", "root-"))
    must("recover", cluster.dir, "--yes")
    cluster.put("kh://media/film", "frames")
    need(cluster.healthy(), "not healthy")
    for _ in range(60):
        must("cluster", "down", cluster.dir)
        done = kh("recover", cluster.dir)
        if "No confirmed write is known to be lost" not in done.stdout:
            return f"of a whole cluster, it says: {done.stdout} {done.stderr.splitlines()[-1]}"


main(scenario)
