# Several changes of settings together were logged as a read

**Found by** an independent test of access.

**How it showed.** `bucket set --keep-old off --log-to off` made both changes, and the log ended with two `read_settings`.

**Cause.** The record looked only at the request's `change`, which a client leaves empty when it has several.

**Fix.** A request counts as a read only if it changes nothing.

**Test.** `o_181_several_changes_of_settings_together_are_logged_as_a_change`.

**Topic:** In gateways and the S3 front.
