// Package peers is how the members of a shard find and recognise each other.
//
// A member is a name. Each process that serves under that name is a run, with
// a random id. Only the run that answers at the name's configured address is
// listened to, and before a new run is told anything, all links to the one
// before are closed. So neither a replaced machine that wakes up nor a message
// from before a crash can speak for the member.
package peers

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keelhaul/catalog-node/internal/config"
	"keelhaul/catalog-node/internal/rejoin"
	"keelhaul/catalog-node/internal/trust"
)

const (
	runPath       = "/keelhaul/v1/run"
	testimonyPath = "/keelhaul/v1/testimony"
	speedPath     = "/keelhaul/v1/speed"

	// A run ends with this if its program understands batches in the log.
	readsBatches = "-2"

	requestTimeout = 3 * time.Second
	maxAnswerBytes = 4096
)

// Peers are the other two members.
type Peers struct {
	// Run is this process's id.
	Run string

	digest uint64
	cfg    *config.Config
	others []*peer
	raft   atomic.Pointer[raftSide]
}

// raftSide exists once this member takes part in Raft.
type raftSide struct {
	handler http.Handler
	link    func(name, address string)
}

type peer struct {
	name    string
	address atomic.Pointer[string]
	client  *http.Transport

	meeting sync.Mutex // held while the run or the link changes
	run     string
	// digest is of run, and can be read without waiting for a meeting.
	digest atomic.Uint64
	// isCurrent stays true once a run of it has ended with readsBatches.
	isCurrent atomic.Bool
}

func (p *peer) setRun(run string) {
	p.run = run
	p.digest.Store(digest(run))
	if strings.HasSuffix(run, readsBatches) {
		p.isCurrent.Store(true)
	}
}

// ReadBatches reports whether the log may hold batches. From then on, a peer with
// an older program is refused.
func (p *Peers) ReadBatches() bool {
	return p.others[0].isCurrent.Load() && p.others[1].isCurrent.Load()
}

// digest is a run as clients see it. That of no run matches no process.
func digest(run string) uint64 {
	sum := sha256.Sum256([]byte(run))
	return binary.BigEndian.Uint64(sum[:])
}

// Runs returns the digests of this run, and of the two that it listens to.
func (p *Peers) Runs() [3]uint64 {
	return [3]uint64{p.digest, p.others[0].digest.Load(), p.others[1].digest.Load()}
}

// New returns the peers that cfg names.
func New(cfg *config.Config, tls *trust.Trust) *Peers {
	p := &Peers{Run: rand.Text() + readsBatches, cfg: cfg}
	p.digest = digest(p.Run)
	for _, member := range cfg.Others() {
		other := &peer{name: member.Name}
		other.address.Store(&member.Peer)
		other.client = &http.Transport{
			TLSClientConfig:     tls.Dial(member.Name),
			TLSHandshakeTimeout: requestTimeout,
			DialContext:         (&net.Dialer{Timeout: requestTimeout}).DialContext,
			IdleConnTimeout:     30 * time.Second,
		}
		p.others = append(p.others, other)
	}
	return p
}

// Connect lets the peers' Raft requests through to handler, and calls link for
// each peer: now, and whenever its run or its address changes.
func (p *Peers) Connect(handler http.Handler, link func(name, address string)) {
	p.raft.Store(&raftSide{handler, link})
	for _, other := range p.others {
		other.meeting.Lock()
		link(other.name, *other.address.Load())
		other.meeting.Unlock()
	}
}

// Answer is one peer's testimony, or why there is none.
type Answer struct {
	Name string
	rejoin.Testimony
	Err error
}

// Ask asks both peers for their testimony.
func (p *Peers) Ask(ctx context.Context) []Answer {
	answers := make([]Answer, len(p.others))
	var asking sync.WaitGroup
	for i, other := range p.others {
		asking.Go(func() {
			answers[i].Name = other.name
			answers[i].Err = p.get(ctx, other, testimonyPath, &answers[i].Testimony)
			if answers[i].Err != nil {
				other.meeting.Lock()
				defer other.meeting.Unlock()
				p.refreshAddress(other)
			}
		})
	}
	asking.Wait()
	return answers
}

// RoundTrip sends a request that etcd addressed to a member's certificate name.
func (p *Peers) RoundTrip(request *http.Request) (*http.Response, error) {
	for _, other := range p.others {
		if request.URL.Hostname() == trust.MemberName(other.name) {
			request = request.Clone(request.Context())
			request.URL.Scheme, request.URL.Host = "https", *other.address.Load()
			return other.client.RoundTrip(request)
		}
	}
	return nil, fmt.Errorf("%s is not a member of this shard", request.URL.Host)
}

// recognise fails unless run is the one at the peer's configured address.
func (p *Peers) recognise(ctx context.Context, other *peer, run string) error {
	other.meeting.Lock()
	defer other.meeting.Unlock()
	if run != "" && run == other.run {
		return nil
	}
	if other.isCurrent.Load() && !strings.HasSuffix(run, readsBatches) {
		return fmt.Errorf("%s has gone back to a program that cannot read the log", other.name)
	}
	p.refreshAddress(other)
	var current string
	err := p.get(ctx, other, runPath, &current)
	if err == nil && current != run {
		err = errors.New("another process answers there")
	}
	if err != nil {
		return fmt.Errorf("it expects %s at %s: %w", other.name, *other.address.Load(), err)
	}
	other.setRun(run)
	p.relink(other)
	return nil
}

// refreshAddress reads the config file again, so that a member can be replaced
// without restarting the others. The caller holds other.meeting.
func (p *Peers) refreshAddress(other *peer) {
	cfg, err := config.Load(p.cfg.Path)
	if err != nil {
		return // Half written, perhaps. The caller reports the address in use.
	}
	for _, member := range cfg.Members {
		if member.Name == other.name && member.Peer != *other.address.Load() {
			slog.Info("a member has moved", "name", other.name, "address", member.Peer)
			other.address.Store(&member.Peer)
			other.setRun("")
			p.relink(other)
		}
	}
}

func (p *Peers) relink(other *peer) {
	if raft := p.raft.Load(); raft != nil {
		raft.link(other.name, *other.address.Load())
	}
}

// shard tells this shard's members from others that were given the same names.
func (p *Peers) shard() string { return fmt.Sprintf("%s/%d", p.cfg.Cluster, p.cfg.Shard) }

func (p *Peers) get(ctx context.Context, other *peer, path string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	query := url.Values{"shard": {p.shard()}, "run": {p.Run}}
	target := url.URL{Scheme: "https", Host: *other.address.Load(), Path: path, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return err
	}
	response, err := other.client.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(body)))
	}
	return json.Unmarshal(body, answer)
}
