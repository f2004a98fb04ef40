"""Promise 117: a move never leaves neither. With -r, NAME is the object as well as the folder.

`mv -r show/final show`, with the objects show/final and show/final/final. The second's copy lands on the first, which
is a source too. Right: both objects' bytes are still in the store. The control gives the second another name.
"""

import scene


def play(s):
    s.serve()
    s.put("show/final", "the master")
    s.put("show/final/" + ("extra" if scene.CONTROL else "final"), "the proxy")
    for number in range(600):
        s.write(f"segments/seg-{number}.ts")
    s.run("cp", "-r", "segments", "kh://films/show/final")
    done = s.run("mv", "-r", "kh://films/show/final", "kh://films/show", check=False)
    left = {it: s.cat(it) for it in s.names() if not it.endswith(".ts")}
    return set(left.values()) != {"the master", "the proxy"}, f"exit {done.returncode}; left {left}"


scene.main(play)
