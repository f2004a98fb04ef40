# A mirror's parts starved each other of their places

**Status:** fixed.

**How it showed.** An independent test ran 32 parts, 80 ms from their destination. Some had no place after 15 s, and the lag
showed 26 s with no writes.

**Cause.** All places share their bucket's one revision, and each save was a compare-and-swap of that across the link.

**Fix.** A change of a document may name the content that it replaces, and the gateway then compares only that.

**Cost.** One more field in the protocol, which older gateways ignore.

**Test.** `a_place_is_saved_in_one_round_though_anothers_is_saved_meanwhile`.

**Topic:** In the clients and commands.
