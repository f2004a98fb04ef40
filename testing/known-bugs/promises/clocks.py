"""Wall clocks that can be set while their nodes run."""

from pathlib import Path

from scene import shell, start


def start_with_clocks(farm, layout):
    library = farm.root / "clock.so"
    shell("cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("clock.c"), "-o", library)
    generate = farm.generate

    def generate_with_clocks():
        generate()
        for node in farm.all():
            (path := farm.root / f"{node}.clock").write_bytes(bytes(8))
            node.environment = {"LD_PRELOAD": str(library), "CLOCK_FILE": str(path)}

    farm.generate = generate_with_clocks
    start(farm, layout)


def set_clock(nodes, seconds_ahead):
    for node in nodes:
        with open(node.environment["CLOCK_FILE"], "r+b") as file:
            file.write(seconds_ahead.to_bytes(8, "little", signed=True))
