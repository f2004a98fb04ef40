"""If `--keep-old` is turned off while an undo runs, the undo destroys the objects that it replaces.

Promises 154, 223 and 224. The objects at risk were written during an earlier time with keeping off. The undo's
output is not read for a while, as behind a pager. With `--always-on`, keeping has never been off before.

Right: the undo stops, or keeps what it replaces. In the control keeping is turned off after the undo.
"""

from scene import *

COUNT = 5000


def scenario(work):
    farm = Cluster(work)
    keep = lambda time: farm.must("bucket", "set", "kh://media", f"--keep-old={time}")
    (work / "show").mkdir()

    def write(text):
        for n in range(COUNT):
            (work / f"show/{n:05}").write_text(text)
        farm.must("cp", "-r", work / "show", "kh://media/show")

    keep("30d")
    write("old")
    then = moment()
    "--always-on" in sys.argv or keep("off")
    write("newer")
    keep("30d")
    undo = farm.spawn("undo", "-r", "kh://media/show", "--since", then)
    need(
        undo.stdout.readline() and undo.stdout.readline().startswith("restored"),
        "the undo did not begin",
    )
    CONTROL or keep("off")
    last = undo.stdout.read().splitlines()[-1:]
    keep("off")
    left = sum(
        it["size"] == len("newer")
        for it in farm.lines("ls", "-r", "--versions", "kh://media/show/")
    )
    return (
        left < COUNT,
        f"the undo exits with {undo.wait()} {last}; {COUNT - left} of {COUNT} newer objects are in no version",
    )


main(scenario)
