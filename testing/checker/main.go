// Command keelhaul-check judges the histories that `keelhaul bench --history` records.
//
// It exits with 0 for a pass, 1 for a violation, and 2 if it cannot tell.
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keelhaul/checker/internal/draw"
	"keelhaul/checker/internal/history"
	"keelhaul/checker/internal/judge"
)

var exitCodes = map[string]int{judge.Pass: 0, judge.Violation: 1, judge.Undecided: 2}

func main() { os.Exit(run(os.Args[1:], os.Stdout)) }

func run(arguments []string, out io.Writer) int {
	var options judge.Options
	flags := flag.NewFlagSet("keelhaul-check HISTORY...", flag.ContinueOnError)
	flags.DurationVar(&options.ClockError, "clock-error", 0, "the most by which two clients' clocks differ, beyond what they measured")
	flags.Float64Var(&options.MinSuccess, "min-success", 0.999, "the share of calls that must be answered")
	flags.IntVar(&options.ReadBacks, "read-backs", 1, "how often each written key must be read at the end")
	flags.DurationVar(&options.Timeout, "timeout", 2*time.Minute, "when to give up the search for an order")
	flags.Var(&options.Expiry, "expire", "an expiry rule of the bucket, as `prefix=age`; may be repeated")
	drawings := flags.String("draw", "", "draw the findings into this `folder`")
	asJSON := flags.Bool("json", false, "print the report as JSON")

	// Flags may follow the files.
	var paths []string
	for {
		if flags.Parse(arguments) != nil {
			return exitCodes[judge.Undecided]
		}
		if flags.NArg() == 0 {
			break
		}
		paths, arguments = append(paths, flags.Arg(0)), flags.Args()[1:]
	}
	if len(paths) == 0 {
		flags.Usage()
		return exitCodes[judge.Undecided]
	}

	report := judge.Report{Verdict: judge.Undecided, Findings: []judge.Finding{}}
	h, err := load(paths)
	if err != nil {
		report.Undecided = []string{err.Error()}
	} else {
		report = judge.Judge(h, options)
	}
	if *asJSON {
		json.NewEncoder(out).Encode(report)
	} else {
		summarise(out, report)
	}
	if *drawings != "" {
		if err := drawAll(*drawings, h, report.Findings); err != nil {
			fmt.Fprintln(os.Stderr, "cannot draw:", err)
		}
	}
	return exitCodes[report.Verdict]
}

func load(paths []string) (*history.History, error) {
	h := history.New()
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		err = h.Read(file)
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return h, h.Finish()
}

func summarise(out io.Writer, report judge.Report) {
	for _, finding := range report.Findings {
		fmt.Fprintf(out, "%s  %s  %s\n", finding.Case, finding.Key, finding.Message)
	}
	for _, broken := range slices.Sorted(maps.Keys(report.Cases)) {
		fmt.Fprintf(out, "violations of %s: %d\n", broken, report.Cases[broken])
	}
	for _, clock := range report.Clocks {
		if clock.Measurements == 0 {
			fmt.Fprintf(out, "the clock of part %d was not measured, so only --clock-error allows for it\n", clock.Part)
			continue
		}
		fmt.Fprintf(out, "the clock of part %d was %.3f to %.3f ms ahead of part 0's, and always known to within %.3f\n",
			clock.Part, clock.LowMs, clock.HighMs, clock.WidestMs)
	}
	if report.Witnesses > 0 {
		fmt.Fprintf(out, "%d reads followed word of a put, and were judged with no clock\n", report.Witnesses)
	}
	for _, reason := range report.Undecided {
		fmt.Fprintln(out, "cannot tell:", reason)
	}
	fmt.Fprintf(out, "%s: %d operations in %d attempts on %d keys; %d of %d calls answered\n",
		report.Verdict, report.Operations, report.Attempts, report.Keys, report.Answered, report.Calls)
}

func drawAll(folder string, h *history.History, findings []judge.Finding) error {
	for i, finding := range findings {
		if len(finding.Operations) == 0 {
			continue
		}
		var page bytes.Buffer
		if err := draw.Finding(&page, h, finding); err != nil {
			return err
		}
		if err := os.MkdirAll(folder, 0o755); err != nil {
			return err
		}
		name := fmt.Sprintf("%03d-%s.html", i+1, finding.Case)
		if err := os.WriteFile(filepath.Join(folder, name), page.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}
