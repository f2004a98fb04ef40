"""A lost terminal (SIGHUP) leaves a download's draft, `.keelhaul-*.part`. `sync`, `cp -r` and `mv -r` take drafts for
files, so half a download, with gaps, is saved as an object. Promise 115.

Right: no draft is uploaded. Control: SIGTERM.
"""

import os
import signal
import subprocess
import time

import scene


def scenario(cluster):
    folder, source = cluster.work / "show", cluster.work / "film"
    folder.mkdir()
    source.write_bytes(os.urandom(20 << 20))
    scene.must("cp", source, "kh://b/film")
    relay = scene.Relay(cluster.addresses()[0], delay=0.3)
    slow = cluster.variant("slow", gateways=[relay.address], discover=False)
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    cp = subprocess.Popen([scene.KEELHAUL, "cp", "kh://b/film", folder, "--config", slow])
    while not any(it.stat().st_size for it in folder.glob(".*")):
        scene.need(cp.poll() is None or (folder / "film").exists(), "the download failed")
        if cp.poll() is not None:
            break
        time.sleep(0.02)
    cp.send_signal(signal.SIGTERM if scene.CONTROL else signal.SIGHUP)
    cp.wait()
    scene.must("sync", folder, "kh://b/show")
    drafts = [it for it in cluster.names("show/") if it != "show/film"]
    return drafts and f"sync saved {drafts}"


scene.main(scenario)
