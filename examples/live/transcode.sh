#!/bin/bash
# Transcodes a master while it is still being uploaded.
# usage: transcode.sh kh://BUCKET/PREFIX/
set -euo pipefail
export MASTER=${1}master.ts
rendition=${1}180p.ts
now_ms() { date +%s%3N; }

# The rendition is saved only if the master is: otherwise `cat` fails, and with it the pipeline.
keelhaul cp "$rendition" --exec 'bash -o pipefail -c "
    keelhaul cat \"\$MASTER\" --follow --wait 1m |
        ffmpeg -v error -i - -vf scale=-2:180 -c:v libx264 -preset veryfast -f mpegts -"' &
transcoder=$!

# This stands for a slow link: a master of 5 s takes 5 s to arrive.
began=$(now_ms)
keelhaul cp "$MASTER" --live --exec \
    'ffmpeg -v error -nostdin -re -f lavfi -i testsrc2=size=1280x720:duration=5 -q:v 2 -f mpegts -'
uploaded=$(now_ms)
wait $transcoder
echo "The master took $((uploaded - began)) ms, and its rendition was saved $(($(now_ms) - uploaded)) ms later."
