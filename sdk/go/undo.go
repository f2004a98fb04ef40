package keelhaul

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

const (
	// parallelSets share their shards' syncs, so many cost little more than one.
	parallelSets = 256
	// plannedNames are listed before any is changed.
	plannedNames = 1 << 20
	// slowPage is when a first page may have been held up on its way, so the gateway's clock is read again.
	slowPage = 100 * time.Millisecond
)

// UndoOptions says what to go back to: exactly one of Version, Ago and Time.
type UndoOptions struct {
	Version uint64
	// Ago is measured on the gateways' clocks.
	Ago  time.Duration
	Time time.Time
	// Prefix covers every name that begins with the one given. It does not go with Version.
	Prefix bool
	// DryRun reports what would be done, and changes nothing.
	DryRun bool
	// Progress, unless it is nil, is called for each name, by one goroutine at a time.
	Progress func(Undone)
}

// UndoOutcome says whether a version was put back.
type UndoOutcome string

// The outcomes of an undo for one name.
const (
	Restored         UndoOutcome = "restored"
	Unchanged        UndoOutcome = "unchanged"         // the name has that version already
	WrittenMeanwhile UndoOutcome = "written meanwhile" // so it was left alone
	GoneMeanwhile    UndoOutcome = "gone meanwhile"    // the version expired, or was removed
)

// Undone is what an undo did about one name.
type Undone struct {
	Name string
	// Version and Size are those that the name had then.
	Version uint64
	Size    int64
	Outcome UndoOutcome
}

// Undo puts a name, or a prefix, back as it was, and counts the names by outcome (O-137). It copies no
// bytes, deletes no newer name, and may safely be repeated. After an error, some names may be done.
func (c *Client) Undo(ctx context.Context, bucket, name string, options *UndoOptions) (map[UndoOutcome]int, error) {
	u := &undo{client: c, bucket: bucket, UndoOptions: *orDefault(options), counts: map[UndoOutcome]int{}}
	began := time.Now()
	refuse := func(code Code, reason string) (map[UndoOutcome]int, error) {
		return nil, &Error{Op: "undo", Bucket: bucket, Name: name, Err: fmt.Errorf("%w: %s", code, reason)}
	}
	hasAgo, hasTime := u.Ago != 0, !u.Time.IsZero()
	if u.Ago < 0 || hasAgo && hasTime || (hasAgo || hasTime) == (u.Version != 0) || u.Prefix && u.Version != 0 {
		return refuse(ErrInvalid, "it takes a positive Ago, a Time, or for one name a Version")
	}
	settings, err := c.configure(ctx, &pb.ConfigureBucket{Bucket: bucket})
	if err != nil {
		return nil, err
	}
	if it := cmp.Or(settings.PendingVersioning, settings.Versioning); it == nil || it.Suspended {
		return refuse(ErrInvalid, "the bucket keeps no old versions; an undo needs that turned on")
	}
	asked := time.Now()
	// One name's latest is on the first page.
	for page, err := range c.versionPages(ctx, bucket, name, !u.Prefix, u.Prefix && !u.DryRun) {
		if err == nil && u.beganMs == 0 {
			err = u.dateStart(ctx, name, page, began, asked)
		}
		if err != nil {
			return u.counts, err
		}
		if doubt := u.plan(page); doubt != "" {
			_, err := refuse(ErrInvalid, doubt)
			return u.counts, err
		}
		isLast := len(page.Next) == 0 || !u.Prefix && len(u.steps) > 0
		if isLast || len(u.steps) >= plannedNames {
			if err := u.takeSteps(ctx); err != nil {
				return u.counts, err
			}
		}
		if isLast {
			break
		}
	}
	if u.Version != 0 && len(u.counts) == 0 {
		return refuse(ErrVersionGone, "the name has no such version")
	}
	if u.overwritten != "" {
		_, err := refuse(ErrConditionFailed, fmt.Sprintf("names such as %q were put back before, and have been written since, so all but those are done: to put those back again, go back to a time just after the earlier undo", u.overwritten))
		return u.counts, err
	}
	return u.counts, nil
}

type undo struct {
	UndoOptions
	client *Client
	bucket string
	counts map[UndoOutcome]int
	steps  []undoStep
	// beganMs is the gateway's clock when the undo began, or a little later.
	beganMs uint64
	// endedMs is the same when the first page came.
	endedMs uint64
	// number tells, with no clock, what was written since that page was read. It is 0 if none was drawn.
	number uint64
	// hasListed says that a page has been planned.
	hasListed bool
	// name is being listed. latest is its object or marker, until the wanted version has been found.
	name   string
	latest *pb.ObjectInfo
	// isNewer says that the latest was written after the undo began.
	isNewer bool
	// doubt about the latest's date matters only if the name has an older version.
	doubt string
	// isWritten says that it has an object, which no undo made.
	isWritten bool
	// putBack has the ids of its versions that were put back, and have been written over since.
	putBack map[uint64]bool
	// overwritten is a name that was spared for that.
	overwritten string
}

type undoStep struct {
	Undone
	// latest is the version of the name's object or marker, when it was listed.
	latest uint64
	// isCopy says that the latest was made from the wanted version, so only their tags can differ.
	isCopy bool
}

