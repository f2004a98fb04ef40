"""Once its upload has ended, the repeat of a part lacks the checksum that its first answer had.

The upload's beginning asked for CRC32, and the part names no checksum itself. The control is the same
repeat while the upload lasts.
"""

from s3front import main


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/videos")
    begun = front.must("POST", "/videos/film?uploads", b"", {"x-amz-checksum-algorithm": "CRC32"})
    upload = begun.body.split(b"<UploadId>")[1].split(b"<")[0].decode()

    def checksum():
        target = f"/videos/film?partNumber=1&uploadId={upload}"
        answer = front.must("PUT", target, b"part", {"Idempotency-Key": "part-1"})
        return answer.getheader("x-amz-checksum-crc32")

    first = checksum()
    assert first and checksum() == first, "the control failed"
    front.must("DELETE", f"/videos/film?uploadId={upload}")
    if (repeated := checksum()) != first:
        return f"The first answer had the checksum {first}, and the repeat has {repeated}."


main(reproduce)
