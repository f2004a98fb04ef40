"""A recovery never ends if a shard is given other members at the step where the runbook says to.

Promise (runbooks "Recovery"; 137, 339): "It names the nodes that it waits for ... So this is the time to
replace dead machines, or to give shards other members or sizes: interrupt the command, edit the topology,
run `keelhaul generate` with `--new-catalog`, and run the command again."

A machine with a member of shard 1 is dead. The operator takes the four steps on the others, and sees that
`recover` waits for it. They then give both shards a member on a spare machine. The root's three members have
already met in the new generation, though nothing has been loaded.

Right behaviour: after the four steps are taken again, the recovery ends, and the object can be read. With
--control, the topology is edited before any member is created.
"""

# Takes about 100 s.

from scene import *

enter()


def topology(third):
    nodes = [("gateway-0", "gateway", "a"), ("keeper-0", "keeper", "a")]
    nodes += [(f"storage-{it}", "storage", it) for it in "abc"]
    nodes += [(f"catalog-0{it}", "catalog", it) for it in ("a", "b", "c" if third == "d" else "e")]
    nodes += [(f"catalog-1{it}", "catalog", it) for it in ("a", "b", third)]
    lines = [
        f'{{ name = "{name}", role = "{role}", machine = "{machine}", port = {7400 + 10 * at}'
        + f", shard = {int('-1' in name)}" * (role == "catalog")
        + " },"
        for at, (name, role, machine) in enumerate(nodes)
    ]
    hosts = [
        f'{it} = {{ host = "10.9.0.{ord(it)}", cores = 2, memory = "2GiB" }}'
        for it in "abc" + third
    ]
    return "\n".join(["nodes = [", *lines, "]", "[machines]", *hosts, ""])


def scenario(work):
    folder, out = work / "farm", work / "machines"
    for it in "abcde":
        subprocess.run(["ip", "address", "add", f"10.9.0.{ord(it)}/32", "dev", "lo"], check=True)
        FOLDERS.append(("machine", out / it))
    os.environ["KEELHAUL_CONFIG"] = str(folder / "client.toml")

    def generate(third, *more):
        (work / "topology.toml").write_text(topology(third))
        must("generate", work / "topology.toml", folder, "--bundles", out, *more)

    def four_steps(machines):
        refusals = []
        for it in machines:
            kh("machine", "down", out / it)
            for config in (out / it).glob("nodes/catalog-*/config.toml"):
                if (done := kh("catalog", "--config", config, "--create")).returncode:
                    refusals.append(done.stderr.strip())
        starts = [spawn("machine", "up", out / it, "--detach") for it in machines]
        time.sleep(5)
        for it in starts:
            it.kill()
        return refusals

    def recover():
        command = spawn("recover", folder, "--yes")
        need(
            any(it.startswith("waiting for these") for it in command.stdout),
            "`recover` did not come to its wait",
        )
        return command

    generate("d")
    four_steps("abcd")
    must("mb", "kh://media")
    must("cp", "-", "kh://media/film", input="frames")
    must("machine", "down", out / "d", "--force")

    command = recover()
    if not CONTROL:
        generate("d")
        need(not four_steps("abc"), "the members could not be created")
    command.send_signal(signal.SIGTERM), command.wait()
    generate("e", "--new-catalog")
    command = recover()
    refusals = four_steps("abce")
    until(lambda: command.poll() is not None, 70)
    if command.poll() == 0 and kh("cat", "kh://media/film").stdout == "frames":
        return None
    log = next((out / "a/nodes/catalog-0a").glob("*log")).read_text().splitlines()[-1]
    text = f"`recover` still waits after 75 s; `--create` says {refusals[:1]}, and that member says: {log}"
    return text.replace(str(work), "")


main(scenario)
