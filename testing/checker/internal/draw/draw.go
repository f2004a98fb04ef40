// Package draw shows what happened to a key around a finding, as a timeline in a web page.
package draw

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"time"

	"keelhaul/checker/internal/history"
	"keelhaul/checker/internal/judge"
)

// neighbours is how many calls are shown on each side of one that a finding names.
const neighbours = 12

//go:embed page.html
var pageText string
var page = template.Must(template.New("page").Parse(pageText))

type row struct {
	Label, Outcome string
	Culprit        bool
	Bars           []bar
	call           *history.Call
}

// bar is an attempt. Left and Width are percentages.
type bar struct {
	Left, Width    float64
	Outcome, Title string
}

// Finding writes the page for one finding.
func Finding(to io.Writer, h *history.History, finding judge.Finding) error {
	rows := rowsAround(h, finding)
	if len(rows) == 0 {
		return fmt.Errorf("%s is in no operation", finding.Key)
	}
	first, last := rows[0].call.Start(), int64(0)
	for _, r := range rows {
		last = max(last, r.call.Result.End)
	}
	percent := func(ns int64) float64 { return 100 * float64(ns) / float64(max(1, last-first)) }
	for _, r := range rows {
		for _, a := range r.call.Attempts {
			title := fmt.Sprintf("attempt %d on %s, from %v to %v: %s %s", a.Number, a.Gateway,
				time.Duration(a.Start-first), time.Duration(a.End-first), a.Outcome, a.Error)
			r.Bars = append(r.Bars, bar{percent(a.Start - first), percent(a.End - a.Start), a.Outcome, title})
		}
	}
	start := time.Unix(0, first).UTC().Format("15:04:05.000000")
	return page.Execute(to, map[string]any{
		"Finding": finding, "Rows": rows, "Start": start, "Span": time.Duration(last - first),
	})
}

func rowsAround(h *history.History, finding judge.Finding) []*row {
	var all, near []*row
	for _, operation := range h.Operations {
		culprit := slices.Contains(finding.Operations, operation.ID)
		if !culprit && (operation.Key != finding.Key || operation.Op == "list") {
			continue
		}
		for _, call := range operation.Calls {
			label := fmt.Sprintf("client %d: %s %s%s", operation.Client, operation.Op, call.ID, operation.Condition)
			if call.Resend {
				label += " (resent)"
			}
			all = append(all, &row{Label: label, Outcome: outcome(call.Result), Culprit: culprit, call: call})
		}
	}
	slices.SortFunc(all, func(a, b *row) int { return cmp.Compare(a.call.Start(), b.call.Start()) })
	for i, r := range all {
		around := all[max(0, i-neighbours):min(len(all), i+neighbours+1)]
		if slices.ContainsFunc(around, func(r *row) bool { return r.Culprit }) {
			near = append(near, r)
		}
	}
	return near
}

func outcome(result *history.Result) string {
	text := result.Status
	if object := result.Object; object != nil {
		text += fmt.Sprintf(" v%d %s", object.Version, object.Write)
	}
	if result.Removed != 0 {
		text += fmt.Sprintf(" removed v%d", result.Removed)
	}
	return text + " " + result.Reason
}
