"""`object_store`'s `BufReader` cuts a replaced object to its old size, if its metadata came from another store.

Promises 52 and 120.

Right: it gives the old object, or fails. The scene is in Rust, so this runs an ignored test of the client's suite.
The control is that suite's test with one store.
"""

from scene import *


def scenario(_):
    built = [it for it in ROOT.glob("target/debug/deps/client-*") if not it.suffix]
    need(built, "the client's suite is missing: run `make test-programs`")
    suite = max(built, key=lambda it: it.stat().st_mtime)
    name = "never_ends_a_new_version" if CONTROL else "with_another_stores_metadata"
    done = subprocess.run([suite, "--include-ignored", name], capture_output=True, text=True)
    cut = re.search("it has ended cleanly after .*", done.stdout)
    need(cut or "1 passed" in done.stdout, f"the test gave no verdict: {done.stdout[-300:]}")
    return bool(cut), f"'old' was replaced by 'newer', and {cut[0]}" if cut else "it is not cut"


main(scenario)
