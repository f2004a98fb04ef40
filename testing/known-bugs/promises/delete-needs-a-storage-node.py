"""A delete ends as unknown while no storage node can take its note, though its shard is well."""

from scene import main, need, start


async def scene(farm):
    start(farm, "three")
    need(farm.run("cp", __file__, "kh://media/a").returncode == 0, "the put fails")
    for node in farm.all("storage"):
        node.kill()
    delete = farm.run("rm", "kh://media/a", "--timeout=10s")
    if delete.returncode != 0:
        return f"the delete is not confirmed: {delete.stderr.strip()}"


main(scene)
