# The Go CDK's `Open` took an error for an absence

**How it showed.** The first request of `Bucket.Open`, of `io/fs`, ran out of time. An object that existed
was reported as `fs.ErrNotExist`.

**Cause.** `Open` drops the error of its `Exists`, lists the folder of that name, and takes an empty list for
an absence.

**Fix.** When a list is empty and `Open` is among its callers, the driver looks for the object itself. Unless
the cluster says that there is none, the list fails.

**Test.** `TestP4aOpenDoesNotTakeAnErrorForAnAbsence` printed `an object that exists: open a: file does not exist`.

**Attempt to break it.** An object was opened 1,200 times, by `Open`, `fs.Stat`, `fs.ReadFile` and
`fs.Sub`, with and without a prefix, while the first request had under 0.6 ms. It was found 84
times, and never denied.

**Cost.** `Open` of a missing name takes one more request. The driver knows that function by name. If a name was both an
object and a folder, a failed look still opened the folder, which was [mended later](go-cdk-open-takes-an-object-for-a-folder.md).

**Why the stack is still read.** `Open` calls the public `Exists` and `List`, with the application's own context and no option or hook between.
The driver's calls are thus those of a program that does the same by hand, and that one needs the error and the empty list. To look for the object
after every empty list would fail sound lists, and [a note of the failed look](go-cdk-open-takes-an-object-for-a-folder.md) gave 24 wrong
answers in 8,000. It can go once the CDK passes that error on.

**Topic:** In the clients and commands.
