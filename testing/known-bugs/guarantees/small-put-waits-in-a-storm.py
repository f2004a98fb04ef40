"""A small put takes over 2 s after 1,600 uploads have begun at once, where sockets take only 16 KiB.

It runs the simulator, and has no control. The cause is not known.

Right (P6): small calls do not wait behind transfers.
"""

from histories import first_to_show
from scene import main

main(lambda _: first_to_show("a put took", [33, 42, 11, 23, 30]))
