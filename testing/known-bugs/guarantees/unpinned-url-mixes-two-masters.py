"""A reader of ranges, as ffmpeg is, gets parts of two masters through a URL for a prefix or from an SDK.

Right: the second range is of the first one's version, or is refused. In the control the URL is
`keelhaul presign`'s for that one object, which is pinned.
"""

from scene import *


def read(url, span):
    answer = begin("GET", url, {"Range": f"bytes={span}"}).getresponse()
    return answer.read().decode() if answer.status == 206 else ""


def scenario(work):
    farm = Cluster(work, "--s3")
    farm.put("kh://media/in/master", "oldold")
    if CONTROL:
        urls = {"one object's": farm.presign("kh://media/in/master")}
    else:
        s3, name = farm.s3(signature_version="s3v4"), {"Bucket": "media", "Key": "in/master"}
        urls = {
            "a prefix's": farm.presign("kh://media/in/", "--prefix") + "master",
            "boto3's": s3.generate_presigned_url("get_object", name),
        }
    need(all(read(url, "0-2") == "old" for url in urls.values()), "a URL does not work")
    farm.put("kh://media/in/master", "newnew")
    films = {kind: "old" + read(url, "3-5") for kind, url in urls.items()}
    return "oldnew" in films.values(), f"the URLs gave {films}"


main(scenario)
