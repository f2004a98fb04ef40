# A rotation replaced no key, or signed with the wrong one

**Status:** fixed.

**How it showed.** An independent test of the operator's tools left a rotation open after `switch`, and later ran all three steps.
They succeeded, and a token and a node's key from before `begin` still worked. It also put back an old copy of `ca.key`: `rotate
certificates` succeeded, and no node could start again.

**Cause.** `begin` took whatever was in `next-KIND` for its own key. Nothing compared `ca.key` with `ca.pem`.

**Fix.** A `begin` that succeeds has made a new key, and it is refused while a rotation is open. To make a further key instead
would lock out every node and client that had been given the first. The authority signs a trial certificate when it is loaded, and
`finish` verifies every node's against the new authority alone.

**Cost.** A `begin` that has succeeded cannot be repeated.

**Test.** `a_rotation_is_not_taken_for_the_rest_of_an_earlier_one` and `an_old_copy_of_the_authoritys_key_spoils_no_certificate`.

**Topic:** In the clients and commands.
