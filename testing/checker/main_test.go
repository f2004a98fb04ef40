package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelhaul/checker/internal/judge"
)

// line is an attempt, to begin with the only one of its call. Times are in milliseconds.
type line map[string]any

func attempt(op, id string, start, end int64) line {
	l := line{"type": "attempt", "id": id, "attempt": 1, "op": op, "key": "k", "outcome": "success",
		"start_ns": start * 1e6, "end_ns": end * 1e6, "result": line{"status": "ok", "end_ns": end * 1e6}}
	if op == "put" || op == "delete" {
		return l.with("idempotency_key", id).with("end_mark_ns", start*1e6).with("size", 5)
	}
	return l
}

func (l line) with(field string, value any) line { l[field] = value; return l }
func (l line) told(field string, value any) line { l["result"].(line)[field] = value; return l }
func (l line) resent() line                      { return l.with("resend", true) }
func (l line) final() line                       { return l.with("class", "read-back") }
func (l line) ifVersion(v int) line              { return l.with("condition", line{"version": v}) }
func (l line) ifAbsent() line                    { return l.with("condition", "absent") }
func (l line) retried() line                     { return l.with("result", nil) }
func (l line) second() line                      { return l.with("attempt", 2) }

func (l line) ends(outcome, err, status string) line {
	l.with("outcome", outcome).with("error", err).with("version", nil)
	return l.told("status", status).told("object", nil).told("removed", nil)
}
func (l line) lost() line    { return l.ends("unknown", "Lost", "unknown") }
func (l line) failed() line  { return l.ends("failure", "Unavailable", "failed") }
func (l line) refused() line { return l.ends("failure", "ConditionFailed", "condition_failed") }

// rekeyed follows a first attempt with one whose key has expired, and one under another key.
func rekeyed(first line) []line {
	expired := put("a", 3, 4, 0).second().ends("failure", "KeyExpired", "failed")
	return []line{first.retried(), expired.retried(), put("a", 5, 6, 1).with("attempt", 3).with("idempotency_key", "z")}
}

func (l line) aborted() line {
	return l.ends("failure", "Cancelled", "aborted").with("end_mark_ns", nil)
}

func object(version int) line { return line{"version": version, "size": 5, "checksum": version} }

func put(id string, start, end int64, version int) line {
	return attempt("put", id, start, end).with("version", version).told("object", object(version))
}

func del(id string, start, end int64, removed int) line {
	return attempt("delete", id, start, end).with("version", removed).told("removed", removed)
}

func get(start, end int64, version int, write string) line {
	l := attempt("get", fmt.Sprint("get", start), start, end).with("version", version)
	return l.told("object", object(version).with("write", write)).told("bytes_checked", 5)
}

func missing(start, end int64) line {
	return get(start, end, 0, "").ends("failure", "NotFound", "not_found")
}

func list(start, end int64, more bool, entries ...line) line {
	l := attempt("list", fmt.Sprint("list", start), start, end).with("key", "")
	return l.told("page", line{"entries": entries, "more": more})
}

func entry(name string, version int) line { return object(version).with("name", name) }

func section(newBucket bool, lines ...line) string {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.Encode(line{"type": "start", "format": 1, "bucket": "b", "new_bucket": newBucket})
	for _, l := range lines {
		encoder.Encode(l)
	}
	return text.String() + `{"type":"end"}` + "\n"
}

// check returns the cases that are broken, or else the verdict.
func check(t *testing.T, text string, flags ...string) string {
	report := reportOn(t, text, flags...)
	if report.Verdict != judge.Violation {
		return report.Verdict
	}
	return strings.Join(slices.Sorted(maps.Keys(report.Cases)), " ")
}

func reportOn(t *testing.T, text string, flags ...string) judge.Report {
	path := filepath.Join(t.TempDir(), "history")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	code := run(append([]string{"--json", "--read-backs=0", "--min-success=0", path}, flags...), &out)
	var report judge.Report
	if err := json.Unmarshal(out.Bytes(), &report); err != nil || code != exitCodes[report.Verdict] {
		t.Fatalf("exit code %d, %v: %s", code, err, &out)
	}
	return report
}

