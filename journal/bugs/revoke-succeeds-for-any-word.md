# `admin revoke` succeeded for a word that was no token's id

**Status:** fixed.

**How it showed.** Independent tests of the S3 front and of typed input gave it a subject, an access key, an id less a digit, and
an id with a carriage return. Each time it succeeded, and the token went on working.

**Cause.** Any word with no dot was taken for an id.

**Fix.** The word is trimmed, and must then be a token or 32 hexadecimal digits. No token is made for a subject or a tenant with a space at
either end. To refuse those in `revoke` too left older tokens irrevocable, so it revokes both spellings. A well-formed id or subject that no token has still succeeds, since the cluster keeps no
list of tokens.

**Cost.** None.

**Test.** `a_revocation_that_succeeds_could_match_a_token`.

**Topic:** In the clients and commands.
