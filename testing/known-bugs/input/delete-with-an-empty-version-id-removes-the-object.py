"""A delete whose version id is empty, as from an unset shell variable, deletes the current object.

Promise: a write is refused if ignoring a part of it would delete more than the client meant, also a
part that is empty (guide/s3). S3 answers 400.
Right: the object stays. The control names a version that does not exist.
"""

from scene import main


def reproduce(scene, control):
    s3 = scene.serve()
    scene.put("master.mov", "the only copy")
    try:
        answer = s3.delete_object(
            Bucket="films", Key="master.mov", VersionId="999999" if control else ""
        )
    except s3.exceptions.ClientError as error:
        answer = error.response
    status, stays = (
        answer["ResponseMetadata"]["HTTPStatusCode"],
        scene.cat("master.mov") == "the only copy",
    )
    return stays, f"the answer is {status}, and the object {'stays' if stays else 'is gone'}"


main(reproduce)
