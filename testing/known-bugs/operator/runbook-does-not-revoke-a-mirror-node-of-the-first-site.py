"""The failover's first step revokes nothing if the mirror is a node of the first site. That site's return then destroys newer data.

Promise 299. guide/mirror: a mirror may be a node "in either cluster's topology. Put the other cluster's client.toml ... in the
node's folder". second-site: "Give the mirror a token of its own at the destination. One that is a node has one, whose subject
is the node's name", and `admin revoke --subject mirror-0 --profile west`.

Right: the second site's writes survive the first's return, or some step is refused. With --control, the node is the second site's.
"""

from scene import *

enter()


def scenario(work):
    shape = ("--gateways=1", "--storage=3")
    east, west = Cluster(work, *shape, name="east"), Cluster(work, *shape, name="west")
    at = lambda site: ("--config", site.config)
    for site in (east, west):
        must("mb", "kh://masters", "--feed", *at(site))

    home, other, field = (west, east, "source_config") if CONTROL else (east, west, "dest_config")
    topology, folder = home.dir / "topology.toml", home.dir / "nodes/mirror-0"
    machine = next(iter(__import__("tomllib").loads(topology.read_text())["machines"]))
    with topology.open("a") as file:
        file.write(f"""
[[nodes]]
name = "mirror-0"
role = "mirror"
machine = "{machine}"
port = 7440
settings = {{ source = "kh://masters", dest = "kh://masters", delete = true, connections = 2, {field} = "other.toml" }}
""")
    folder.mkdir()
    shutil.copy(other.dir / "ca.pem", folder / "other.pem")
    (folder / "other.toml").write_text(other.config.read_text().replace("ca.pem", "other.pem"))
    if (done := kh("cluster", "apply", home.dir)).returncode:
        need("token" in done.stderr, f"apply failed: {done.stderr}")
        return say("the node was refused:", done.stderr)

    text = lambda name: kh("cat", f"kh://masters/{name}", *at(west)).stdout or None
    for name in ("film", "poster"):
        east.put(f"kh://masters/{name}", "first cut", *at(east))
        need(until(lambda: text(name), 30), "the mirror copies nothing")
    home.crash("mirror-0")
    east.put("kh://masters/film", "second cut", *at(east))
    must("rm", "kh://masters/poster", *at(east))
    must("cluster", "down", east.dir, "--force")

    if (done := kh("admin", "revoke", "--subject=mirror-0", *at(west))).returncode:
        return say("the revocation was refused:", done.stderr)
    for name in ("film", "poster"):
        west.put(f"kh://masters/{name}", "third cut", *at(west))

    must("cluster", "up", east.dir, "--detach")
    must("cluster", "start", home.dir, "mirror-0")
    if until(lambda: text("film") != "third cut" or text("poster") != "third cut", 15):
        time.sleep(1)
        return f"`revoke` succeeded, yet the second site's 'third cut' became {text('film')!r} and {text('poster')!r}"


main(scenario)
