package history

import (
	"fmt"
	"slices"
)

// Version is a version or a delete marker of a name whose bucket keeps them.
type Version struct {
	ID       uint64 `json:"id"`
	Marker   bool   `json:"marker"`
	Checksum uint64 `json:"checksum"`
}

// Step is one call on such a name. Its Version is what it made or read.
type Step struct {
	Start, End int64
	Op         string `json:"op"`
	Status     string `json:"status"`
	Version
	// Source is the id of the version that it was about.
	Source uint64 `json:"source"`
	// IfLatest is 0, or the id that the name's latest had to have.
	IfLatest uint64 `json:"if_latest"`
	// Versions are a list's, newest first.
	Versions []Version `json:"versions"`
	// Keep is for how long the bucket keeps a version, or 0 for ever.
	Keep   int64 `json:"keep_ns"`
	Locked bool  `json:"locked"`
}

func (h *History) addStep(line *Line) error {
	step, earlier := line.Step, h.Steps[line.Key]
	if step == nil || !slices.Contains([]string{"put", "delete", "set", "undo", "remove", "get", "list"}, step.Op) {
		return fmt.Errorf("a step on %s has no known operation", line.Key)
	}
	if len(earlier) > 0 && line.Start < earlier[len(earlier)-1].End {
		return fmt.Errorf("two steps on %s overlap", line.Key)
	}
	step.Start, step.End = line.Start, line.End
	h.Steps[line.Key] = append(earlier, *step)
	return nil
}
