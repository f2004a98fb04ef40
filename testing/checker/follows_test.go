package main

import "testing"

func TestFollows(t *testing.T) {
	type lines = []line
	follow := func(start, end int64, version int, write string) line {
		return get(start, end, version, write).with("op", "follow").told("followed", write)
	}
	slow, next := put("a", 1, 6, 1).with("end_mark_ns", 5e6), put("b", 7, 8, 2)
	for name, c := range map[string]struct {
		want    string
		history lines
	}{
		"it ends after the commit":     {"pass", lines{slow, follow(2, 6, 1, "a"), missing(3, 4)}},
		"it outlasts its version":      {"pass", lines{slow, next, follow(2, 9, 1, "a")}},
		"it begins at an offset":       {"pass", lines{slow, follow(2, 6, 1, "a").with("range", []int{2, 5}).told("bytes_checked", 3)}},
		"it fails with its upload":     {"pass", lines{put("a", 1, 4, 0).aborted(), follow(2, 6, 0, "a").failed()}},
		"it ends before the end mark":  {"L.b", lines{slow, follow(2, 4, 1, "a")}},
		"its upload was aborted":       {"L.b P2.c", lines{put("a", 1, 4, 0).aborted(), follow(2, 6, 1, "a")}},
		"it is cut short":              {"L.b", lines{slow, follow(2, 6, 1, "a").told("bytes_checked", 4)}},
		"it ends in another upload":    {"L.b", lines{slow, next, follow(2, 9, 2, "b").told("followed", "a")}},
		"it has another name's bytes":  {"L.b", lines{put("a", 1, 6, 1).with("key", "other"), follow(2, 6, 0, "a").failed()}},
		"it begins with an old upload": {"P4.h", lines{slow, next, follow(9, 10, 1, "a")}},
	} {
		if got := check(t, section(true, c.history...)); got != c.want {
			t.Errorf("%s: %s, and not %s", name, got, c.want)
		}
	}
}

func TestAFollowThatFailsThoughItsUploadSucceedsIsUnanswered(t *testing.T) {
	follow := attempt("follow", "f", 2, 3).ends("failure", "UploadAborted", "aborted").told("followed", "a")
	for want, upload := range map[string]line{"pass": put("a", 1, 4, 0).aborted(), "P1.f": put("a", 1, 4, 1)} {
		if got := check(t, section(true, upload, follow), "--min-success=1"); got != want {
			t.Errorf("%s, and not %s", got, want)
		}
	}
}
