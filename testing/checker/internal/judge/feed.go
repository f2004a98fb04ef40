package judge

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"keelhaul/checker/internal/history"
	"keelhaul/checker/internal/register"
)

// reader is one reader of the feed, and the pages at which it was told that there was no more.
type reader struct {
	*history.Reader
	ends []int
}

// delivery is one change, as a reader was given it in some page.
type delivery struct {
	history.Change
	page int
}

// rank is that of the event which made the change.
func (d delivery) rank() uint64 {
	if d.Kind == "delete" {
		return 2*d.Version + 1
	}
	return 2 * d.Version
}

func (d delivery) String() string { return fmt.Sprintf("the %s of v%d", d.Kind, d.Version) }

// gatherFeed gives each key its deliveries.
func (j *judge) gatherFeed() {
	for _, read := range j.history.Readers {
		r := &reader{Reader: read}
		j.readers = append(j.readers, r)
		for i, page := range read.Pages {
			if page.Error != "" {
				j.find("F.d", "", fmt.Sprintf("%s was refused: %s", r.Name, page.Error))
			} else if !page.More {
				r.ends = append(r.ends, i)
			}
			for _, change := range page.Changes {
				if !strings.HasPrefix(change.Name, r.Prefix) {
					j.find("F.c", change.Name, fmt.Sprintf("%s was given it, though it asked for %q", r.Name, r.Prefix))
				}
				k := j.key(change.Name)
				if k.deliveries == nil {
					k.deliveries = map[*reader][]delivery{}
				}
				k.deliveries[r] = append(k.deliveries[r], delivery{change, i})
				j.report.Changes++
			}
		}
		if !slices.Contains(r.ends, len(read.Pages)-1) {
			j.cannotTell("%s did not reach the end of the feed", r.Name)
		}
	}
}

// checkFeed holds what each reader was given of a key against what happened to that key.
func (j *judge) checkFeed(k *key, find finder) {
	if len(j.readers) == 0 {
		return
	}
	writes := map[uint64]*register.Event{}
	for i := range k.events {
		if event := &k.events[i]; event.Kind == register.Wrote || event.Kind == register.Removed {
			writes[rank(event)] = event
		}
	}
	for r, deliveries := range k.deliveries {
		checkOrder(r, deliveries, find)
	}
	j.checkDeliveries(k, writes, find)
	for _, r := range j.readers {
		if strings.HasPrefix(k.name, r.Prefix) {
			j.checkNothingIsLost(k, r, find)
		}
	}
}

func checkOrder(r *reader, deliveries []delivery, find finder) {
	for i := 1; i < len(deliveries); i++ {
		if earlier, later := deliveries[i-1], deliveries[i]; later.rank() <= earlier.rank() {
			find("F.b", fmt.Sprintf("%s was given %v after %v", r.Name, later, earlier))
		}
	}
}

// checkDeliveries makes sure that each change was made by some write. A reader's having it is then
// as good as that write's answer, so later reads must see it.
func (j *judge) checkDeliveries(k *key, writes map[uint64]*register.Event, find finder) {
	unexplained := map[string]map[uint64]bool{"put": {}, "delete": {}}
	for r, deliveries := range k.deliveries {
		for _, d := range deliveries {
			given := fmt.Sprintf("%s was given %v", r.Name, d)
			write, at := writes[d.rank()], r.Pages[d.page].End+int64(j.options.ClockError)
			switch {
			case unexplained[d.Kind] == nil:
				find("F.c", given+", which is no kind of change")
			case write == nil:
				unexplained[d.Kind][d.Version] = true
			case at < write.Start:
				find("F.c", fmt.Sprintf("%s before %v began", given, write), write.Operation)
			case d.Kind == "put" && d.Size != write.Operation.Size:
				find("F.c", fmt.Sprintf("%s with %d bytes, of the %d that were put", given, d.Size, write.Operation.Size), write.Operation)
			default:
				write.End = min(write.End, at)
			}
		}
	}
	for kind, doubt := range map[string]register.Kind{"put": register.MayWrite, "delete": register.MayRemove} {
		inDoubt := 0
		for _, event := range k.events {
			if event.Kind == doubt {
				inDoubt++
			}
		}
		if count := len(unexplained[kind]); count > inDoubt && j.history.NewBucket {
			find("F.c", fmt.Sprintf("the feed has %d %ss that nobody was told of, and %d were in doubt", count, kind, inDoubt))
		}
	}
}

// checkNothingIsLost makes sure that a reader had each change by the first time that it asked, and
// was told that there was no more, after anyone knew of that change.
func (j *judge) checkNothingIsLost(k *key, r *reader, find finder) {
	pageOf := map[uint64]int{}
	for _, d := range slices.Backward(k.deliveries[r]) {
		pageOf[d.rank()] = d.page
	}
	reported := map[uint64]bool{}
	for i := range k.events {
		event := &k.events[i]
		// In an old bucket, a read may find a version whose change is no longer kept.
		if !event.HasVersion() || event.Kind == register.Saw && !j.history.NewBucket {
			continue
		}
		next := sort.Search(len(r.ends), func(i int) bool { return r.Pages[r.ends[i]].Start > event.End })
		if page, ok := pageOf[rank(event)]; next < len(r.ends) && (!ok || page > r.ends[next]) && !reported[rank(event)] {
			reported[rank(event)] = true
			find("F.a", fmt.Sprintf("%s reached the end of the feed after %v, without that change", r.Name, event), event.Operation)
		}
	}
}
