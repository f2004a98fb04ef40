# Small downloads kept their pages with no credit

**How it showed.** 496 small downloads held 124 MiB after their credit had been taken back. A tenant
used that to take the reserve for newcomers, and another tenant could neither download nor connect.

**Cause.** A small download queues its blocks and its answer, and its task ends, so nobody was left to
drop them. The pages of small requests also shared their band with the newcomers' reserve.

**Fix.** This is one of six bugs in the gateway's budget, which were mended together by [four rules](../../docs/design/credit.md#why-nothing-deadlocks).
The transport drops such blocks, and answers `Busy` instead. A socket that is never read keeps pages
too, so the pages of small requests now stop at 94%, under the reserve. A tenant may take first pages
from that reserve if it holds few pages, however many slots it has.

**Test.** `p5_i_small_downloads_whose_credit_is_taken_back_hold_no_pages` printed `gave up waiting until
the pages are free` without the fix.

**Attempt to break it.** Forty connections asked for small downloads, large ones and lists, and
never read their sockets, with and without a gateway full of slots. Another tenant was always
served. But that tenant's own large download, on a good connection, got no page, which was [another
bug](unread-sockets-starve-their-own-tenant.md). The script is right on the release program.

**Cost.** A small download whose client took its credit back is asked for again. To make room for the
reserve, every ceiling for bulk, slots and connections is 2% of the budget lower, in every process.
The transport's tests of the budget name the ceiling for first pages, which went from 91% to 89%.

**Topic:** In gateways and the S3 front.
