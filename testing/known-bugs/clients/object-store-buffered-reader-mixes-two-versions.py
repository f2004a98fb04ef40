"""`object_store`'s own `BufReader` gives bytes of two versions of an object that is replaced.

The scene is a Rust test, which the ordinary suite leaves out.
"""

import subprocess
import sys

TEST = "store::p4_e_a_buffered_reader_gives_one_version"
BUG = "one reader gave bytes of two versions"

suite = ["--locked", "--workspace", "--exclude=keelhaul-python", "--test=client"]
command = ["cargo", "test", *suite, "--", "--ignored", "--exact", TEST]
done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
print(done.stdout)
if BUG in done.stdout:
    code, verdict = 1, f"BUG: {BUG}"
elif " 1 passed" in done.stdout:
    code, verdict = 0, "OK: the system behaved rightly"
else:
    code, verdict = 2, "NO SCENE: the test did not get as far as its verdict"
print(verdict)
sys.exit(code)
