# The Go CDK's `Open` took an object for the folder of its name

It is what was left of [a wider bug](go-cdk-open-takes-an-error-for-an-absence.md).

**How it showed.** A bucket had `a` and `a/inside`. When the first request of `Open` ran out of time, `fs.Stat` said that `a` was a
folder, with no error.

**Cause.** `Open` drops the error of its look for the object, and the driver looked again only if the folder was empty.

**Fix.** When a look fails within `Open`, the driver says that the object exists. `Open` then goes on to read it, and passes on the
error of that. If the read finds no object, the driver says so only if there is no folder either. To look again after every
list would refuse the root of a prefixed bucket, which `Open` lists with no look, whenever an object had the prefix's name.

**Test.** `TestP4aOpenDoesNotTakeAnObjectForTheFolderOfItsName` printed `an object is said to be a folder, or not to exist: <nil>`.

**Attempt to break it.** `fs.WalkDir` and `fstest.TestFS` passed. But at first the driver kept a note of the failed look for the list that followed,
and an `Open` of the root of a prefixed bucket could take that note. With 16 goroutines, and half the requests given under 0.6 ms, 24
calls of 8,000 took the object for a folder, and 65 sound ones were refused. And behind ten calls of `fs.Sub`, `Open` was beyond the 16 frames that the driver
searched, so an error was an absence again. The fix above keeps no note, and searches all the CDK's frames: the same runs gave no wrong answer or refusal.
Without it, `TestP4aAFailedLookGivesNoWrongAnswerBesideAnotherOpenOrInADeepFolder` printed `an object is said to be a folder, or not to exist` for both, and
`TestP4aOpenDoesNotDenyAFolderWhenItFindsNoObjectToRead` printed `a folder is said not to exist`. The second fix then held in 19,200 calls of `fs.Stat`
by 12 goroutines, with and without a prefix, with two thirds of the requests given under 2 ms. An object, a folder, a name that was both and one
that was neither each got the right answer or an error. So they did in someone else's 8,000 calls of `Open`, half of them behind 40 calls of `fs.Sub`.

**Cost.** `Open` of a folder fails if its look for an object has failed. A token that may not read the object still gets the folder.

**Topic:** In the clients and commands.
