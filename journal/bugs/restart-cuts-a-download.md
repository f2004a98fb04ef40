# `cluster restart` cut a moving download

**Found by** an independent test of the S3 front.

**How it showed.** The front was killed 30 s after its signal, and its port was refused meanwhile.

**Cause.** The command waited for the old process before it started the next, and still had the old time for a drain. A stopping front also cut any download that paused for a minute.

**Fix.** A successor starts once the ports are free, and the old process lives until its downloads end, however long they pause. `cluster down` stops it too. A gateway that serves S3 keeps its own port, so it is waited for while it answers.

**Cost.** A paused reader holds up the restart of such a gateway. systemd starts no successor beside an old process, so under it a paused reader keeps a front's port closed for up to the unit's hour, and is then cut. `KillMode=process` with `SendSIGKILL=no` might mend that, and was not tried.

**Test.** `testing/interop/test_long_downloads.py`.

**Topic:** In gateways and the S3 front.
