# A download to `/dev/stdout` replaced the file behind it, and then the link

**Found by** an independent test with outside tools.

**How it showed.** A script's output had only the first of two objects.

**Cause.** The link was resolved to a path, which a draft was renamed onto. If it could not be resolved, the draft replaced the link.

**Fix.** A link through `/proc` to the command's own output means `-`. One to another open file, or to nowhere, is refused.

**Test.** `a_download_replaces_no_link_and_no_file_behind_standard_output`.

**Topic:** In the clients and commands.
