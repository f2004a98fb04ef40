"""`admin quota kh://films --space 0` succeeds, and sets a quota for a tenant called `kh://films`.

`admin expire` and `bucket set` take such a URL in that place. Promise 239: `--space 0` refuses all puts.
Right: the bucket is limited, or the command fails or warns. The control names the tenant and `--bucket`.
"""

import time

from scene import main


def reproduce(scene, control):
    scene.serve()
    whom = ["default", "--bucket", "films"] if control else ["kh://films"]
    done = scene.run("admin", "quota", *whom, "--space", "0", check=False)
    if done.returncode or done.stderr:
        return not control, f"it says: {done.stderr.strip()}"
    for _ in range(10):
        time.sleep(1)
        if "quota" in scene.run("cp", "-", "kh://films/more", input="frames", check=False).stderr:
            return True, "puts are refused"
    return (
        False,
        f"puts go on after 10 s, and the policy is: {scene.run('admin', 'policy').stdout.strip()}",
    )


main(reproduce)