func TestEachRuleAcceptsTheGoodHistoryAndRejectsTheBadOne(t *testing.T) {
	a, b := put("a", 1, 2, 1), put("b", 3, 4, 2)
	type lines = []line
	for name, c := range map[string]struct {
		broken          string
		both, good, bad lines
	}{
		"a lost write":           {"P1.a", lines{a}, lines{get(5, 6, 1, "a").final()}, lines{missing(5, 6).final()}},
		"a lost overwrite":       {"P1.a", lines{a, b}, lines{get(5, 6, 2, "b").final()}, lines{get(5, 6, 1, "a").final()}},
		"a failed read-back":     {"P1.f", lines{a}, lines{get(5, 6, 1, "a").failed()}, lines{get(5, 6, 1, "a").failed().final()}},
		"an aborted overwrite":   {"P4.a", lines{a, put("b", 3, 4, 0).aborted()}, lines{get(5, 6, 1, "a")}, lines{missing(5, 6)}},
		"doubt called failure":   {"P2.b", nil, lines{put("a", 1, 2, 0).lost()}, lines{put("a", 1, 2, 0).lost().told("status", "failed")}},
		"success called failure": {"P2.b", nil, lines{a}, lines{put("a", 1, 2, 1).told("status", "failed").told("object", nil)}},
		"part of a put in doubt": {"P2.c", lines{put("a", 1, 2, 0).lost()}, lines{list(3, 4, false, entry("k", 1))}, lines{list(3, 4, false, entry("k", 1).with("size", 4))}},
		"part of a named put":    {"P2.c", lines{get(3, 4, 1, "a")}, lines{put("a", 1, 2, 0).lost()}, lines{put("a", 1, 2, 0).lost().with("size", 6)}},
		"an aborted put seen":    {"P2.c", lines{get(5, 6, 1, "a")}, lines{put("a", 1, 2, 0).lost()}, lines{put("a", 1, 2, 0).aborted()}},
		"doubt with no end":      {"P2.c", lines{get(5, 6, 1, "a")}, lines{a}, lines{put("a", 1, 2, 0).lost().with("end_mark_ns", nil)}},
		"a short put":            {"P2.c", nil, lines{a}, lines{put("a", 1, 2, 1).with("size", 6)}},
		"another checksum":       {"P2.d", lines{a}, lines{list(3, 4, false, entry("k", 1))}, lines{list(3, 4, false, entry("k", 1).with("checksum", 9))}},
		"a failed put seen":      {"P2.e", lines{put("a", 1, 2, 0).failed()}, lines{missing(5, 6)}, lines{get(5, 6, 1, "a")}},
		"a refused put seen":     {"P2.e", lines{a, put("b", 3, 4, 0).ifAbsent().refused()}, lines{get(5, 6, 1, "a")}, lines{get(5, 6, 2, "b")}},
		"a resend's version":     {"P3.a", lines{a, b}, lines{put("a", 5, 6, 1).resent()}, lines{put("a", 5, 6, 3).resent()}},
		"a resend's time":        {"P3.a", lines{a}, nil, lines{put("a", 5, 6, 1).resent().told("object", object(1).with("modified_ms", 7))}},
		"one key, two ids":       {"P3.a", lines{a}, lines{put("c", 5, 6, 2).with("idempotency_key", "a").with("client", 1)}, lines{put("c", 5, 6, 2).with("idempotency_key", "a")}},
		"a put applied twice":    {"P3.a", lines{a, b, put("a", 5, 6, 1).resent()}, lines{get(7, 8, 2, "b")}, lines{get(7, 8, 3, "a")}},
		"a resent empty delete":  {"P3.b", lines{del("d", 1, 2, 0), put("a", 3, 4, 1)}, lines{del("d", 5, 6, 0).resent()}, lines{del("d", 5, 6, 1).resent()}},
		"removed twice":          {"P3.b", lines{a, del("d", 3, 6, 1)}, lines{del("e", 4, 5, 0)}, lines{del("e", 4, 5, 1)}},
		"two winners":            {"P3.c", lines{put("a", 1, 4, 1)}, lines{put("a", 2, 3, 1).resent()}, lines{put("a", 2, 3, 2).resent()}},
		"an expired key":         {"P3.h", nil, rekeyed(put("a", 1, 2, 0).failed()), rekeyed(put("a", 1, 2, 0).lost())},
		"a retry's key":          {"P3.h", lines{put("a", 1, 2, 0).lost().retried()}, lines{put("a", 3, 4, 1).second()}, lines{put("a", 3, 4, 1).second().with("idempotency_key", "z")}},
		"a stale not-found":      {"P4.a", lines{a, missing(5, 6)}, lines{del("d", 3, 4, 0).lost()}, lines{del("d", 3, 4, 0).failed()}},
		"a name left out":        {"P4.a", lines{a}, lines{list(3, 4, true)}, lines{list(3, 4, false)}},
		"a name twice":           {"P4.a", lines{a}, nil, lines{list(3, 4, false, entry("k", 1), entry("k", 1))}},
		"a name from nowhere":    {"P4.b", lines{list(3, 4, false, entry("k", 1))}, lines{put("a", 1, 2, 0).lost()}, nil},
		"new, then old":          {"P4.b", lines{a, put("b", 3, 4, 0).lost(), get(7, 8, 2, "b")}, lines{get(5, 6, 1, "a")}, lines{get(9, 10, 1, "a")}},
		"seen before written":    {"P4.b", lines{put("a", 3, 4, 1)}, lines{get(1, 3, 1, "a")}, lines{get(1, 2, 1, "a")}},
		"a failed try applied":   {"P4.b", lines{get(3, 4, 1, "a"), put("a", 5, 6, 1).second()}, lines{put("a", 1, 2, 0).lost().retried()}, lines{put("a", 1, 2, 0).failed().retried()}},
		"a condition ignored":    {"P4.b", lines{a, b}, lines{put("c", 5, 6, 3).ifVersion(2)}, lines{put("c", 5, 6, 3).ifVersion(1)}},
		"a wrong refusal":        {"P4.b", lines{a, b}, lines{del("d", 5, 6, 0).ifVersion(1).refused()}, lines{del("d", 5, 6, 0).ifVersion(2).refused()}},
		"two creators":           {"P4.b", lines{put("a", 1, 4, 1).ifAbsent()}, lines{put("b", 2, 3, 0).ifAbsent().refused()}, lines{put("b", 2, 3, 2).ifAbsent()}},
		"a lost delete, twice":   {"P4.b", lines{a, del("d", 3, 4, 0).lost(), missing(5, 6), put("b", 7, 8, 2)}, lines{get(9, 10, 2, "b")}, lines{missing(9, 10)}},
		"a version repeats":      {"P4.c", lines{a, del("d", 3, 4, 1)}, lines{put("b", 5, 6, 2)}, lines{put("b", 5, 6, 1)}},
		"a version goes back":    {"P4.c", lines{b}, lines{put("c", 4, 6, 1)}, lines{put("c", 5, 6, 1)}},
		"a resume elsewhere":     {"P4.d", lines{a, put("b", 5, 6, 2)}, lines{get(3, 8, 1, "a")}, lines{get(3, 8, 1, "a").with("version", 2)}},
		"wrong bytes":            {"P4.f", lines{a}, nil, lines{get(3, 4, 1, "a").told("status", "wrong").told("reason", "wrong bytes at 0")}},
		"a short download":       {"P4.g", lines{a, get(5, 6, 1, "a")}, lines{get(3, 4, 1, "a").with("range", []int{1, 9}).told("bytes_checked", 4)}, lines{get(3, 4, 1, "a").told("bytes_checked", 4)}},
		"another key's bytes":    {"P4.g", lines{a, put("b", 1, 2, 1).with("key", "l")}, lines{get(3, 4, 1, "a")}, lines{get(3, 4, 1, "b")}},
		"a stale read":           {"P4.h", lines{a, b}, lines{get(4, 6, 1, "a")}, lines{get(5, 6, 1, "a")}},
		"a stale aborted read":   {"P4.h", lines{a, b}, nil, lines{get(5, 6, 1, "a").told("status", "aborted")}},
		"a stale list":           {"P4.h", lines{a, del("d", 3, 4, 1)}, lines{list(5, 6, false)}, lines{list(5, 6, false, entry("k", 1))}},
	} {
		t.Run(name, func(t *testing.T) {
			if got := check(t, section(true, slices.Concat(c.both, c.good)...)); got != judge.Pass {
				t.Errorf("the good history: %s", got)
			}
			if got := check(t, section(true, slices.Concat(c.both, c.bad)...)); got != c.broken {
				t.Errorf("the bad history: %s, and should be %s", got, c.broken)
			}
		})
	}
}

