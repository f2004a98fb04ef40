"""A leading keeper that is cut off from the storage nodes keeps the lead, though its standby reaches them.
Writes that were saved with two copies then never get their third."""

import re
import urllib.request

from scene import *


def scene(farm, is_control):
    farm.up("--gateways=2", "--storage=3", settings=["keeper.dead_after=5s"])
    leader = farm.leading_keeper()
    if not is_control:
        farm.cut([leader], farm.names("storage"))
    farm.kill("storage-2")
    need(farm.write("a", 50, 5000), "the objects cannot be written")
    farm.start("storage-2")

    def copies():
        address = f"http://127.0.0.1:{farm.port('storage-2') + 1}/metrics"
        text = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(address)
            .read()
            .decode()
        )
        return int(float(re.search(r"^keelhaul_storage_chunks\S* (\S+)", text, re.MULTILINE)[1]))

    is_whole = until(lambda: copies() >= 50, 90)
    count = copies()
    farm.show("then")
    leads = farm.leading_keeper()
    if not is_whole:
        farm.kill(leader)
        note(
            f"with that keeper killed, repair ends within 20 s: {until(lambda: copies() >= 50, 20)}"
        )
    return (
        not is_whole,
        f"{count} of 50 objects have their third copy, and {leads} leads ({leader} did before)",
    )


main(scene)
