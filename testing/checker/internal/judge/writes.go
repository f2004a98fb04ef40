package judge

import (
	"fmt"
	"slices"

	"keelhaul/checker/internal/history"
	"keelhaul/checker/internal/register"
)

// result is what an idempotency key stands for, once an attempt has committed.
type result struct {
	refused bool
	version uint64
}

func (r result) String() string {
	if r.refused {
		return "condition failed"
	}
	if r.version == 0 {
		return "no object"
	}
	return fmt.Sprintf("v%d", r.version)
}

// addWrite makes one event of all the attempts at a put or a delete. It starts with the first
// that can have had an effect, and ends with the first that was told the result.
func (j *judge) addWrite(operation *history.Operation) {
	k := j.key(operation.Key)
	k.written = true
	start, end := int64(register.Never), int64(register.Never)
	var results []result
	var keys []string
	for _, call := range operation.Calls {
		for _, attempt := range call.Attempts {
			if attempt.IdempotencyKey != "" {
				keys = append(keys, attempt.IdempotencyKey)
			}
			if attempt.HasResult() || attempt.InDoubt() {
				start = min(start, attempt.Start)
			}
			// A key that was refused before it could have had any effect may be replaced.
			if attempt.Error == "KeyExpired" && start == register.Never && len(slices.Compact(slices.Clone(keys))) == 1 {
				keys = nil
			}
			if attempt.HasResult() {
				end = min(end, attempt.End)
				results = append(results, result{attempt.Outcome != "success", attempt.Version})
			}
		}
		if told := call.Result; told.IsAnswer() {
			end = min(end, told.End)
			results = append(results, result{told.Status != "ok", max(told.Removed, versionOf(told))})
		}
	}
	if len(slices.Compact(keys)) > 1 {
		j.find("P3.h", k.name, fmt.Sprintf("%s changed its idempotency key", operation.ID), operation)
	}
	if results = slices.Compact(results); len(results) > 1 {
		message := fmt.Sprintf("%s %s was answered %v, and also %v", operation.Op, operation.ID, results[0], results[1])
		j.find(caseOfReplay(operation), k.name, message, operation)
	}
	if start == register.Never {
		if len(results) > 0 {
			j.find("P2.b", k.name, fmt.Sprintf("%s has a result that no attempt got", operation.ID), operation)
		}
		return
	}

	event := j.event(kindOfWrite(operation, results), operation, start, end)
	if event.HasVersion() {
		if event.Version = results[0].version; event.Version == 0 {
			j.cannotTell("put %s succeeded with no version", operation.ID)
			return
		}
	}
	k.events = append(k.events, event)
	if event.Kind == register.Wrote {
		j.attribute(k, event.Version, operation, operation)
		for _, call := range operation.Calls {
			if versionOf(call.Result) == event.Version {
				j.describe(k, call.Result.Object.Info, operation)
			}
		}
	}
}

func kindOfWrite(operation *history.Operation, results []result) register.Kind {
	put := operation.Op == "put"
	switch {
	case len(results) == 0 && put:
		return register.MayWrite
	case len(results) == 0:
		return register.MayRemove
	case results[0].refused:
		return register.Refused
	case put:
		return register.Wrote
	case results[0].version != 0:
		return register.Removed
	}
	return register.SawNothing
}

func caseOfReplay(operation *history.Operation) string {
	calls := operation.Calls
	switch {
	case len(calls) == 1 || calls[1].Start() < calls[0].Result.End:
		return "P3.c"
	case operation.Op == "delete":
		return "P3.b"
	}
	return "P3.a"
}

// addSighting records that a read found an object, and whose bytes it had.
func (j *judge) addSighting(k *key, event register.Event, object *history.Object) {
	event.Version = object.Version
	k.events = append(k.events, event)
	reader := event.Operation
	j.describe(k, object.Info, reader)
	if object.Write == "" {
		return
	}
	switch writer := j.history.Named(object.Write); {
	case writer != nil && writer.Op == "put" && writer.Key == k.name:
		j.attribute(k, object.Version, writer, reader)
	case writer != nil || j.history.NewBucket:
		message := fmt.Sprintf("%v has the bytes of %s, which is no put of this key", &event, object.Write)
		j.find("P4.g", k.name, message, reader)
	}
}

// attribute records that a put made a version.
func (j *judge) attribute(k *key, number uint64, writer, witness *history.Operation) {
	v := k.version(number)
	if v.writer == nil {
		v.writer, v.witness = writer, witness
	} else if v.writer != writer {
		message := fmt.Sprintf("v%d was made by both %s and %s", number, v.writer.ID, writer.ID)
		j.find("P4.c", k.name, message, v.writer, writer, v.witness, witness)
		k.broken = true
	}
}

// describe records a version's size, checksum and time, which must be the same for everyone.
func (j *judge) describe(k *key, info history.Info, by *history.Operation) {
	v := k.version(info.Version)
	if v.describer == nil {
		v.info, v.describer = info, by
	} else if v.info != info {
		broken := "P2.d"
		if by == v.describer {
			broken = caseOfReplay(by)
		}
		message := fmt.Sprintf("%s was told %+v, and %s %+v", v.describer.ID, v.info, by.ID, info)
		j.find(broken, k.name, message, v.describer, by)
	}
}
