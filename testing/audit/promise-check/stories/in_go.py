"""Builds and runs in_go.go, which judges the Go library's writers, parts and errors."""

import json
import os
from pathlib import Path

from farm import shell
from teller import Teller
from telling import story


@story(390, needs_quiet=True)
def writers_in_go(it: Teller) -> None:
    source, program = Path(__file__).resolve().with_suffix(".go"), it.folder / "in-go"
    shell("go", "-C", "sdk/go", "build", "-o", program, source)
    environment = os.environ | {"KEELHAUL_CONFIG": str(it.config)}
    for line in shell(program, it.make().bucket, env=environment, timeout=120).splitlines():
        it.expect(*json.loads(line))
