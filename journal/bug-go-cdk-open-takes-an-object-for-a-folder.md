# The Go CDK's `Open` took an object for the folder of its name

It is what was left of [a wider bug](bug-go-cdk-open-takes-an-error-for-an-absence.md).

**How it showed.** A bucket had `a` and `a/inside`. When the first request of `Open` ran out of time, `fs.Stat` said that `a` was a
folder, with no error.

**Cause.** `Open` drops the error of its look for the object, and the driver looked again only if the folder was empty.

**Fix.** The driver notes a look that has failed within `Open`, and the list that follows then looks again. To do so for every
list would refuse the root of a prefixed bucket, which `Open` lists with no look, whenever an object had the prefix's name.

**Test.** `TestP4aOpenDoesNotTakeAnObjectForTheFolderOfItsName` printed `an object is said to be a folder, or not to exist: <nil>`.

**Attempt to break it.** None has been made yet.

**Cost.** One more request after a look that has failed. A token that may not read the object still gets the folder.
