"""The plan says that no confirmed write is lost. The recovery then loses one, and never says so.

Promises 1 and 136. While `recover` waits for its answer, a put is confirmed, and the members come back on disks
from just before it. `recover` sees that loss when it looks again, and goes on. The storage nodes' notes have the write.

Right: the object survives, or `recover` stops, or tells of the loss. In the control the members keep their disks.
"""

import pty

from scene import *


def scenario(work):
    farm = Cluster(work)
    client = library().Client(config=str(farm.config))
    client.put("media", "early", b"early")
    farm.healthy()
    members, (terminal, its_end), said = farm.nodes("catalog"), pty.openpty(), b""
    recover = spawn("recover", farm.dir, stdin=its_end, stdout=its_end, stderr=its_end)
    while b"[y/N]" not in said:
        said += os.read(terminal, 4096)
    need(b"No confirmed write" in said, f"the plan tells of a loss: {said}")

    farm.snapshot("catalog")
    client.put("media", "film", b"frames")
    for member in members:
        os.kill(member["pid"], signal.SIGKILL)
    farm.kill("catalog") if CONTROL else farm.roll_back("catalog")
    for member in members:
        config = farm.dir / "nodes" / member["name"] / "config.toml"
        usual = config.read_text()
        config.write_text("only_recovery = true\n" + usual)
        spawn("cluster", "start", farm.dir, member["name"])
        need(until(lambda: farm.nodes(member["name"])[0]["pid"], 20), "a member did not start")
        time.sleep(2)
        CHILDREN[-1].kill()
        config.write_text(usual)
    os.write(terminal, b"y\n")
    code, later = recover.wait(150), os.read(terminal, 65536).decode()
    print(said.decode(), later)
    if code or re.search("lack|lost", later):
        need(re.search("lack|lost", later), "recover failed for another reason")
        return False, f"recover exits with {code}, and tells of a loss"
    farm.healthy()
    is_lost = farm.kh("stat", "kh://media/film").returncode == 3
    return (
        is_lost,
        f"recover exits with 0, and told of no loss; the confirmed object is {'gone' if is_lost else 'there'}",
    )


main(scenario)
