# A mirror took a read from a gateway's cache for a sound copy

**Found by** an independent test of the mirror.

**How it showed.** `mirror --once` succeeded, and a popular object could not be read once its gateway had restarted.

**Cause.** It tested a copy with an ordinary get.

**Fix.** `Get.uncached` goes past the cache.

**Cost.** One field in the protocol, which an older gateway ignores.

**Test.** `o_110_a_lost_copy_is_sent_again_though_a_gateway_has_it_in_its_cache`.

**Topic:** In the clients and commands.
