"""The retry of a saved put by AWS's CRT client gets a certain 403, if its key has lost its right meanwhile.

Promise 32. That client calls every attempt the first. This sends its headers, and then to a front that may only read.
Right: the outcome is unknown. With --control the retry says that it is one.
"""

from scene import CONTROL, Scene, brief, main


def reproduce(scene: Scene) -> tuple[bool, str]:
    scene.front().must("PUT", "/media")
    marks, answers = {"user-agent": "CRTS3NativeClient/0.1.x", "amz-sdk-invocation-id": "1"}, []
    for verb, attempt in ("write", 1), ("read", 2 if CONTROL else 1):
        token, keys = scene.token("--grant", f"{verb}:media"), scene.scratch / f"{verb}.toml"
        keys.write_text(
            f'[[key]]\naccess_key = "worker"\nsecret_key = "{"s" * 40}"\ntoken = "{token}"\n'
        )
        front = scene.front("--keys", keys).with_key("worker", "s" * 40)
        count = {"amz-sdk-request": f"attempt={attempt}"}
        answers.append(brief(front.signed("PUT", "/media/a", b"film", marks | count)))
    assert answers[0] == "200", answers
    return answers[1].startswith("4"), f"the attempts get {answers}"


main(reproduce)
