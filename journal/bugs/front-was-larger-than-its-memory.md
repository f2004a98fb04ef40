# A separate S3 front was larger than its `memory`

**How it showed.** An idle front whose config had `memory = "8MiB"` held about 40 MiB, and each connection added to that.

**Cause.** In every other role, and for a gateway's own front, `memory` bounds everything. In a separate front's config it was only the client
library's budget for bodies.

**Fix.** It first pays for the program and for lists, and the rest is divided by the code that divides a gateway's `s3.memory`. One that is too small
is refused at the start, and raised by `generate`. The option `--memory` still means the part for bodies, as its help says.

**Test.** `p5_l_a_fronts_memory_pays_for_its_program_and_its_connections_or_is_refused`, in `crates/s3`.

**Cost.** A config that sets `memory` and not `max_clients` serves fewer connections at once than it did: 384 with 256 MiB.

**Topic:** In gateways and the S3 front.