// dateStart notes when the undo began, by the first page, which has just come.
func (u *undo) dateStart(ctx context.Context, name string, page *pb.VersionPage, began, asked time.Time) error {
	u.number, u.endedMs = page.UndoNumber, page.TimeMs+uint64(max(time.Since(asked), 0).Milliseconds())+1
	startBy := func(page *pb.VersionPage) uint64 { return page.TimeMs - uint64(asked.Sub(began).Milliseconds()) }
	if u.beganMs = startBy(page); time.Since(asked) > slowPage {
		asked = time.Now()
		for again, err := range u.client.versionPages(ctx, u.bucket, name, !u.Prefix, false) {
			if err == nil {
				u.beganMs = min(u.beganMs, startBy(again))
			}
			return err
		}
	}
	return nil
}

// plan stops, and says why, if two servers' clocks disagree on whether a version came before the time.
func (u *undo) plan(page *pb.VersionPage) (doubt string) {
	defer func() { u.hasListed = true }()
	if !u.hasListed && u.Ago != 0 {
		u.Time = time.UnixMilli(int64(page.TimeMs)).Add(-u.Ago)
	}
	for _, entry := range page.Entries {
		isLatest := entry.Name != u.name
		if isLatest {
			u.doubt, u.isNewer = "", u.isWrittenMeanwhile(entry)
			u.putBack, u.isWritten = map[uint64]bool{}, entry.ReplacedMs == nil && !entry.Marker && entry.Object.GetRestoredFrom() == 0
			if u.name, u.latest = entry.Name, entry.Object; entry.ReplacedMs != nil {
				u.latest = &pb.ObjectInfo{}
			}
		}
		latest, info := u.latest, entry.Object
		if ms, then := info.GetPast().GetCommittedMs(), u.Time.UnixMilli(); latest != nil && u.Version == 0 && ms != 0 &&
			(int64(ms) <= then) != (int64(info.ModifiedMs) <= then) {
			u.doubt = fmt.Sprintf("version %d of %q may be from before that time or after it, since two servers' clocks were apart, or its commit was slow", info.Version, entry.Name)
		}
		if u.doubt != "" && !isLatest {
			return u.doubt
		}
		if u.isWritten {
			u.putBack[info.GetRestoredFrom()] = true
		}
		if latest == nil || !u.wants(entry) {
			continue
		}
		if u.latest = nil; entry.Marker {
			continue
		}
		outcome, id := Restored, cmp.Or(info.GetFirstVersion(), info.GetVersion())
		if answersTo(latest, id) {
			outcome = Unchanged
		} else if u.isNewer {
			outcome = WrittenMeanwhile
		} else if u.Version == 0 && u.putBack[id] {
			outcome, u.overwritten = WrittenMeanwhile, entry.Name
		}
		u.steps = append(u.steps, undoStep{Undone{entry.Name, info.GetVersion(), int64(info.GetSize()), outcome}, latest.Version, latest.RestoredFrom == id})
	}
	return ""
}

func (u *undo) isWrittenMeanwhile(entry *pb.VersionEntry) bool {
	dateMs := entry.Object.GetModifiedMs()
	return u.number != 0 && entry.UndoNumber >= u.number || u.beganMs < dateMs && dateMs <= u.endedMs
}

func (u *undo) wants(entry *pb.VersionEntry) bool {
	if u.Version != 0 {
		return answersTo(entry.Object, u.Version)
	}
	then := u.Time.UnixMilli()
	for _, absence := range entry.Object.GetPast().GetAbsences() {
		if int64(absence.LeftMs) <= then && then < int64(absence.ReturnedMs) {
			return false
		}
	}
	return int64(entry.Object.GetModifiedMs()) <= then && (entry.ReplacedMs == nil || then < int64(*entry.ReplacedMs))
}

// takeSteps starts no more steps after an error, but lets those under way end, so that all are counted.
func (u *undo) takeSteps(ctx context.Context) (failure error) {
	var workers sync.WaitGroup
	var reporting sync.Mutex
	var taken atomic.Int64
	count := int64(len(u.steps))
	for range min(count, parallelSets) {
		workers.Go(func() {
			for next := taken.Add(1); next <= count; next = taken.Add(1) {
				done, err := u.take(ctx, u.steps[next-1])
				reporting.Lock()
				if err != nil {
					failure = cmp.Or(failure, err)
					taken.Store(count)
				} else if u.counts[done.Outcome]++; u.Progress != nil {
					u.Progress(done)
				}
				reporting.Unlock()
			}
		})
	}
	workers.Wait()
	u.steps = u.steps[:0]
	return failure
}

func (u *undo) take(ctx context.Context, step undoStep) (Undone, error) {
	if step.isCopy {
		if isSame, err := u.hasSameMetadata(ctx, step); err != nil {
			return step.Undone, err
		} else if isSame {
			step.Outcome = Unchanged
		}
	}
	if u.DryRun || step.Outcome != Restored {
		return step.Undone, nil
	}
	edit := &pb.Edit{VersionId: &step.Version, IfLatest: &step.latest}
	_, err := u.client.set(ctx, "undo", &pb.Set{Bucket: u.bucket, Name: step.Name, Key: Key{}.wire(), Edit: edit})
	switch {
	case errors.Is(err, ErrConditionFailed):
		step.Outcome, err = WrittenMeanwhile, nil
	case errors.Is(err, ErrVersionGone):
		step.Outcome, err = GoneMeanwhile, nil
	}
	return step.Undone, err
}

func (u *undo) hasSameMetadata(ctx context.Context, step undoStep) (bool, error) {
	var found [2]ObjectInfo
	for i, version := range []uint64{step.latest, step.Version} {
		var err error
		if found[i], err = u.client.Stat(ctx, u.bucket, step.Name, &StatOptions{Version: version}); errors.Is(err, ErrVersionGone) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return maps.Equal(found[0].Metadata.Attributes, found[1].Metadata.Attributes), nil
}
