# Credit that is never given back starves its own tenant

**Status:** open.

**How it showed.** It is the scene of [the unread downloads](bug-unread-sockets-starve-their-own-tenant.md),
with uploads that ask for credit in their place. Forty connections read nothing and keep sending pings.
A download of the same tenant got no byte in 15 s. That breaks P5.g and P5.i.

**Cause.** Credit is free only once its sender has confirmed the take-back (P5.b), and these never read
it. They are closed after 40 s for not answering a ping, but can dial again.

**Fix.** None has been tried. A limit on each connection's unspent first pages would not do, since
credit from the surplus and further connections together pass the ceiling for first pages. What is left
is to end such uploads as `Busy` when others have waited for memory for a few seconds. That would also
end those of an honest client that is paused or far away, which the protocol now promises not to do.
`s_7_a_keeper_is_asked_…` would then need another way to hold every page.

**Test.** `testing/known-bugs/transport/unanswered-take-backs-starve-their-own-tenant.py`, which is
expected to fail.
