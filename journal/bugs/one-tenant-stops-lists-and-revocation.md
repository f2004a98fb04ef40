# One tenant could stop every list and every operator's call

**How it showed.** A tenant sent blocks with gets that waited for a name, and then opened idle
connections. Another tenant's list, `admin status`, `admin limit` and `admin revoke` all timed out.

**Cause.** The gateway gave credit for a body that nobody would read, so those pages never came back.
Lists and operators' calls waited for working memory under a ceiling that connections could pass.

**Fix.** This is one of six bugs in the gateway's budget, which were mended together by [four rules](../../docs/design/credit.md#why-nothing-deadlocks).
A request with no body is given no credit for one. The working memory of lists and reports is set
aside at the start, and a list does not hold it while it waits for a page. `keelhaul admin`, `top` and
the `cluster` commands ask for an operator's connection (O-56), which has a small budget of its own.
That also serves an operator whose own tenant has filled the gateway, which no reserve did before.

**Test.** In `neighbours/full.rs`. Without the fix,
`p5_g_p5_i_a_gateway_that_is_filled_in_any_two_ways_serves_the_others` printed `beside [Bodies,
Connections], a list got no answer`, `p5_i_o_4_blocks_that_come_with_a_get_are_not_kept` printed `a get
was given credit for a body`, and in
`s_7_an_operator_is_served_though_their_own_tenant_has_filled_the_gateway`, `admin revoke` exited with 1.

**Attempt to break it.** A tenant filled a gateway of 64 MiB in six other ways, with sockets that it
never read and with endless lists and reads of settings. Another tenant's list, `admin revoke` and
`admin policy` were always answered. But `admin status` timed out while unread sockets held the
pages, since the keeper's report needed one. The script is right on the release program.

That is mended: the links to keepers now have a budget of their own, and take turns, two at a time
(`s_7_a_keeper_is_asked_though_unread_connections_hold_every_page`). Tried again, the status came in
0.1 s beside each kind of unread download, and twelve operators at once were all answered.

**Cost.** `Hello` has a new field, which an older gateway ignores. A gateway sets aside 5% of 1 GiB, or
13% of 32 MiB, which streams could use before. Each request takes its connection's lock once more.

**Topic:** In gateways and the S3 front.
