# `run` saved some playlists before their segments

**How it showed.** An independent test of the mount found it. So it was for HLS in a folder that was then renamed, for DASH in a single file, and for ffmpeg's `segment` muxer.

**Cause.** Files were saved in the order of their last close, and these writers close the playlist first.

**Fix.** The media in and below a playlist's folder are brought forward to just before it, and so are the playlists below a master. Saving all playlists last would have put them after a marker
such as `done`, which programs write last on purpose.

**Test.** `a_playlist_is_saved_after_what_it_plays_and_before_what_was_written_after_it`. It fails without the fix.

**Cost.** Media are known only by their extensions.

**Topic:** In the clients and commands.
