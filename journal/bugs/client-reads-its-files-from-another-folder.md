# A client read its token from another folder, and Go never read a new authority

**Found by** independent tests of the connectors and of rotation.

**How it showed.** After a `chdir`, a client took the token of the new folder, and wrote as another tenant. A Go client was locked out once the cluster had a new authority.

**Cause.** The paths in a config stayed relative, and were read again later. Go read `ca` only once.

**Fix.** Both libraries make the paths absolute as they load the config. Go reads `ca` for each dial.

**Cost.** One small read for each dial.

**Test.** `TestTheAuthorityIsReadAgainFromWhereTheConfigWas`, and for Rust's config, `test_a_client_keeps_its_files_when_the_working_directory_changes`.

**Topic:** In the clients and commands.
