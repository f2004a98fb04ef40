// Package judge holds a history against the promises in docs/spec/guarantees.md.
//
// Plain rules come first, since they can name the case that was broken: those about one call
// (calls.go), one write (writes.go), one key (key.go, clocks.go, feed.go) and the whole run
// (service.go). A key that passes them must then be linearizable.
package judge

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"keelhaul/checker/internal/history"
	"keelhaul/checker/internal/register"
)

// Options are the terms of a judgement.
type Options struct {
	// ClockError is the most by which the clocks of two clients differ, beyond what was measured.
	ClockError time.Duration
	// MinSuccess is the share of calls, of reads, and of reads of the feed that must get an answer.
	MinSuccess float64
	// ReadBacks is how often each written key must be read after the last run.
	ReadBacks int
	// Timeout limits the search for linearizations.
	Timeout time.Duration
	// Expiry has the rules by which the cluster may delete objects unasked.
	Expiry ExpiryRules
}

// The verdicts.
const (
	Pass      = "pass"
	Violation = "violation"
	Undecided = "undecided"
)

// Report is a judgement.
type Report struct {
	Verdict     string  `json:"verdict"`
	Attempts    int     `json:"attempts"`
	Operations  int     `json:"operations"`
	Keys        int     `json:"keys"`
	Calls       int     `json:"calls"`
	Answered    int     `json:"answered"`
	SuccessRate float64 `json:"success_rate"`
	Violations  int     `json:"violations"`
	// Reads counts the calls that change nothing.
	Reads         int `json:"reads"`
	ReadsAnswered int `json:"reads_answered"`
	// FeedReads counts the requests of the feed's readers, which are not among the calls.
	FeedReads         int `json:"feed_reads"`
	FeedReadsAnswered int `json:"feed_reads_answered"`
	// Changes counts those that readers of the feed were given.
	Changes int `json:"changes"`
	// Witnesses counts the reads that were judged with no clock.
	Witnesses int `json:"witnesses"`
	// Clocks has each part but the first, whose clock is the reference.
	Clocks []ClockReport `json:"clocks"`
	// Cases counts the violations of each case. Findings has the first few of each.
	Cases     map[string]int `json:"cases"`
	Findings  []Finding      `json:"findings"`
	Undecided []string       `json:"undecided"`
}

const examplesOfEach = 10

// Finding is one broken promise.
type Finding struct {
	Case       string   `json:"case"`
	Key        string   `json:"key"`
	Message    string   `json:"message"`
	Operations []string `json:"operations"`
}

type judge struct {
	history *history.History
	options Options
	keys    map[string]*key
	readers []*reader

	mutex  sync.Mutex
	report Report
}

// Judge checks every promise that a history can show.
func Judge(h *history.History, options Options) Report {
	j := &judge{history: h, options: options, keys: map[string]*key{}}
	j.report = Report{Cases: map[string]int{}, Findings: []Finding{}, Undecided: []string{}}
	j.gather()
	j.gatherFeed()
	j.checkKeys()
	j.checkAvailability()
	j.checkReadBacks()

	report := j.report
	report.Attempts, report.Operations, report.Keys = h.Attempts, len(h.Operations), len(j.keys)
	report.Clocks = describeClocks(h)
	slices.SortStableFunc(report.Findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Case, b.Case), cmp.Compare(a.Key, b.Key))
	})
	switch {
	case report.Violations > 0:
		report.Verdict = Violation
	case len(report.Undecided) > 0:
		report.Verdict = Undecided
	default:
		report.Verdict = Pass
	}
	return report
}

// gather gives each key its events. Lists come last, since they speak of keys that they leave out.
func (j *judge) gather() {
	for _, operation := range j.history.Operations {
		for _, call := range operation.Calls {
			j.checkCall(operation, call)
		}
		if operation.IsWrite() {
			j.addWrite(operation)
		} else if operation.Op != "list" {
			j.addRead(operation)
		}
	}
	names := slices.Sorted(maps.Keys(j.keys))
	for _, operation := range j.history.Operations {
		if operation.Op == "list" {
			j.addList(operation, names)
		}
	}
}

func (j *judge) checkKeys() {
	deadline := time.Now().Add(j.options.Timeout)
	queue := make(chan *key, 256)
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for k := range queue {
				j.checkKey(k, deadline)
			}
		})
	}
	for _, k := range j.keys {
		queue <- k
	}
	close(queue)
	workers.Wait()
}

func (j *judge) key(name string) *key {
	if j.keys[name] == nil {
		j.keys[name] = &key{name: name, versions: map[uint64]*version{}}
	}
	return j.keys[name]
}

// event lengthens an interval by the clock error: A then precedes B only if it surely did.
func (j *judge) event(kind register.Kind, by *history.Operation, start, end int64) register.Event {
	if end != register.Never {
		end = max(start, end) + int64(j.options.ClockError)
	}
	return register.Event{Kind: kind, Condition: by.Condition, Start: start, End: end, Operation: by}
}

func (j *judge) find(broken, name, message string, culprits ...*history.Operation) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.report.Violations++
	if j.report.Cases[broken]++; j.report.Cases[broken] > examplesOfEach {
		return
	}
	finding := Finding{Case: broken, Key: name, Message: message, Operations: []string{}}
	for _, culprit := range culprits {
		if culprit != nil {
			finding.Operations = append(finding.Operations, culprit.ID)
		}
	}
	j.report.Findings = append(j.report.Findings, finding)
}

func (j *judge) cannotTell(format string, arguments ...any) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if len(j.report.Undecided) < examplesOfEach {
		j.report.Undecided = append(j.report.Undecided, fmt.Sprintf(format, arguments...))
	}
}
