"""keelhaul-check passes histories in which a put was told ConditionFailed although its condition held.

In each, one put is in doubt, and nothing else can have made version 1. A refused if-absent shows that it has taken
effect. A put "if version 1" is then refused, and afterwards the name is shown to have version 1 still.
"""

import json
import subprocess
import sys
import tempfile

ENDS = {
    "ok": ("success", "", "ok"),
    "lost": ("unknown", "Lost", "unknown"),
    "refused": ("failure", "ConditionFailed", "condition_failed"),
}
IN_DOUBT, IS_THERE = ("put", "lost", None, None), ("put", "refused", "absent", None)
REFUSED, HEAD = ("put", "refused", {"version": 1}, None), ("head", "ok", None, 1)
HISTORIES = {
    "then a head finds version 1": [IN_DOUBT, IS_THERE, REFUSED, HEAD],
    "then the same condition holds": [
        IN_DOUBT,
        IS_THERE,
        REFUSED,
        ("put", "ok", {"version": 1}, 2),
    ],
    "then a delete removes version 1": [IN_DOUBT, IS_THERE, REFUSED, ("delete", "ok", None, 1)],
}


def verdict(calls):
    lines = [{"type": "start", "format": 1, "bucket": "b", "new_bucket": True}]
    for number, (op, how, condition, version) in enumerate(calls, 1):
        (outcome, error, status), start, end = ENDS[how], number * 1000, number * 1000 + 500
        result = {"status": status, "end_ns": end}
        if version:
            result |= (
                {"removed": version}
                if op == "delete"
                else {"object": {"version": version, "size": 5, "checksum": version}}
            )
        line = {
            "type": "attempt",
            "id": f"call-{number}",
            "attempt": 1,
            "op": op,
            "key": "k",
            "size": 5,
            "outcome": outcome,
            "error": error,
            "version": version,
            "start_ns": start,
            "end_ns": end,
            "result": result,
        }
        line |= {"idempotency_key": line["id"], "end_mark_ns": start} if op != "head" else {}
        lines.append(line | ({"condition": condition} if condition else {}))
    with tempfile.NamedTemporaryFile("w") as file:
        print(*map(json.dumps, lines + [{"type": "end"}]), sep="\n", file=file, flush=True)
        command = ["target/release/keelhaul-check", "--read-backs=0", "--min-success=0", file.name]
        return subprocess.run(command, capture_output=True).returncode


if (verdict([IN_DOUBT, IS_THERE, HEAD]), verdict([IN_DOUBT, IS_THERE, HEAD, REFUSED])) != (0, 1):
    print("NO VERDICT: a control fails")
    sys.exit(2)
passed = [what for what, calls in HISTORIES.items() if verdict(calls) == 0]
print(f"BUG: impossible histories pass: {passed}" if passed else "RIGHT")
sys.exit(bool(passed))
