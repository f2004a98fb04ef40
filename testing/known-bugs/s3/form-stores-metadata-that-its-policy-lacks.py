"""The bearer of a signed form can store user metadata that the form's policy does not allow.

Promises 353 and 123: a form's signature covers its policy, and the policy names every field. The front
refuses such metadata as a field, and alone in the query. It stores it if a header has the same name,
though a form's headers are not signed.

Right: the form is refused, or the object has no such metadata.

With --control the metadata is only in the query.
"""

from scene import CONTROL, brief, form, main


def reproduce(scene):
    front = scene.front()
    front.must("PUT", "/uploads")
    assert (
        front.plain("POST", "/uploads", *form(front, "uploads", "plain.mov", b"bytes")).status
        == 204
    )
    body, headers = form(front, "uploads", "clip.mov", b"bytes")
    headers |= {} if CONTROL else {"x-amz-meta-approved": "yes"}
    posted = front.plain("POST", "/uploads?x-amz-meta-approved=yes", body, headers)
    stored = front.signed("HEAD", "/uploads/clip.mov").headers["x-amz-meta-approved"]
    return stored is not None, f"the form got {brief(posted)}, and x-amz-meta-approved is {stored}"


main(reproduce)
