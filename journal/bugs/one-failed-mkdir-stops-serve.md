# One failed call on its data folder stopped `keelhaul serve`

**How it showed.** [The search of failed calls](../runs/audits.md#two-searches) printed `mkdir . #1: stopped: ['keelhaul:
Input/output error (os error 5)']`, and `File exists` for a failed `statx`. Nothing was lost, and the next start served.

**Cause.** Each start made the data folder, even if it was there, and gave up at the first error without naming the folder.

**Fix.** A folder that is there is not made, and the error names the folder.

**Test.** `AUDIT_CALLS='^(mkdir|statx) \. ' testing/audit/run search '*serve_start.error'` now notes no stop. CI does not run it.

**Attempt to break it.** A data folder that was a link served, and a dangling link or a plain file
was refused by name, with nothing made. When every `mkdir` of an existing folder failed, and not
just one, the server still stopped, at `data/chunks`, and named it.

**Cost.** None. A first start, which has no data yet, still stops if it cannot make its folder.

**Topic:** In the clients and commands.
