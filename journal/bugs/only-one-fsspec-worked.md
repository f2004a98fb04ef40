# Only the pinned fsspec worked

**How it showed.** The wheel accepted `fsspec>=2025.1`. With 2027.1 a cached write raised, and before 2026.7 `glob` did.

**Cause.** The first closes through `contextlib`, whose frames ended our search of the callers. The second has no `topdown` in `_walk`.

**What else there was.** The whole suite on 2025.2 showed three more, all in behaviour that we inherit:

- A transaction whose commit failed never ended, so every later file on that file system closed cleanly and was not saved.
- The blocking `walk` did not go through ours, and took an outage for an empty folder.
- A name that a pattern had matched was taken for a pattern again, without end if it had a `*`.

And 2027.1 closes a cached file after its last flush has failed, which would have saved a part once its frames were let through.

**Fix.** Our own transaction, `walk` and expansion of paths. The suite runs on the oldest and the newest side by side, in no more
time, and reads the oldest from `pyproject.toml`. 2025.1 is not on offer, so the floor is 2025.2. pandas refuses that one.

**A wrong guess.** A plain method `walk` broke a cache on a cache, which calls our class's own methods unbound.

**Topic:** In the clients and commands.
