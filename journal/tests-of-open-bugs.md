# Each open bug has a test, and those run alone

Every known issue in the README links to an expected failure in `testing/known-bugs`. One test stands for several bugs that share a cause or a place.
Each was seen to show its bug, and to pass with `--control`.

**Status:** in force.

They once ran beside `make test`. With four times as many, their load could make other tests fail by chance, so they have the last stage of `.ci/run`.

## What did not show a bug

- **A relay in place of a longer route.** Delay between a client and its gateway alone did not starve downloads. Delay on all the gateway's packets did, once clients asked for 50 MB/s. At 25 they still got 15.
- **Half a file from DuckDB.** A `COPY` that failed halfway in an fsspec transaction saved nothing, though the program handled its error.
- **A revocation that is lost at a bare majority.** It binds once the nodes are back. The test shows that the token is served until then.

**Topic:** Testing and measuring. One expected failure for each kind of open bug, in a stage of its own.
