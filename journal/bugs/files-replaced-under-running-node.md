# Files that were replaced under a running storage node went unnoticed

**How it showed.** An old copy of each node's folder was put back as rsync does it, while the node
ran. The cluster stayed healthy, and a restart lost 20 of 30 objects.

**Cause.** The node looked only for its files' names, and went on writing through the handles of
files that had gone.

**Fix.** It remembers each file's inode, and stops if one differs. It also stops if the superblock
has been written by anybody else, or if one of the latest entries that it has committed is no longer
there. Those show a copy that was made in place, as by `cp`. If that is done to just one older file,
it is damage like any other, which a read or the scrubber finds.

**Test.** `p1_h_a_storage_node_stops_when_its_files_are_replaced_while_it_runs` printed `gave up
waiting until the node has stopped`. The script now exits with 0.

**Attempt to break it.** The script passed on the release program, but `cp -a` of an old folder,
`cp` of only the data files, and `truncate` all went unnoticed, since they keep the inodes and the
superblock's time. After the check of the latest entries was added, each stopped the node within
seconds, as do `tar` and symbolic links. `chmod`, `chown` and a backup by hard links do not stop it.

**Cost.** One `stat` for each file at the start, and each second one more and up to 16 small reads.
Touching a running node's superblock stops the node.

**Topic:** In the keeper and storage.
