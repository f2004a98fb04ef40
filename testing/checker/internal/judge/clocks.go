package judge

import (
	"fmt"

	"keelhaul/checker/internal/history"
	"keelhaul/checker/internal/register"
)

// ClockReport says how one part's clock stood to the first part's, all through its run.
type ClockReport struct {
	Part         int     `json:"part"`
	Measurements int     `json:"measurements"`
	LowMs        float64 `json:"low_ms"`
	HighMs       float64 `json:"high_ms"`
	// WidestMs is the most doubt about any call's time. A stale read within that goes unseen.
	WidestMs float64 `json:"widest_ms"`
}

func describeClocks(h *history.History) []ClockReport {
	reports := []ClockReport{}
	for _, clock := range h.Clocks() {
		if clock.Part == 0 {
			continue
		}
		report := ClockReport{Part: clock.Part, Measurements: len(clock.Bounds), WidestMs: float64(clock.Widest) / 1e6}
		for i, bounds := range clock.Bounds {
			low, high := float64(bounds.Low)/1e6, float64(bounds.High)/1e6
			if i == 0 {
				report.LowMs, report.HighMs = low, high
			}
			report.LowMs, report.HighMs = min(report.LowMs, low), max(report.HighMs, high)
		}
		reports = append(reports, report)
	}
	return reports
}

// checkWitnesses judges the reads that began when word had come of a put's success, and returns
// how many there were. It looks at no time at all.
func (k *key) checkWitnesses(find finder, h *history.History) (witnesses int) {
	puts := map[*history.Operation]*register.Event{}
	var lastRemoval uint64
	for i := range k.events {
		switch event := &k.events[i]; event.Kind {
		case register.Wrote:
			puts[event.Operation] = event
		case register.Removed, register.MayRemove:
			lastRemoval = max(lastRemoval, rank(event))
		}
	}
	for i := range k.events {
		read := &k.events[i]
		put := puts[h.Named(read.Operation.After)]
		if put == nil {
			continue
		}
		witnesses++
		seen := rank(read)
		if read.Kind == register.SawNothing {
			seen = lastRemoval
		}
		if seen < rank(put) {
			message := fmt.Sprintf("%v began after word had come of %v", read, put)
			find(caseOfStale(read, put), message, put.Operation, read.Operation)
		}
	}
	return witnesses
}
