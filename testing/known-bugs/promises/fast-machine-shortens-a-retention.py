"""A front and its gateway whose clocks are ten minutes ahead shorten the retention of a presigned PUT by that much.

Right (promises 155 and 366): "no wall clock hurries that". --control signs the same PUT in its headers.
"""

import datetime
import time
import urllib.request

from clocks import set_clock, start_with_clocks
from scene import CONTROL, main, nodes, s3


async def scene(farm):
    start_with_clocks(farm, nodes(s3=2))
    fast, sound = map(s3, fronts := farm.all("s3"))
    ahead = [fronts[0], *farm.all("gateway")]
    sound.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
    set_clock(ahead, 600)
    time.sleep(3)  # The front learns its gateway's new time.
    end = datetime.datetime.fromtimestamp(int(time.time()) + 610, datetime.UTC)
    at = {"Bucket": "locked", "Key": "master"}
    lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": end}
    if CONTROL:
        fast.put_object(**at, **lock, Body=b"master")
    else:
        headers = {
            "x-amz-object-lock-mode": "COMPLIANCE",
            "x-amz-object-lock-retain-until-date": end.strftime("%Y-%m-%dT%H:%M:%SZ"),
        }
        url = fast.generate_presigned_url("put_object", at | lock)
        urllib.request.urlopen(urllib.request.Request(url, b"master", headers, method="PUT"))
    set_clock(ahead, 0)
    time.sleep(16)
    try:
        sound.delete_object(**at, VersionId=sound.head_object(**at)["VersionId"])
    except sound.exceptions.ClientError as error:
        print(error)
    if not sound.list_object_versions(Bucket="locked").get("Versions"):
        return (
            f"a version was removed {end.timestamp() - time.time():.0f} s before its retention ends"
        )


main(scene)
