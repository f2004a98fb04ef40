# `kubectl delete -f` of a generated file would have deleted every disk

**Found by** an independent reading of the operator's tools. It was not run on Kubernetes, and nor was the fix.

**How it showed.** `create.json` and `cluster.json` each had the Namespace and claims. To clear the jobs, or the StatefulSets as a recovery asks, `kubectl delete -f` is the obvious command.

**Cause.** Each file was made to be enough by itself.

**Fix.** The Namespace and the claims are in `claims.json`. That is a generated file too, so each claim also has a finalizer, which only an operator removes. The file lies beside the others, and not in a folder
of its own, so that a tool which prunes what a folder no longer has keeps the claims.

**Cost.** One more file to apply, and one more command to give up a disk.

**Test.** `no_disk_goes_with_the_objects_of_a_file`.

**Topic:** In the clients and commands.
