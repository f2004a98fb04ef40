# A download that had to be decoded waited for credit that was never given back

**How it showed.** In the scene of [a wider bug](unanswered-take-backs-starve-their-own-tenant.md), with
two storage nodes of seven dead, a download of a coded object got no byte in 15 s. That breaks P5.g and P5.i.

**Cause.** The connection has one page that no other can take, but decoding a row needs seven or more at once.

**Fix.** A gateway sets aside a small budget for decoding. A read that finds no room for a row waits for
that too, and takes whichever comes first. It first gets one page of its own stream's, and copies the
result into it. So what was set aside waits only for storage nodes, and no client can keep it.

**Test.** `p5_g_p5_i_credit_that_is_never_given_back_stops_no_download_that_must_be_decoded` printed
`timed out: waiting for pieces` without the fix. The script now exits with 0.

**Attempt to break it.** On a debug build, forty connections held every page of a gateway of 64 MiB, and
four more asked for decoded downloads and read nothing. Eighteen downloads of 1 to 5 MiB, most with a short
last block, then ran at once: with 4+2 and two nodes dead, and with 6+3, two dead and one paused. All ended
within 8 s with the right bytes, and every page came back.

**Cost.** 448 KiB of each gateway's budget. Beside such connections, a tenant's others still go a block at
a time. A read that has spent its connection's only page on a node which has just gone silent is decoded only
once that node has been given up.

**Topic:** In gateways and the S3 front.
