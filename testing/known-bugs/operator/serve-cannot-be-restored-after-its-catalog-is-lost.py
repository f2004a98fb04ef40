"""The restore that operate/catalog prescribes for a `serve` with a damaged catalog is refused, until every node is abandoned.

Promises 101, 336 and 408 ("Otherwise it stops with the reason. Restore a backup"), and 139: the token key is replaced only
if members could still serve. One of the store's files is removed while the server is stopped.

Right: the restore works, and a client reads its object with the token that it had. With --control the catalog is whole.
"""

import re

from scene import *

enter()


def scenario(work):
    home, backup = work / "server", work / "catalog.backup"
    FOLDERS.append(("cluster", home))
    os.environ["KEELHAUL_CONFIG"] = str(home / "client.toml")
    server = spawn("serve", home, stdout=subprocess.DEVNULL)
    need(until(lambda: kh("mb", "-p", "kh://media").returncode == 0, 30), "it does not serve")
    must("cp", "-", "kh://media/film", input="frames")
    shutil.copy(home / "client.toml", home / "app.toml")
    must("catalog", "backup", backup, "--keeper-config", home / "nodes/keeper-0/config.toml")
    server.terminate(), server.wait()
    if not CONTROL:
        next(home.glob("data/cat*/store-*/MANIFEST-*")).unlink()
        need((done := kh("serve", home, within=30)).returncode, "it has not stopped")
        say(done.stderr.splitlines()[-1])

    restore, advice = ("recover", home, "--backup", backup, "--yes"), None
    if (done := kh(*restore)).returncode:
        say(done.stderr)
        need(advice := re.search(r"--abandon (\S+)", done.stderr), done.stderr)
        say(must(*restore, "--abandon", advice[1]))
    spawn("serve", home, stdout=subprocess.DEVNULL)
    if (done := kh("cat", "kh://media/film", "--config", home / "app.toml")).stdout != "frames":
        return (
            f"the restore demanded `{advice and advice[0]}`, and a client then gets: {done.stderr}"
        )


main(scenario)
