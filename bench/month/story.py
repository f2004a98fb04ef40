"""What befalls the cluster in its month, and what its operator does about it."""

import shutil
import signal
import time

from ..disks.site import Site, is_whole
from .watch import Watch

REBOOT_S = 3

# A machine's largest disk, and a machine with a node of every role.
LOST_DISK, LOST_MACHINE = "m7-disk-2", 2


class Story:
    def __init__(self, site: Site, watch: Watch, new_machine: list[str]) -> None:
        self.site, self.watch, self.new_machine = site, watch, new_machine

    def tell(self, begins_at: float, seconds: float) -> None:
        """Restarts come early, so that a leak has most of the month in which to show."""
        for share, step in (
            (0.1, self.restart_in_turn),
            (0.4, self.lose_disk),
            (0.55, self.lose_machine),
            (0.7, self.add_machine),
        ):
            time.sleep(max(0, begins_at + share * seconds - time.time()))
            step()
            self.watch.enter("")

    def nodes_of(self, machine: str) -> list[str]:
        return [name for name, domain in self.site.domains.items() if domain == machine]

    def restart_in_turn(self) -> None:
        """Every second machine crashes, and the others shut down."""
        self.watch.enter("restarts")
        for number, machine in enumerate(self.site.machines):
            self.site.kill(self.nodes_of(machine), signal.SIGKILL if number % 2 else signal.SIGTERM)
            time.sleep(REBOOT_S)
            self.site.control("up", "--detach")
            self.site.await_status(lambda it: it["healthy"])

    def destroy(self, names: list[str]) -> None:
        self.site.kill(names)
        for name in names:
            if (data := self.site.folder / "nodes" / name / "data").exists():
                shutil.rmtree(data)
        self.site.await_status(lambda it: not is_whole(it))
        self.site.await_status(is_whole)

    def lose_disk(self) -> None:
        self.watch.enter("disk lost")
        self.destroy([LOST_DISK])
        self.watch.enter("new disk")
        self.site.control("start", LOST_DISK)
        self.site.await_settled()

    def lose_machine(self) -> None:
        self.watch.enter("machine lost")
        self.destroy(self.nodes_of(f"m{LOST_MACHINE}"))

    def add_machine(self) -> None:
        """It has new storage nodes, and takes over the names of the lost machine's other nodes."""
        site, lost = self.site, f"m{LOST_MACHINE}"
        self.watch.enter("new machine")
        with self.watch.paused:
            for name in self.nodes_of(lost):
                del site.nodes[name]
                shutil.rmtree(site.folder / "nodes" / name)
            site.list_servers(LOST_MACHINE, f"m{len(site.machines)}")
            site.list_machine(self.new_machine)
        site.control("apply")
        site.await_settled()
