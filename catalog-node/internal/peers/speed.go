package peers

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"
)

// Speed is what a member's disk and links would add to a commit.
type Speed struct {
	Name string `json:"-"`
	// Sync is how long it takes to save an entry.
	Sync time.Duration `json:"sync"`
	// Across is the round trip between it and the third member.
	Across time.Duration `json:"across"`
	// Here is the round trip between it and the member that asked.
	Here time.Duration `json:"-"`
}

// Speeds asks both peers, and reports whether both told. A shard that lacks a
// member has no business changing its leader for the sake of speed.
func (p *Peers) Speeds(ctx context.Context) (speeds [2]Speed, ok bool) {
	var errs [2]error
	var asking sync.WaitGroup
	for i, other := range p.others {
		asking.Go(func() {
			speeds[i].Name = other.name
			if errs[i] = p.get(ctx, other, speedPath, &speeds[i]); errs[i] == nil {
				speeds[i].Here, errs[i] = p.roundTrip(ctx, other)
			}
		})
	}
	asking.Wait()
	return speeds, errs[0] == nil && errs[1] == nil
}

func (p *Peers) roundTrip(ctx context.Context, other *peer) (time.Duration, error) {
	began := time.Now()
	err := p.get(ctx, other, runPath, new(string))
	return time.Since(began), err
}

func (p port) serveSpeed(w http.ResponseWriter, r *http.Request, sender *peer) {
	third := p.others[0]
	if third == sender {
		third = p.others[1]
	}
	syncTime, err := p.syncTime()
	speed := Speed{Sync: syncTime}
	if err == nil {
		speed.Across, err = p.roundTrip(r.Context(), third)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(speed)
}
