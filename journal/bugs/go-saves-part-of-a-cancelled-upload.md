# Go saved part of an upload whose context had ended

**Found by** an independent test of the libraries.

**How it showed.** 128 uploads shared a context, and their producers stopped when it ended. In 4 to 7% of them the first bytes replaced the object, through `Create`, `Put` and the CDK alike.

**Cause.** A context closes its `Done` first, and cancels its children afterwards. The last check before the end mark asked only a child.

**Fix.** `ended` asks the context and each of its parents, before a small body leaves and before any end mark. It finds the parents by reflection on the standard library's types. If those change, the test fails.

**What was set aside.** Keeping the caller's context beside the child is simpler. But the CDK gives its driver only a child of its own, and a caller's `WithTimeout` has the same gap.

**Cost.** A few hundred nanoseconds for each upload, by estimate.

**Test.** The case "is cancelled and ends" of `docs/spec/vectors/transfers.json`, with a context that never tells its children. It failed for plain and live puts, parts and the CDK.

**Topic:** In the clients and commands.
