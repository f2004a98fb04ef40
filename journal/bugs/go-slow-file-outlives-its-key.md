# A slow upload from a file was refused as too old

**How it showed.** A Go upload lost its gateway in its first minute, while its file blocked for longer
than `retry_window`. It ended with `KeyExpired`.

**Cause.** No stream was open on which the key could have been reserved.

**Fix.** If an upload loses its stream while it is inside a read of its source, a stand-in keeps another
open with the same key until the read returns. It sends nothing, and the gateway reserves the key and
keeps the checkpoint as for any slow upload. Rust does the same. Taking a new key after `KeyExpired` was
tried first. It is safe, but it breaks P3.h, and the simulator said so.

**Test.** `TestP3gAnUploadKeepsAStreamOpenWhileItsFileBlocks` printed `gave up waiting until it has
another stream`, and `p3_g_an_upload_keeps_a_stream_open_while_its_file_blocks` the like. The script
exits with 0.

**Attempt to break it.** Go's `Put` and `keelhaul cp` each sent six files of 10 KB to 140 MiB, which
blocked for 200 s at their start or in their middle. `retry_window` was 90 s, and both gateways were
killed together every 25 s or so. All twelve were saved with the right bytes.

**Cost.** In Go, a timer for each 256 KiB that is read. A client whose whole process is stopped can keep
no stream open, and O-18 still applies to it.

**Topic:** In the clients and commands.
