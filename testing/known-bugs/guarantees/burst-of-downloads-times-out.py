"""On a narrow, full link, a download times out if many begin at once beside uploads.

It runs the simulator, and has no control. journal/a-peers-time.md has the cause.

Right (P5.j): load only slows a transfer.
"""

from histories import first_to_show
from scene import main

main(lambda _: first_to_show("a download failed", [67, 187, 316, 450, 489, 6, 13, 32, 46, 59]))
