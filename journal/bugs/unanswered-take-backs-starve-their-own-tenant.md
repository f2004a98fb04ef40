# Credit that was never given back starved its own tenant

**How it showed.** It is the scene of [the unread downloads](unread-sockets-starve-their-own-tenant.md),
with uploads that ask for credit in their place. Forty connections read nothing and kept sending pings.
A download of the same tenant got no byte in 15 s. That breaks P5.g and P5.i.

**Cause.** Credit is free only once its sender has confirmed the take-back (P5.b), and these never read
it. They are closed after 40 s for not answering a ping, but can dial again. All of a tenant's
connections drew their first pages from the memory that these had filled.

**Fix.** A gateway sets one page aside for each connection that it admits. A stream that would have to
wait for its first page waits for that one too, and takes whichever comes first. The next page that
the stream frees replaces it. So a connection goes on whatever the others keep, and nothing is ended.
There is no new timer or band. [Decoding needed a fix of its own](decoding-waits-for-unanswered-take-backs.md).

Two other ways were rejected by argument. Closing such connections sooner, after 10 s, would not help
against peers that dial again, and could end uploads on slow links. A limit on each connection's unspent
first pages would not do, since the surplus and further connections together pass the ceiling for those.

**Test.** `p5_g_p5_i_credit_that_is_never_given_back_stops_no_other_connection_of_its_tenant` printed
`pages came only after an unread connection was closed` without the fix. It shares its scene with
`s_7_a_keeper_is_asked_…`, from which that was moved unchanged. The script now exits with 0, and its
download takes a tenth of a second. So does that of a coded object whose nodes are all up.

**Attempt to break it.** On a debug build, 25 such connections held all the pages of a gateway of 64
MiB, with copies and with coding. The same tenant's downloads, uploads, copy, list and `cp -r` of 40
files each ended within half a second, with the right bytes. The budget then came back to what it
had been.

**Cost.** Each client's connection takes 176 KiB of a gateway's budget, where it took 160 KiB: 38 MiB more
for 2,400 connections. The page takes no real memory while it is idle. Each release of pages reads one
more flag. A connection that takes the very last of the reserve for newcomers gets no page of its own.

**Topic:** In gateways and the S3 front.
