package main

import "testing"

func TestKeptVersions(t *testing.T) {
	type lines = []line
	version := func(id, checksum int) line { return line{"id": id, "checksum": checksum} }
	listed := func(versions ...line) line { return line{"op": "list", "versions": versions} }
	about := func(op string, source int) line { return line{"op": op, "source": source} }
	one, two := version(1, 10), version(2, 20)
	// Each case follows the puts of those two. A step takes a second.
	for name, c := range map[string]struct {
		want  string
		steps lines
	}{
		"both are listed":            {"pass", lines{listed(two, one)}},
		"one is not listed":          {"V.a", lines{listed(two)}},
		"one cannot be read":         {"V.a", lines{about("get", 1).with("status", "gone")}},
		"one has expired":            {"pass", lines{listed(two).with("keep_ns", 1e9)}},
		"one has expired early":      {"V.a", lines{listed(two).with("keep_ns", 9e9)}},
		"the current one expired":    {"V.a", lines{listed().with("keep_ns", 1)}},
		"one is removed":             {"pass", lines{about("remove", 2), listed(one)}},
		"a removed one is back":      {"V.b", lines{about("remove", 2), listed(two, one)}},
		"a lock has run out":         {"pass", lines{about("remove", 1).with("locked", true).with("keep_ns", 1e9)}},
		"a lock is broken":           {"V.c", lines{about("remove", 1).with("locked", true).with("keep_ns", 9e9)}},
		"an undo":                    {"pass", lines{about("undo", 1).with("id", 3), listed(version(3, 10), two, one)}},
		"an undo with other bytes":   {"V.e", lines{about("undo", 1).with("id", 3), about("get", 3).with("checksum", 20)}},
		"an undo that does nothing":  {"V.e", lines{about("undo", 1)}},
		"an undo over a newer write": {"V.d", lines{about("undo", 1).with("id", 3).with("if_latest", 1)}},
		"an id is used again":        {"P4.c", lines{about("remove", 2), version(2, 30).with("op", "put")}},
	} {
		var history lines
		for i, step := range append(lines{version(1, 10).with("op", "put"), version(2, 20).with("op", "put")}, c.steps...) {
			if step["status"] == nil {
				step["status"] = "ok"
			}
			history = append(history, line{"type": "version", "key": "k", "start_ns": i * 1e9, "end_ns": (i + 1) * 1e9, "step": step})
		}
		if got := check(t, section(true, history...)); got != c.want {
			t.Errorf("%s: %s, and not %s", name, got, c.want)
		}
	}
}
