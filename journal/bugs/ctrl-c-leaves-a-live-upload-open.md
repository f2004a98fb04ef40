# Ctrl-C left a live upload open, and its program running

**Found by** an independent test of live uploads.

**How it showed.** After `cp --live` had been interrupted, followers waited for it, and did not get the saved object.

**Cause.** The command died at the signal, which to a gateway is a lost connection. It did so on purpose: Ctrl-C also ends the pipe's writer, and that
end of file must not be saved.

**Fix.** With `--live` or `--exec`, SIGINT and SIGTERM are blocked, so the thread that meets the end of file sees a pending one at once. A handler could
run too late. The command cancels the upload, ends its program, and waits up to 2 s for the gateway to hear. It now heeds SIGINT even if it was
started with that ignored.

**Test.** `o_167_a_signal_cancels_a_live_upload_and_ends_its_program`.

**Topic:** In the clients and commands.
