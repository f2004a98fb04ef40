package judge

import (
	"fmt"
	"slices"
	"strings"

	"keelhaul/checker/internal/history"
	"keelhaul/checker/internal/register"
)

// checkCall applies the rules that need nothing but one call.
func (j *judge) checkCall(operation *history.Operation, call *history.Call) {
	find := func(broken, what string) {
		j.find(broken, operation.Key, fmt.Sprintf("%s %s: %s", operation.Op, call.ID, what), operation)
	}
	result := call.Result
	if result.Status == "wrong" {
		find(caseOfWrong(operation, result.Reason), result.Reason)
	}
	mayCount := func(a history.Attempt) bool { return a.InDoubt() || a.Outcome == "success" }
	if operation.IsWrite() && result.Status == "failed" && slices.ContainsFunc(call.Attempts, mayCount) {
		find("P2.b", "reported as failed, though an attempt may have taken effect")
	}
	if operation.Op == "follow" {
		j.checkFollow(operation, result, find)
	}
	if result.Status != "ok" {
		return
	}
	if operation.Op == "list" && result.Page == nil ||
		operation.Op != "list" && operation.Op != "delete" && versionOf(result) == 0 {
		j.cannotTell("%s %s succeeded, but the history does not say with what", operation.Op, call.ID)
		return
	}
	if operation.Op == "put" && result.Object.Size != operation.Size {
		find("P2.c", fmt.Sprintf("saved %d bytes of %d", result.Object.Size, operation.Size))
	}
	if operation.Op == "get" || operation.Op == "range" {
		wanted := result.Object.Size
		if r := operation.Range; r != nil {
			wanted = min(r[1], wanted) - min(r[0], wanted)
		}
		if result.BytesChecked != wanted {
			find("P4.g", fmt.Sprintf("succeeded with %d bytes of %d", result.BytesChecked, wanted))
		}
		if last := call.Attempts[len(call.Attempts)-1]; last.Version != 0 && last.Version != versionOf(result) {
			find("P4.d", fmt.Sprintf("began in v%d and ended in v%d", versionOf(result), last.Version))
		}
	}
}

func versionOf(result *history.Result) uint64 {
	if result.Object == nil {
		return 0
	}
	return result.Object.Version
}

// caseOfWrong names what the load generator found by itself. It alone sees the bytes.
func caseOfWrong(operation *history.Operation, reason string) string {
	switch {
	case operation.Op == "put" && strings.Contains(reason, "resend"):
		return "P3.a"
	case operation.Op == "put":
		return "P2.c"
	case operation.Op == "delete":
		return "P3.b"
	case operation.Op == "list", strings.Contains(reason, "not found"):
		return "P4.a"
	case strings.Contains(reason, "wrong bytes"):
		return "P4.f"
	}
	return "P4.g"
}

// addRead counts a download that failed after its head too: that was an answer.
func (j *judge) addRead(operation *history.Operation) {
	k := j.key(operation.Key)
	for _, call := range operation.Calls {
		if version := versionOf(call.Result); version != 0 {
			end := call.Result.End
			for _, attempt := range call.Attempts {
				if attempt.Version == version {
					end = min(end, attempt.End)
				}
			}
			j.addSighting(k, j.event(register.Saw, operation, call.Start(), end), call.Result.Object)
		} else if call.Result.Status == "not_found" {
			if call.Result.End < call.WaitsUntil {
				j.find("F.e", k.name, fmt.Sprintf("%s %s did not wait for as long as it was to", operation.Op, call.ID), operation)
			}
			start := max(call.Start(), call.WaitsUntil)
			k.events = append(k.events, j.event(register.SawNothing, operation, start, call.Result.End))
		}
	}
}

// addList treats a page as a separate read of every name that it spans: it is no snapshot.
func (j *judge) addList(operation *history.Operation, names []string) {
	call := operation.Calls[0]
	page := call.Result.Page
	if page == nil {
		return
	}
	listed, last := make(map[string]bool, len(page.Entries)), operation.Key
	for i, entry := range page.Entries {
		if entry.Name <= last || !strings.HasPrefix(entry.Name, operation.Prefix) {
			j.find("P4.a", entry.Name, fmt.Sprintf("list %s has it out of place", call.ID), operation)
			return
		}
		listed[entry.Name], last = true, entry.Name
		event := j.event(register.Saw, operation, call.Start(), call.Result.End)
		j.addSighting(j.key(entry.Name), event, &page.Entries[i].Object)
	}

	first, _ := slices.BinarySearch(names, max(operation.Key+"\x00", operation.Prefix))
	for _, name := range names[first:] {
		if !strings.HasPrefix(name, operation.Prefix) || page.More && name > last {
			break
		}
		if k := j.keys[name]; !listed[name] {
			k.events = append(k.events, j.event(register.SawNothing, operation, call.Start(), call.Result.End))
		}
	}
}
