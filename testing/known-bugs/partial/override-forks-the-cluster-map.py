"""The root shard loses two disks, and its last member lacks only the latest change of the cluster map, which one
gateway has seen. After the override the status is healthy, but two different maps come to have one epoch. A
revocation succeeds, has no effect on that gateway, and is then erased."""

from scene import *


def scene(farm, is_control):
    farm.up("--gateways=2", "--storage=3")
    need(farm.write("a", 1, 100), "the object cannot be written")
    config = tomllib.loads((farm.dir / "client.toml").read_text())
    stolen = run("token", farm.dir, "--subject=thief", "--grant=all:*").stdout.decode().strip()

    def through(gateway, *arguments, token=config["token"]):
        pinned = {"gateways": [config["gateways"][gateway]], "discover": False, "token": token}
        write_toml(farm.dir / "pinned.toml", config | pinned)
        return run(*arguments, "--timeout=10s", "--config", farm.dir / "pinned.toml")

    leader, follower, survivor = farm.members(0)
    # Nodes read the map, and the keeper raises the watermark, once a second. This short pause only makes sure
    # that neither falls between the change and the failure.
    paused = list(map(farm.pid, ["gateway-1", *farm.names("keeper")]))
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.2)
    if not is_control:
        farm.cut([survivor], [leader, follower])
    need(
        through(0, "admin", "limit", "guests", "--streams=5").returncode == 0,
        "the map cannot be changed",
    )
    time.sleep(0.1)
    # All three lose power. Otherwise the kernel could still deliver what a killed process had sent.
    farm.kill(leader, follower, survivor)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    farm.heal()

    for name in [leader, follower]:
        shutil.rmtree(farm.home(name) / "data")
    farm.start(leader, follower, survivor)
    time.sleep(3)
    (farm.home(leader) / "data/proceed-without-proof").touch()
    time.sleep(15)
    if not farm.show("after the override")["healthy"]:
        return False, "the status is not healthy"

    is_lost = b"guests" not in through(1, "admin", "policy").stdout
    need(is_lost != is_control, "the change of the map has reached the last member after all")

    revoked = through(1, "admin", "revoke", stolen)
    if revoked.returncode:
        return True, f"healthy, and revoke gives {said(revoked)}"
    takers = lambda: [
        n for n in range(2) if through(n, "cat", "kh://media/a/00000", token=stolen).returncode == 0
    ]
    time.sleep(10)
    at_first = takers()
    note(
        f"another change, through gateway 0: {said(through(0, 'admin', 'limit', 'guests', '--streams=6'))}"
    )
    time.sleep(5)
    in_the_end = takers()
    is_healthy = farm.show("in the end")["healthy"]
    return bool(at_first or in_the_end), (
        f"revoke exited with 0; gateways {at_first} take the token 10 s later, and {in_the_end} after the next change; "
        f"healthy={is_healthy}"
    )


main(scene)
