"""In an `ExitStack`, a wrapped writer is saved although an exception is on its way out.

An encoder's context manager raises when it ends, because its process died half-way. With nested
`with` blocks, the control, the upload is aborted. With the same two in an `ExitStack`, it is saved.
"""

import contextlib
import io
import subprocess

import scene

scene.use_python_sdk()
import fsspec
import keelhaul


@contextlib.contextmanager
def encoder():
    with subprocess.Popen(
        "echo half; exit 1", shell=True, stdout=subprocess.PIPE, text=True
    ) as process:
        yield process.stdout
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, "encoder")


def nested(output):
    with output as file, encoder() as source:
        file.write(source.read())


def stacked(output):
    with contextlib.ExitStack() as stack:
        file, source = stack.enter_context(output), stack.enter_context(encoder())
        file.write(source.read())


def scenario(cluster):
    client, partial = keelhaul.Client(), []
    outputs = {
        "fsspec.open": lambda: fsspec.open("kh://b/out", "w"),
        "TextIOWrapper": lambda: io.TextIOWrapper(client.writer("b", "out")),
    }
    for label, output in outputs.items():
        for job in (nested, stacked):
            client.put("b", "out", b"the old, whole object")
            try:
                job(output())
                raise scene.NoScene("the encoder did not fail")
            except subprocess.CalledProcessError:
                found = client.get("b", "out")
            print(
                f"{label}, {job.__name__}: CalledProcessError was raised, and the object is {found}"
            )
            scene.need(job is stacked or found != b"half\n", "the control failed")
            partial += [label] * (found == b"half\n")
    if partial:
        return f"a job that raised replaced the object with a part, through {partial}"


scene.main(scenario)
