"""A request with no signature learns that a name was deleted, and how many versions it has had.

Promises 130 and 361, and guide/s3: "It takes the verb `list` ... to get `x-amz-delete-marker` with a 404."
`public-read` lets anyone "read every object, and list none".

An object is written twice and deleted while its bucket is private. The bucket is then published. Right: a
stranger's 404 for that name is like that for any other.

With --control the request is signed by a key that has only the verb `read`.
"""

from scene import CONTROL, main

VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
PATH = "/videos/withdrawn.mov"


def reproduce(scene):
    keys = scene.scratch / "keys.toml"
    entry = '[[key]]\naccess_key = "{0}"\nsecret_key = "secret"\ntoken = "{1}"\n'
    keys.write_text(
        "".join(entry.format(it, scene.token(f"--grant={it}:*")) for it in ["all", "read"])
    )
    front = scene.front("--keys", keys)
    front.must("PUT", "/videos")
    front.must("PUT", "/videos?versioning", VERSIONING)
    for method in ["PUT", "PUT", "DELETE"]:
        front.must(method, PATH)
    front.must("PUT", "/videos?acl", headers={"x-amz-acl": "public-read"})

    answer = (
        front.with_key("read", "secret").signed("GET", PATH)
        if CONTROL
        else front.plain("GET", PATH)
    )
    assert answer.status == 404
    shown = {it: answer.headers[it] for it in ["x-amz-delete-marker", "x-amz-version-id"]}
    return any(shown.values()), f"the 404 has {shown}"


main(reproduce)
