# A write's outcome is unknown only if an attempt sent its whole body

A write that does not succeed has either *failed*, and had no effect, or has an *unknown* outcome,
and may still take effect. The client reports it as unknown only if some attempt sent the mark that
ends its body, and got no definite answer. Otherwise the application can rely on its having failed.

**Status:** decided in the first version, and still in force. The last section has been replaced by
[a retry budget that successes refill](retry-budget.md).

## Why so narrowly

Such an attempt is said to be *in doubt*. We could have counted every attempt that sent its end
mark. But a small put's end mark leaves with its request, so even the answer "no such bucket" would
then have been unknown. The stream is cancelled before the client looks at whether the mark has
left, or a queued one could leave just afterwards.

Once an attempt is in doubt, only the result that the catalog has stored for the write's idempotency
key settles it.

## Running out of retries

A client whose budget of retries was empty slowed its retries to one or two a second, and did not
fail them. Failing would turn a catalog election into errors in the application.

**Topic:** Failure, repair and collection. Otherwise the application can rely on its having failed.
