"""`rm -r --idempotency-key K`, run again, deletes what was saved after its first run."""

import scene


def scenario(cluster):
    command = ["rm", "-r", "kh://b/scratch", "--idempotency-key", "job-17"]
    scene.must("cp", "-", "kh://b/scratch/a", input="first job")
    first = scene.kh(*command)
    if first.returncode != 0:
        print(f"the command is refused, with {first.returncode}")
        scene.need("idempotency" in str(first.stderr), "it failed for another reason")
        return None if len(cluster.names()) == 1 else "a command that was refused deleted an object"
    for name in "ab":
        scene.must("cp", "-", f"kh://b/scratch/{name}", input="next job")
    done = scene.kh(*command)
    print(
        f"the replay exits with {done.returncode}; of scratch/a and scratch/b, {cluster.names()} remain"
    )
    if len(cluster.names()) != 2:
        return "the replay of a command that is to take effect at most once deleted a newer object"


scene.main(scenario)
