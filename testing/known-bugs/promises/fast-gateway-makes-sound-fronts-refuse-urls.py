"""One gateway of three is 20 minutes ahead. A front whose own clock is right refuses a URL that is good for 15.

Right (promises 9, 83 and 356): it is served. --control leaves the clock right.
"""

import time
import urllib.error
import urllib.request

from clocks import set_clock, start_with_clocks
from scene import CONTROL, main, nodes, s3


async def scene(farm):
    start_with_clocks(farm, nodes(gateway=3, s3=1))
    front, film = s3(farm.nodes["s3-0"]), {"Bucket": "media", "Key": "film"}
    front.put_object(**film, Body=b"frames")
    for gateway in farm.all("gateway"):
        set_clock([gateway], 0 if CONTROL else 1200)
        time.sleep(4)
        try:
            for _ in range(40):
                urllib.request.urlopen(front.generate_presigned_url("get_object", film, 900))
        except urllib.error.HTTPError as error:
            return f"while {gateway} is ahead, a good URL gets {error.code}"
        set_clock([gateway], 0)


main(scene)
