// Package history reads what `keelhaul bench --history` records. docs/guide/bench.md has the format.
package history

import (
	"encoding/json"
	"fmt"
)

// Line is one line of a history. Fields that no rule looks at are left out.
type Line struct {
	Type string `json:"type"`

	Format    int                 `json:"format"`
	Bucket    string              `json:"bucket"`
	NewBucket bool                `json:"new_bucket"`
	Part      struct{ Index int } `json:"part"`
	Clock     string              `json:"clock"`
	Follows   []string            `json:"follows"`

	FeedReaders int `json:"feed_readers"`

	Bounds

	Reader   int      `json:"reader"`
	Changes  []Change `json:"changes"`
	More     bool     `json:"more"`
	Failures int      `json:"failures"`

	ID     string `json:"id"`
	Resend bool   `json:"resend"`
	Request
	Attempt
	Result *Result `json:"result"`
}

// Request is what the application asked for.
type Request struct {
	Class     string     `json:"class"`
	Client    int        `json:"client"`
	Op        string     `json:"op"`
	Key       string     `json:"key"`
	Size      uint64     `json:"size"`
	Range     *[2]uint64 `json:"range"`
	Prefix    string     `json:"prefix"`
	Condition Condition  `json:"condition"`
	// After names a put. Word of its success had come before the request began.
	After string `json:"after"`
	// Wait is for how long a get was to wait for its name, from no earlier than Intended.
	Wait     int64 `json:"wait_ns"`
	Intended int64 `json:"intended_ns"`
}

// IsWrite says whether the request may change its key.
func (r *Request) IsWrite() bool { return r.Op == "put" || r.Op == "delete" }

// IsReadBack says whether the request is one of those that end a history.
func (r *Request) IsReadBack() bool { return r.Class == "read-back" }

// Condition is what a write depends on. The zero value always holds.
type Condition struct {
	Absent  bool
	Version uint64
}

// UnmarshalJSON reads `"absent"` or `{"version": N}`.
func (c *Condition) UnmarshalJSON(text []byte) error {
	if string(text) == `"absent"` {
		c.Absent = true
		return nil
	}
	var fields struct{ Version uint64 }
	err := json.Unmarshal(text, &fields)
	c.Version = fields.Version
	return err
}

func (c Condition) String() string {
	switch {
	case c.Absent:
		return " if absent"
	case c.Version != 0:
		return fmt.Sprintf(" if v%d", c.Version)
	}
	return ""
}

// Attempt is one stream to one gateway. A time or a version that is missing is zero.
type Attempt struct {
	Number         int    `json:"attempt"`
	Gateway        string `json:"gateway"`
	IdempotencyKey string `json:"idempotency_key"`
	Start          int64  `json:"start_ns"`
	EndMark        int64  `json:"end_mark_ns"`
	End            int64  `json:"end_ns"`
	Outcome        string `json:"outcome"`
	Error          string `json:"error"`
	Version        uint64 `json:"version"`
}

// HasResult says whether an attempt at a write was told the result of its idempotency key.
func (a *Attempt) HasResult() bool { return a.Outcome == "success" || a.Error == "ConditionFailed" }

// InDoubt says whether an attempt at a write may take effect without anyone being told.
func (a *Attempt) InDoubt() bool { return a.Outcome == "unknown" && a.EndMark != 0 }

// Result is what the application saw.
type Result struct {
	Status       string  `json:"status"`
	Reason       string  `json:"reason"`
	End          int64   `json:"end_ns"`
	Object       *Object `json:"object"`
	BytesChecked uint64  `json:"bytes_checked"`
	Removed      uint64  `json:"removed"`
	Page         *Page   `json:"page"`
	// Followed names the put whose bytes a follow was given, however it ended.
	Followed string `json:"followed"`
}

// IsAnswer says whether the store carried the call out.
func (r *Result) IsAnswer() bool {
	return r.Status == "ok" || r.Status == "not_found" || r.Status == "condition_failed"
}

// GaveUp says whether the workload itself cut the call short.
func (r *Result) GaveUp() bool { return r.Status == "aborted" || r.Status == "cancelled" }

// Info is what never changes about a version.
type Info struct {
	Version  uint64 `json:"version"`
	Size     uint64 `json:"size"`
	Checksum uint64 `json:"checksum"`
	Modified uint64 `json:"modified_ms"`
}

// Object is a version, and for a read, the put whose bytes it has.
type Object struct {
	Info
	Write string `json:"write"`
}

// Page is a list's answer.
type Page struct {
	Entries []Entry `json:"entries"`
	More    bool    `json:"more"`
}

// Entry is a name in a page.
type Entry struct {
	Name string `json:"name"`
	Object
}
