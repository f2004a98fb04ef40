# After one gateway's pause, clients were slow to leave the next

With a pause every 3 s, the Rust client's longest wait was 800 to 860 ms, where 200 was usual. Three things outlasted a pause.

- **The detour.** All connections had followed it to one gateway. When that paused, no other was dialled until the detour had expired.
- **The ejection.** The gateway that had resumed did not count as answering, and retries preferred the paused one, which was not yet
  ejected. A connection is now marked as *stalled*, which is worse than ejected.
- **The slack.** With those two mended, the worst of 15 trials was still 434 ms, and 380 in Go. A trace of Go's showed one late
  ping raising a connection's slack from 1 ms to 296, and the wait is four times that. For stalls, both clients now bound it by the
  least slack in the pool, plus four of the connection's best round trips.

The worst of 20 trials was then 185 ms in Rust and 250 in Go, with medians of 165 and 173 (a debug build, at a third of the load).

**Topic:** In the clients and commands. A detour, an ejection and a mean round trip each remembered too much.
