# Three commands did more or less than they were asked

| How it showed | Cause | Fix |
|---|---|---|
| `cp --content-type` erased every attribute, and `--attribute` the content type. | A copy's metadata replaces all of its source's. | The command reads the source's, and copies [that version](../self-copies.md) with the changes over it. `--replace-metadata` does what it did. |
| `sync` and `cp -r` failed on a loop of links in an excluded folder. | Both walked everything, and chose afterwards. | One walk serves both, and does not enter an excluded folder. A name that is not UTF-8 fails only if it is chosen. |
| `object_store`'s rename succeeded and left its source, if that had changed. | The delete's failed condition was taken for success, which a rename onto itself relied on. | The copy is based on the version that was seen, and any failure of the delete is an error. |

The merged metadata differs once the source has changed, so the repeat of a copy with a key would have got `KeyReused`. The copy's
`purpose` is a digest of the options alone.

A rename that loses the race after its copy does not give `Precondition`, which callers take for "no effect".

A folder that only `--include` leaves out is still read, since a pattern with no slash may match at any depth.

**Topic:** In the clients and commands.
