# Sockets that are never read starve their own tenant's other connections

**Status:** open.

**How it showed.** On a gateway of 64 MiB, forty connections asked for large downloads, read nothing,
and kept sending pings. A download of the same tenant, on a connection that was read well, got no byte.
That breaks P5.g and P5.i. Small downloads, and another tenant, were served. It was found in trying to
break [the fix for small downloads](bug-small-downloads-keep-pages-without-credit.md).

**Cause.** Blocks that have credit wait for their socket, and nothing takes them back. Each such
connection kept about 650 KB, and together they filled the budget up to the ceiling for first pages.
The reserve above that is only for a tenant that holds few pages.

**Fix.** None has been tried. While others wait for pages, the gateway could close a connection whose
socket has taken no byte for some seconds. That must not end a connection on a link that is only slow.
Better, it could treat such a socket as having no credit: its downloads would drop their queued blocks, as
they do after a take-back, and read them again when it drains. `s_7_a_keeper_is_asked_…` would then need
another way to hold every page. Today each such connection is closed after 40 s, but a client can dial again.

**Test.** `testing/known-bugs/transport/unread-sockets-starve-their-own-tenant.py`, which is expected to
fail.
