package judge

import "fmt"

// checkAvailability keeps a store that always fails from passing. Calls that the workload gave up
// on do not count either way.
func (j *judge) checkAvailability() {
	var all, reads, feed tally
	for _, operation := range j.history.Operations {
		for _, call := range operation.Calls {
			if call.Result.GaveUp() && !j.lostItsUpload(call) {
				continue
			}
			all.count(call.Result.IsAnswer())
			if !operation.IsWrite() {
				reads.count(call.Result.IsAnswer())
			}
		}
	}
	for _, reader := range j.history.Readers {
		feed.calls += len(reader.Pages) + reader.Failures
		feed.answered += len(reader.Pages)
	}
	j.report.Reads, j.report.ReadsAnswered = reads.calls, reads.answered
	j.report.FeedReads, j.report.FeedReadsAnswered = feed.calls, feed.answered
	j.report.Calls, j.report.Answered, j.report.SuccessRate = all.calls, all.answered, all.share()
	for what, t := range map[string]tally{"calls": all, "reads": reads, "reads of the feed": feed} {
		if t.share() < j.options.MinSuccess {
			const format = "%d of %d %s were answered, which is under %g%%"
			j.find("P1.f", "", fmt.Sprintf(format, t.answered, t.calls, what, 100*j.options.MinSuccess))
		}
	}
}

type tally struct{ calls, answered int }

func (t *tally) count(answered bool) {
	t.calls++
	if answered {
		t.answered++
	}
}

func (t tally) share() float64 {
	if t.calls == 0 {
		return 1
	}
	return float64(t.answered) / float64(t.calls)
}

// checkReadBacks makes sure that a lost write cannot hide by never being read.
func (j *judge) checkReadBacks() {
	var lastWrite int64
	for _, operation := range j.history.Operations {
		if operation.IsWrite() {
			lastWrite = max(lastWrite, operation.Calls[len(operation.Calls)-1].Result.End)
		}
	}
	done := map[string]int{}
	for _, operation := range j.history.Operations {
		if !operation.IsReadBack() {
			continue
		}
		call := operation.Calls[0]
		if call.Start()+int64(j.options.ClockError) >= lastWrite {
			done[operation.Key]++
		}
		if !call.Result.IsAnswer() && call.Result.Status != "wrong" {
			j.find("P1.f", operation.Key, "it could not be read back: "+call.Result.Reason, operation)
		}
	}
	missing := 0
	for name, k := range j.keys {
		if k.written && done[name] < j.options.ReadBacks {
			missing++
		}
	}
	if missing > 0 {
		j.cannotTell("%d keys have fewer than %d read-backs after the last write", missing, j.options.ReadBacks)
	}
}
