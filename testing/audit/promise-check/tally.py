#!/usr/bin/env python3
"""Says which promises held, which are broken and which nothing checked, in the outputs of `check`.

usage: tally.py OUTPUT...
"""

import re
import sys
from pathlib import Path

LIST = Path(__file__).with_name("promise-list.md").read_text()


def numbers(pattern: str, text: str) -> set[int]:
    """Those in the pattern's group. What follows a colon is a count."""
    found = " ".join(re.findall(pattern, text, re.MULTILINE))
    return {int(it) for it in re.findall(r"(?<![:\d])\d+", found)}


def main() -> int:
    said = "\n".join(Path(it).read_text() for it in sys.argv[1:])
    promises, broken = numbers(r"^(\d+)\. ", LIST), numbers(r"^BROKEN ([\d, ]+):", said)
    held = numbers(r"^  checks by promise:(.*)", said) - broken
    struck = numbers(r"^  faults by promise:(.*)", said) - held - broken
    limited = (held | struck) & numbers(r"^(\d+)\. .*\*\*Less:", LIST)
    unchecked = promises - held - struck - broken
    print(f"held {len(held | struck)}, broken {len(broken)}, unchecked {len(unchecked)}")
    print(f"  {len(limited)} of those that held have a stated limit, which no run clears")
    print("  held only in that their faults gave no wrong answer:", *sorted(struck))
    print("  broken:", *sorted(broken))
    print("  unchecked:", *sorted(unchecked))
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
