"""A retry by AWS's SDK for C++ makes a private bucket public again, if its token may neither write nor delete.

Promise 4. The front notes that SDK's ids with refused writes, which such a token cannot make.
Right: the bucket stays private. With --control the token may write too.
"""

from scene import CONTROL, Scene, main


def reproduce(scene: Scene) -> tuple[bool, str]:
    owner = scene.front()
    owner.must("PUT", "/media")
    token = scene.token(
        "--grant", "manage,read,list,write:media" if CONTROL else "manage,read,list:media"
    )
    keys = scene.scratch / "keys.toml"
    keys.write_text(
        f'[[key]]\naccess_key = "manager"\nsecret_key = "{"s" * 40}"\ntoken = "{token}"\n'
    )
    manager = scene.front("--keys", keys).with_key("manager", "s" * 40)
    call = {"user-agent": "aws-sdk-cpp", "amz-sdk-invocation-id": "1", "x-amz-acl": "public-read"}
    manager.must("PUT", "/media?acl", b"", call | {"amz-sdk-request": "attempt=1"})
    owner.must("PUT", "/media?acl", b"", {"x-amz-acl": "private"})
    manager.signed("PUT", "/media?acl", b"", call | {"amz-sdk-request": "attempt=2"})
    is_public = b"AllUsers" in owner.must("GET", "/media?acl").body
    return is_public, f"the bucket is public: {is_public}"


main(reproduce)
