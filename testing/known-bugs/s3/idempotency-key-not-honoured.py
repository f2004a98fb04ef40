"""Writes that are repeated with their Idempotency-Key take effect again, or get another answer.

Each case makes a write, then another change, and then repeats the write. The control is a put.
"""

import hashlib
import json

from s3front import between, brief, main


def tags(state):
    tag = f"<Tag><Key>state</Key><Value>{state}</Value></Tag>"
    return f"<Tagging><TagSet>{tag}</TagSet></Tagging>".encode()


def reproduce(scene):
    front, broken = scene.front(), []
    front.must("PUT", "/videos")

    def read(name):
        answer = front.signed("GET", f"/videos/{name}")
        return answer.body if answer.status == 200 else answer.status

    def case(name, write, change, observe):
        method, target, body, headers = write
        send = lambda: brief(
            front.signed(method, target, body, headers | {"idempotency-key": name})
        )
        first = send()
        front.must(*change)
        before, again, after = observe(), send(), observe()
        print(
            f"{name}: first {first}, repeat {again}; the repeat took the state from {before} to {after}"
        )
        if (first, before) != (again, after):
            broken.append(name)

    case("put", ("PUT", "/videos/a", b"A", {}), ("PUT", "/videos/a", b"B"), lambda: read("a"))
    assert not broken, "the control failed"

    state = lambda: between(read("a?tagging"), "Value")
    write = ("PUT", "/videos/a?tagging", tags("queued"), {})
    case("tags", write, ("PUT", "/videos/a?tagging", tags("encoded")), state)

    public = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
    policy = json.dumps({"Statement": [public | {"Resource": "arn:aws:s3:::videos/*"}]}).encode()
    stranger = lambda: front.plain("GET", "/videos/a").status
    case("policy", ("PUT", "/videos?policy", policy, {}), ("DELETE", "/videos?policy"), stranger)

    write = ("DELETE", "/videos/b", b"", {"x-amz-if-match-size": "3"})
    case("delete-by-size", write, ("PUT", "/videos/b", b"new"), lambda: read("b"))

    wanted = f'"{hashlib.md5(b"C").hexdigest()}"'
    copy = {"x-amz-copy-source": "videos/a", "x-amz-copy-source-if-match": wanted}
    case(
        "copy-if-match",
        ("PUT", "/videos/c", b"", copy),
        ("PUT", "/videos/a", b"C"),
        lambda: read("c"),
    )

    front.must("PUT", "/videos/tagged", b"T", {"x-amz-tagging": "state=encoded"})
    copy = {"x-amz-copy-source": "videos/tagged", "x-amz-metadata-directive": "REPLACE"}
    case("rename", ("PUT", "/videos/d", b"", copy), ("DELETE", "/videos/tagged"), lambda: read("d"))
    if broken:
        return f"A repeat did not get the first result, or took effect: {', '.join(broken)}."


main(reproduce)