func TestTheTermsOfAJudgement(t *testing.T) {
	a, readBack := put("a", 1, 2, 1), section(false, get(8, 9, 1, "a").final())
	stale := section(true, a, missing(5, 6))
	flaky := section(true, a, get(3, 4, 1, "a"), missing(5, 6).failed(), put("b", 5, 6, 0).aborted())
	for name, c := range map[string][3]string{
		"clocks that may differ enough": {stale, "--clock-error=3ms", judge.Pass},
		"clocks that may not":           {stale, "--clock-error=2ms", "P4.a"},
		"enough answers":                {flaky, "--min-success=0.5", judge.Pass},
		"too few answers to reads":      {flaky, "--min-success=0.6", "P1.f"},
		"a read-back":                   {section(true, a) + readBack, "--read-backs=1", judge.Pass},
		"one read-back of two":          {section(true, a) + readBack, "--read-backs=2", judge.Undecided},
		"a read-back too soon":          {section(true, a, put("b", 10, 11, 2)) + readBack, "--read-backs=1", judge.Undecided},
		"an old bucket":                 {readBack, "--json", judge.Pass},
		"an old bucket that changes":    {section(false, missing(1, 2)) + readBack, "--json", "P4.b"},
		"a section with no end":         {strings.TrimSuffix(stale, `{"type":"end"}`+"\n"), "--json", judge.Undecided},
		"a section twice":               {stale + stale, "--json", judge.Undecided},
		"nothing":                       {section(true), "--json", judge.Undecided},
		"no versions":                   {section(true, put("a", 1, 2, 0).told("object", nil)), "--json", judge.Undecided},
	} {
		if got := check(t, c[0], c[1]); got != c[2] {
			t.Errorf("%s: %s, and should be %s", name, got, c[2])
		}
	}
}

