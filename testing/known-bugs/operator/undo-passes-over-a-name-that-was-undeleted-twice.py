"""`undo -r --since T` succeeds and leaves a name as it is, though the version that it had at T is kept.

A regression of 169d1b83; O-137. The version became current again twice, and T is between those two times.
Right: both names are put back. With --control, it became current again only once.
"""

from datetime import UTC, datetime

from scene import *

enter()


def undelete(url):
    must("rm", url)
    marker = json.loads(must("ls", "--versions", "--markers", "--json", url).splitlines()[0])
    must("rm", url, "--version", marker["version"])
    need(must("cat", url) == "good", "it has not come back")


def scenario(work):
    farm = Cluster(work, "--gateways=1", "--storage=3")
    must("mb", "kh://masters")
    must("bucket", "set", "kh://masters", "--keep-old=30d")
    urls = ["kh://masters/film", "kh://masters/trailer"]
    for url in urls:
        farm.put(url, "good")
    undelete(urls[0])
    time.sleep(2)
    then = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(1)
    if not CONTROL:
        undelete(urls[0])
    for url in urls:
        farm.put(url, "bad")
    said = must("undo", "-r", "kh://masters", "--since", then)
    found = [must("cat", url) for url in urls]
    if found != ["good", "good"]:
        return f"both were good at {then}; the undo exited with 0, said {said!r}, and left {found}"


main(scenario)
