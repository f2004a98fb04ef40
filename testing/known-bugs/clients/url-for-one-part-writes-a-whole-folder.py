"""`presign --prefix --part 1` ignores `--part`, and gives a URL for every name in a folder. And `--upload --part --live`
ignores `--live`. clap drops a `requires` whose target conflicts with a given flag. Promises 409, 360.

Right: both are refused. Control: the same flags alone, which are.
"""

import scene


def scenario(cluster):
    upload = scene.must("upload", "begin", "kh://b/film").strip()
    cases = [(["--part=1"], ["--prefix"]), (["--live"], [f"--upload={upload}", "--part=1"])]
    lines = [flags + ([] if scene.CONTROL else others) for flags, others in cases]
    taken = [
        it for it in lines if not scene.kh("presign", "kh://b/film", "--method=PUT", *it).returncode
    ]
    return "; ".join(f"{it[0]} is ignored" for it in taken)


scene.main(scenario)
