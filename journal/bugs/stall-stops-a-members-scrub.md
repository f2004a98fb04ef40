# A short stall of a member's disk stopped its scrub for a long time

**How it showed.** `p4_f_a_member_with_an_unreadable_sector_is_refilled` failed once in CI, on a busy
machine. The member did not meet its bad sector in two minutes, and logged nothing. That run does not
prove the cause, but a stall of the disk brings about the same failure.

**Cause.** After each step, the scrub rests 99 times as long as the step took, by the clock. A step that
waited for three seconds stopped it for five minutes, and a pause of an hour would have for four days.
Damage then stays unknown, and the status healthy.

**Fix.** A rest lasts 15 s at most.

**Test.** `p4_f_a_disk_that_was_slow_for_a_moment_is_still_scrubbed` printed `gave up waiting until it has
given up that table` without the fix.

**Attempt to break it.** On a debug build, a follower was paused for 3 s whenever it was seen to read,
for 45 s, and a bit of a table was then flipped. It found that in 11 s. Without the fix it had not in 90.

**Cost.** Where a step takes more than 0.15 s, the scrub keeps the disk busy for more than 1% of the time:
for 6% if it takes a second.

**Topic:** In the catalog.
