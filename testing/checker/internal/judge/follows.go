package judge

import (
	"fmt"
	"slices"

	"keelhaul/checker/internal/history"
)

// checkFollow holds a follow to the upload whose bytes it was given. One that ended well is also a
// read of that version, and is judged like any other.
func (j *judge) checkFollow(operation *history.Operation, result *history.Result, find func(broken, what string)) {
	put := j.history.Named(result.Followed)
	if put != nil && (put.Op != "put" || put.Key != operation.Key) {
		find("L.b", fmt.Sprintf("was given the bytes of %s, which is no put of its name", put.ID))
		return
	}
	if result.Status != "ok" || result.Object == nil {
		return
	}
	if saved := result.Object.Write; result.Followed != "" && saved != "" && j.history.Named(saved) != put {
		find("L.b", fmt.Sprintf("was given the bytes of %s, and ended with the version of %s", result.Followed, saved))
	}
	var offset uint64
	if operation.Range != nil {
		offset = operation.Range[0]
	}
	if end := offset + result.BytesChecked; end != result.Object.Size {
		find("L.b", fmt.Sprintf("ended well at byte %d of %d", end, result.Object.Size))
	}
	hadEnded := func(call *history.Call) bool {
		return slices.ContainsFunc(call.Attempts, func(a history.Attempt) bool {
			return a.EndMark != 0 && a.EndMark <= result.End+int64(j.options.ClockError)
		})
	}
	if put != nil && !slices.ContainsFunc(put.Calls, hadEnded) {
		find("L.b", fmt.Sprintf("ended well before %s had sent its end mark", put.ID))
	}
}

// lostItsUpload says whether a follow was told that its upload was aborted, though that succeeded (L.c).
func (j *judge) lostItsUpload(call *history.Call) bool {
	put := j.history.Named(call.Result.Followed)
	return call.Attempts[len(call.Attempts)-1].Error == "UploadAborted" &&
		put != nil && put.Calls[0].Result.Status == "ok"
}
