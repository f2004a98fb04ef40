"""`keelhaul run` leaves only the first few of a job's files saved if it is killed during its saves.

Promise 505.

Right: all of them are saved, or none. In the control it is killed before the job has ended.
"""

from scene import *

FILES = 500


def scenario(work):
    farm = Cluster(work)
    script = f'for it in $(seq {FILES}); do echo > "$0/$it"; done; echo; sleep {60 * CONTROL}'
    words = [KEELHAUL, "run", "--config", farm.config, "kh://media", work / "v", "--", "sh", "-c"]
    job = subprocess.Popen([*words, script, work / "v"], stdout=subprocess.PIPE)
    need(job.stdout.readline(), "the job has failed")
    if not CONTROL:
        farm.must("cat", "kh://media/1", "--wait=60s")
    job.kill()
    job.communicate()
    saved = len(farm.lines("ls", "kh://media"))
    return 0 < saved < FILES, f"{saved} of its {FILES} files are saved"


main(scenario)
