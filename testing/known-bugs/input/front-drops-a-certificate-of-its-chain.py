"""A chain made by `cat leaf.pem issuer.pem` loses the issuer if leaf.pem has no last newline.

The front starts with no warning, and clients that trust the root refuse it. OpenSSL refuses such a file.
Promise: with `--tls-certificate` the front serves HTTPS (guide/s3).
Right: the whole chain is served, or the front refuses to start. The control has the newline.
"""

from scene import main


def reproduce(scene, control):
    scene.serve()
    leaf, issuer = scene.certificates()
    found = scene.https((leaf if control else leaf.rstrip()) + issuer)
    return found == "trusted" or (
        not control and found == "refused at the start"
    ), f"the front's chain: {found}"


main(reproduce)
