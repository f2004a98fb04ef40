# A token for one prefix read other names from a place

**Found by** an independent test of access.

**How it showed.** While `notify --existing` ran, a token with only `write:media/inbox/` read one name under `private/` for each save of the notifier's place.

**Cause.** Any grant may read a bucket's places, and a place has the name that its comparison has reached.

**Fix.** The gateway leaves that name out unless the token may list the whole bucket. To refuse the read would have broken `bucket show` for such tokens.

**Test.** `s_4_a_place_shows_no_name_to_a_token_that_may_not_list`.

**Topic:** In gateways and the S3 front.
