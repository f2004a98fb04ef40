# `cp -` saved a closed input as an empty object

**Found by** an independent test of the command, as a lead.

**How it showed.** `keelhaul cp - URL <&-` replaced the object with an empty one, and exited with 0.

**Cause.** Rust's runtime opens `/dev/null` in place of a closed standard stream.

**Fix.** A constructor looks before that, and `cp` fails. The mode of that `/dev/null` cannot tell, since Python's `DEVNULL` has the same.

**Cost.** None.

**Test.** `p2_c_a_closed_input_is_not_an_empty_one`.

**Topic:** In the clients and commands.