// part is a section from a process that has a clock of its own.
func part(clock string, follows []string, lines ...line) string {
	header, _ := json.Marshal(line{"clock": clock, "follows": follows})
	return strings.Replace(section(true, lines...), "{", strings.TrimSuffix(string(header), "}")+",", 1)
}

func ahead(at, low, high int64) line {
	return line{"type": "clock", "at_ns": at * 1e6, "low_ns": low * 1e6, "high_ns": high * 1e6}
}

func TestTheReportedDoubtCountsDriftAfterTheLastMeasurement(t *testing.T) {
	second := section(true, ahead(0, 0, 1), get(100_000, 100_001, 1, "a"))
	second = strings.Replace(second, "{", `{"clock":"second","part":{"index":1},`, 1)
	report := reportOn(t, part("first", nil, put("a", 10, 20, 1))+second)
	if len(report.Clocks) != 1 || report.Clocks[0].WidestMs != 201 {
		t.Errorf("%+v", report.Clocks)
	}
}

func TestClocksThatDiffer(t *testing.T) {
	first := part("first", nil, put("a", 10, 20, 1), put("b", 30, 40, 2))
	other := func(lines ...line) string { return first + part("other", nil, lines...) }
	old, gone := func() line { return get(100, 101, 1, "a") }, missing(100, 101).with("after", "b")
	for name, c := range map[string][3]string{
		"not measured":            {other(old()), "--json", "P4.h"},
		"perhaps far ahead":       {other(old(), ahead(100, 50, 60)), "--json", judge.Pass},
		"not so far ahead":        {other(old(), ahead(100, 50, 59)), "--json", "P4.h"},
		"ahead soon after":        {other(old(), ahead(90, 0, 1), ahead(110, 60, 60)), "--json", judge.Pass},
		"ahead only later":        {other(old(), ahead(90, 0, 1), ahead(110, 0, 1), ahead(120, 60, 60)), "--json", "P4.h"},
		"measured long after":     {other(old(), ahead(60_100, 0, 1)), "--json", judge.Pass},
		"perhaps far behind":      {other(get(1, 2, 2, "b"), ahead(1, -28, 0)), "--json", judge.Pass},
		"not so far behind":       {other(get(1, 2, 2, "b"), ahead(1, -27, 0)), "--json", "P4.b"},
		"behind, and hiding one":  {other(get(25, 26, 1, "a"), ahead(25, -17, -16)), "--json", "P4.h"},
		"a read-back behind":      {first + part("late", []string{"first"}, get(1, 2, 2, "b").final()), "--read-backs=1", judge.Pass},
		"a lost write, behind":    {first + part("late", []string{"first"}, get(21, 22, 1, "a").final()), "--json", "P1.a"},
		"word of what was read":   {other(old().with("after", "a")), "--clock-error=1h", judge.Pass},
		"word of a newer put":     {other(old().with("after", "b")), "--clock-error=1h", "P4.h"},
		"word, and no object":     {other(gone), "--clock-error=1h", "P4.a"},
		"word, and a delete":      {other(gone, del("d", 50, 60, 2)), "--clock-error=1h", judge.Pass},
		"word, and an old delete": {other(gone, del("d", 21, 22, 1)), "--clock-error=1h", "P4.a"},
	} {
		if got := check(t, c[0], c[1]); got != c[2] {
			t.Errorf("%s: %s, and should be %s", name, got, c[2])
		}
	}
}

func TestAFindingIsDrawn(t *testing.T) {
	folder := t.TempDir()
	check(t, section(true, put("a", 1, 2, 1), get(3, 4, 1, "a"), missing(5, 6)), "--draw", folder)
	page, err := os.ReadFile(filepath.Join(folder, "001-P4.a.html"))
	if text := string(page); strings.Count(text, "<tr") != 3 || strings.Count(text, `class="culprit"`) != 2 {
		t.Fatalf("%v: %s", err, page)
	}
}
