"""When the stories are told: again and again under the faults, and each once on a quiet cluster."""

import asyncio
import random
import tempfile
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from errands import Dropped
from faults import fault
from teller import Teller
from wire import Error

Story = Callable[..., None]
STORIES: dict[Story, int] = {}  # Each has the promise that is broken if it cannot be told.
UNDER_FAULTS: list[Story] = []
DECK: list[Story] = []


def story(promise: int, needs_quiet: bool = False) -> Callable[[Story], Story]:
    """One that `needs_quiet` rests on how soon something happens, or on the gateways' clocks."""

    def register(it: Story) -> Story:
        STORIES[it] = promise
        UNDER_FAULTS.extend([it] * (not needs_quiet))
        return it

    return register


def story_apart(promise: int) -> Callable[[Story], Story]:
    """It is a fault, with a cluster to itself, and is given the nemesis too."""

    def register(it: Story) -> Story:
        def strike(nemesis: Any) -> None:
            tell(nemesis, it, promise, nemesis)

        strike.__name__ = it.__name__
        fault(promise, mild=False, times=0, is_apart=True)(strike)
        return it

    return register


def tell(owner: Any, it: Story, promise: int | None, *more: Any) -> None:
    with tempfile.TemporaryDirectory(dir=owner.scene["scratch"]) as folder:
        teller = Teller(owner.scene, owner.record, Path(folder), it.__name__, bool(promise))
        try:
            it(teller, *more)
        except (Dropped, Error, TimeoutError) as error:
            if promise:
                teller.expect([promise], "a step that must succeed", repr(error), "success")
        except Exception:  # noqa: BLE001 (the other stories are still worth telling)
            owner.record(t="rig-error", what=traceback.format_exc())


async def tell_the_next(load: Any) -> None:
    if not DECK:
        DECK.extend(random.sample(UNDER_FAULTS, len(UNDER_FAULTS)))
    await asyncio.to_thread(tell, load, DECK.pop(), None)


def every_story(nemesis: Any) -> None:
    with ThreadPoolExecutor(5) as threads:
        list(threads.map(lambda it: tell(nemesis, it, STORIES[it]), STORIES))


fault(mild=False, times=0, is_apart=True)(every_story)
