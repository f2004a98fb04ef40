# An alias has a date, and the commit spends it

A copy's alias is the minute in which it was drawn, and 24 random bits. The commit gives it to the new version only if the name has no receipt for it, and it is
above the highest whose receipt has been purged. Otherwise the version has only its number. So no two versions of a name ever have one id.

**Status:** in use from level 8. It changes how [aliases](copy-aliases.md) are chosen.

## The problem

The catalog stored any alias, and a search found the newest version that had it. So [two versions could get one id](bugs/two-versions-get-one-id.md), by accident or on purpose.
A rule can read single keys and cannot scan, and the front must know the id before the commit.

## The options

All were reasoned, and only the last was built.

| | Against |
|---|---|
| The oldest version wins | The list still shows one id twice. Every read by alias must search to the end. The id passes to the forgery when the original goes. |
| The gateway searches the name's versions, and the commit checks that none has come since | One read for each 64 kept versions, in every S3 copy. A playlist that is published by copy each 2 s, and kept for a month, would take 20,000 reads. |
| The alias is a hash of the scoped key | A writer finds two keys of its own with one alias in 2^31 tries, and a forgotten key gives the same one again. |
| The gateway draws it | A copy that moves to another gateway after its early answer would get another id. |
| A row for each alias, while its version lives | Stored aliases have none, a restore must make them, and a pinned URL gives other bytes once its version has gone. |
| That row, for ever | Every rename through S3 leaves a row for good. |
| **A dated alias, and a row for a day** | A native caller must draw it in that form. |

The last is how dated idempotency keys already work. The row is a receipt, so purges, moves and backups needed no change. The range's guard gains one number.

We first meant to use the guard's `expired_keys` for that number. It covers every date that is 15 minutes old, so it would have taken the alias from exactly the long copies that need one.

## What it costs

- One more row for each S3 copy, for the keeper's `retention`.
- Attempts at one call no longer share an alias. If an SDK's retry is silent for 10 s, and an earlier attempt is saved meanwhile, its body is an error, and the next retry gets the result at once.
- A copy of over 10 s ends in the same way if its front's clock is a day behind or an hour ahead, or if it began in the minute of a recovery.

## What is left

Aliases of level 7 were drawn from all 62 bits. About two in 100,000 happen to spell a minute of the next ten years, and for the 25 hours around that minute a writer could take such an alias.
A range of their own for new aliases would end that, but gateways of level 7 refuse any other, so copies would fail during the upgrade. An alias that a leader of level 7 gave
has no receipt either, and is open in the same way for a day.

**Topic:** Clients and the S3 front. A rule cannot scan, so it remembers recent aliases and refuses old ones.
