# `khblob` ignored the path of its URL

**Found by** an independent test of the clients, by reading.

**How it showed.** `kh://bucket/folder` opened the whole bucket, so a job wrote and deleted outside its folder.

**Fix.** Such a URL is refused, and the error names the CDK's `prefix`. To honour the path would have moved the objects of programs that work today.

**Test.** `TestURLs`.

**Topic:** In the clients and commands.
