# With a short `grace`, few open files kept their versions

**Found by** an independent test of the clients.

**How it showed.** With a `grace` of 20 s, about 250 of 300 fsspec files got `NotFound`.

**Cause.** Versions take turns at four streams, and got more only after a fixed 30 s.

**Fix.** A gateway's welcome gives `grace`, and the further streams come after a quarter of it.

**What remains.** The number of versions that a client can keep still goes with `grace`. Only a request that renews many at once would end that.

**Test.** `p4_d_turns_come_sooner_if_grace_is_short`.

**Cost.** A new field in the welcome, which older clients ignore.

**Topic:** In the clients and commands.
