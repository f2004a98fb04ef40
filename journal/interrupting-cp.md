# `cp` dies at once on Ctrl-C, unless it has files to remove

`keelhaul cp` catches SIGINT only when it has temporary files to remove. Otherwise it lets the
signal kill it, so that an upload from a pipe cannot be saved half finished.

**Status:** decided in the first version, and still in force.

## Why

In `encoder | keelhaul cp - ...`, Ctrl-C kills the encoder too. A handler would race with the end of
file that follows, which looks like the end of the body. Dying at once cannot lose that race. An
encoder that crashes by itself still looks like one that finished, and `--size` is the only defence.

## A wrong guess about its speed

`cp -r` moved 20,000 thumbnails (339 MB) up in 2.1 to 4.4 s, and down in 1.9 to 3.5 s. We guessed
that the download's three blocking calls for each file were its cost, and made them one. It took 2.2
to 3.5 s, so we did not keep that.

**Topic:** Clients and the S3 front. A signal handler could save half of a piped upload.
