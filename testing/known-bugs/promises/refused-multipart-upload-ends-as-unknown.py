"""A multipart upload with a retention that its bucket cannot give ends as `OutcomeUnknown`.

Right (O-138): `Invalid`, as for a put with the same retention, which is what --control sends.
"""

import time

from scene import CONTROL, code_of, dial, main, new_key, nodes, start


async def scene(farm):
    start(farm, nodes())
    link, request = await dial(farm, "gateway-0"), {1: "media", 2: "film", 3: new_key()}
    retention = {1: int(time.time() * 1000) + 60_000, 2: 60_000}
    if CONTROL:
        code = await code_of(link.put(request | {16: retention}, b"x"))
    else:
        code = await code_of(link.call("create_multipart", request | {8: retention}))
    if code != "Invalid":
        return f"a retention that cannot be given ends with {code}"


main(scene)
