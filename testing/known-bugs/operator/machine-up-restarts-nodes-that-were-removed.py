"""`machine down --removed` succeeds, and a `machine up` that stays starts those nodes again. A retired mirror goes on deleting.

Promises 443 and 96 (deployment, "remove a node": "Stop it after `apply` has returned, with `machine down BUNDLE --removed`").
A mirror has moved a bucket to another cluster. It is removed by the four steps, and stopped. Then the old bucket is emptied.

Right: the mirror stays stopped, and the other cluster keeps its objects. With --control, `machine up` has `--detach`.
"""

from scene import *

enter()
TOPOLOGY = """
machines.one = { host = "127.0.0.1", cores = 2, memory = "2GiB" }
nodes = [
    { name = "gateway-0", role = "gateway", machine = "one", port = 7400 },
    { name = "keeper-0", role = "keeper", machine = "one", port = 7402 },
%s]
"""
DISKS = "".join(
    f"""    {{ name = "storage-{n}", role = "storage", machine = "one", domain = "d{n}", port = {7410 + 2 * n} }},
    {{ name = "catalog-{n}", role = "catalog", machine = "one", domain = "d{n}", port = {7420 + 2 * n} }},\n"""
    for n in range(3)
)
MIRROR = """    { name = "mirror-0", role = "mirror", machine = "one", port = 7440, settings = { source = "kh://media", \
dest = "kh://media", delete = true, connections = 2, dest_config = "west.toml" } },\n"""


def scenario(work):
    west = Cluster(work, "--gateways=1", "--storage=3", name="west")
    east, bundle, topology = work / "east", work / "out/one", work / "topology.toml"
    at_east = ("--config", east / "client.toml")
    topology.write_text(TOPOLOGY % (DISKS + MIRROR))
    must("generate", topology, east, "--bundles", work / "out")
    shutil.copy(west.dir / "ca.pem", bundle / "nodes/mirror-0/west.pem")
    (bundle / "nodes/mirror-0/west.toml").write_text(
        west.config.read_text().replace("ca.pem", "west.pem")
    )
    FOLDERS.append(("machine", bundle))
    up = spawn("machine", "up", bundle, "--create", *["--detach"] * CONTROL)
    need("running" in (line := up.stdout.readline()), line)
    must("mb", "kh://media"), must("mb", "kh://media", "--feed", *at_east)
    must("cp", "-", "kh://media/film", *at_east, input="frames")
    need(until(lambda: west.names("kh://media"), 30), "the mirror copies nothing")

    topology.write_text(TOPOLOGY % DISKS)
    must("generate", topology, east, "--bundles", work / "out")
    must("admin", "apply", east, *at_east)
    must("machine", "down", bundle, "--removed")
    must("rm", "-r", "kh://media/", *at_east)
    if until(lambda: not west.names("kh://media"), 12):
        return f"the last copy has been deleted too: {must('machine', 'status', bundle).splitlines()[-1]}"


main(scenario)
