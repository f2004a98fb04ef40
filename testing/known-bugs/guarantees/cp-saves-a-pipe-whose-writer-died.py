"""`encoder | keelhaul cp - URL` replaces the object with half of the output if the encoder dies.

Promises 2, 44 and 176.

Right: the old object stays. In the control the encoder that dies is the command of `cp --exec`.
"""

from scene import *


def scenario(work):
    farm, url = Cluster(work), "kh://media/film"
    farm.put(url, "the whole film")
    encoder = "sh -c 'printf half; kill -9 $$'"
    if CONTROL:
        done = farm.kh("cp", "--exec", encoder, url)
    else:
        cp = [KEELHAUL, "cp", "-", url, "--config", farm.config]
        done = subprocess.run(["sh", "-c", encoder + ' | "$@"', "sh", *cp])
    left = farm.text(url)
    return left != "the whole film", f"cp exits with {done.returncode}, and the object is {left!r}"


main(scenario)
