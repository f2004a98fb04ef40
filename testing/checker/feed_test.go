package main

import (
	"slices"
	"strings"
	"testing"

	"keelhaul/checker/internal/judge"
)

// page is an answer to the one reader, which reaches the end of the feed.
func page(start, end int64, changes ...line) line {
	return line{"type": "feed", "reader": 0, "start_ns": start * 1e6, "end_ns": end * 1e6, "changes": changes}
}

func change(kind string, version int) line {
	return line{"name": "k", "kind": kind, "version": version, "size": 5}
}

func withReader(lines ...line) string {
	return strings.Replace(section(true, lines...), `"format":1`, `"format":1,"feed_readers":1`, 1)
}

func TestEachRuleOfAFeedAcceptsTheGoodHistoryAndRejectsTheBadOne(t *testing.T) {
	a, b, d := put("a", 1, 2, 1), put("b", 3, 4, 2), del("d", 3, 4, 1)
	v1, v2, gone := change("put", 1), change("put", 2), change("delete", 1)
	waiting := func(l line) line { return l.with("wait_ns", 3e6).with("intended_ns", 1e6) }
	type lines = []line
	for name, c := range map[string]struct {
		broken          string
		both, good, bad lines
	}{
		"a lost put":          {"F.a", lines{a, b}, lines{page(5, 6, v1, v2)}, lines{page(5, 6, v2)}},
		"a lost delete":       {"F.a", lines{a, d}, lines{page(5, 6, v1, gone)}, lines{page(5, 6, v1)}},
		"a put that was read": {"F.a", lines{put("a", 1, 2, 0).lost(), get(3, 4, 1, "a")}, lines{page(3, 6)}, lines{page(5, 6)}},
		"a late change":       {"F.a", lines{a}, lines{page(3, 4).with("more", true), page(5, 6, v1)}, lines{page(3, 4), page(5, 6, v1)}},
		"out of order":        {"F.b", lines{a, b}, lines{page(5, 6, v1, v2)}, lines{page(5, 6, v2, v1)}},
		"a change twice":      {"F.b", lines{a, page(3, 4, v1)}, lines{page(5, 6)}, lines{page(5, 6, v1)}},
		"a put that failed":   {"F.c", lines{page(3, 4, v1)}, lines{put("a", 1, 2, 0).lost()}, lines{put("a", 1, 2, 0).failed()}},
		"a delete by nobody":  {"F.c", lines{a, page(5, 6, v1, gone)}, lines{del("d", 3, 4, 0).lost()}, nil},
		"a change too soon":   {"F.c", lines{put("a", 3, 4, 1)}, lines{page(1, 3, v1)}, lines{page(1, 2, v1)}},
		"another size":        {"F.c", lines{a}, lines{page(3, 4, v1)}, lines{page(3, 4, change("put", 1).with("size", 6))}},
		"another prefix":      {"F.c", lines{a}, lines{page(3, 4).with("prefix", "x")}, lines{page(3, 4, v1).with("prefix", "x")}},
		"a good cursor fails": {"F.d", lines{a, page(3, 4, v1)}, nil, lines{page(5, 6).with("error", "expired")}},
		"told, but not there": {"P4.a", lines{put("a", 1, 9, 1), page(1, 4, v1)}, lines{missing(3, 6)}, lines{missing(5, 6)}},
		"a wait cut short":    {"F.e", lines{page(7, 8)}, lines{waiting(missing(1, 4))}, lines{waiting(missing(1, 3))}},
		"a waiter not told":   {"P4.a", lines{put("a", 2, 3, 1), page(7, 8, v1)}, lines{missing(1, 6)}, lines{waiting(missing(1, 6))}},
	} {
		t.Run(name, func(t *testing.T) {
			if got := check(t, withReader(slices.Concat(c.both, c.good)...)); got != judge.Pass {
				t.Errorf("the good history: %s", got)
			}
			if got := check(t, withReader(slices.Concat(c.both, c.bad)...)); got != c.broken {
				t.Errorf("the bad history: %s, and should be %s", got, c.broken)
			}
		})
	}
	if got := check(t, withReader(a)); got != judge.Undecided {
		t.Errorf("a reader with no page: %s", got)
	}
}

func TestTheFailuresOfAFeedsReaderCountAgainstItsOwnRate(t *testing.T) {
	history := withReader(put("a", 1, 2, 1), page(3, 4, change("put", 1)).with("failures", 1))
	for flag, want := range map[string]string{"--min-success=0.5": judge.Pass, "--min-success=0.6": "P1.f"} {
		if got := check(t, history, flag); got != want {
			t.Errorf("%s: %s, and should be %s", flag, got, want)
		}
	}
}
