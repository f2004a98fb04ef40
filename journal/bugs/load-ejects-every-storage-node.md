# Under load, a gateway ejected nearly every storage node

**Found by** counting why [guesses](../guessing-a-chunk.md) were wrong. That entry had suspected it.

**How it showed.** While one client wrote 20,000 small objects as fast as it could to seven healthy nodes, 98% found two or more members of their home ejected. They were written elsewhere, and
only 6% of later guesses were right, with every get made to guess. With four gateways and sixteen nodes, 25% were. The farm's names are first written in that way.

**Cause.** Three late answers in a row eject a node. But a busy node syncs many writes together, so one late sync was three late answers. The writes then crowded onto the other nodes, and ejected those.

**Fix.** A late write counts only if it began after the last one that counted had been found late. A node that stays slow is still ejected after three such rounds. Beside that, a small put's third copy is not late
until its commit has ended, and bulk writes under way no longer count against a home, since a small write waits behind none of them at the gateway.

The same load, on a busier machine, in two runs each:

| Right guesses, of those made | Before | After |
|---|---|---|
| One gateway, seven nodes | 767 of 1,133; 415 of 754 | 5,391 of 5,555; 4,654 of 4,785 |
| Four gateways, sixteen nodes | 1,386 of 2,313; 921 of 1,805 | 5,108 of 5,255; 5,127 of 5,224 |

Each run had about as many gets as the later column has guesses. The earlier build made fewer, since so many were wrong. The three changes were not timed apart.

**Test.** `requests_that_are_late_together_count_as_one` and `a_third_copy_that_comes_before_the_commit_is_not_late`.

**Cost.** A node that stops is avoided after three rounds of writes, where one round could be enough. Each of those writes waits only its margin.

**Topic:** In gateways and the S3 front.
