package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"keelhaul/catalog-node/internal/datadir"
	"keelhaul/catalog-node/internal/engine"
	"keelhaul/catalog-node/internal/peers"
	"keelhaul/catalog-node/internal/rejoin"
)

const (
	firstPause = 5 * time.Millisecond
	longPause  = 200 * time.Millisecond
	// Reads are retried, so this bounds only how late the member notices success.
	readTimeout = time.Second
)

// load starts etcd, which hears nobody yet.
func (m *member) load(ctx context.Context) (*engine.Engine, error) {
	var etcd *engine.Engine
	loaded := make(chan error, 1)
	go func() {
		var err error
		etcd, err = engine.Load(m.cfg, m.peers.Run, m.peers)
		loaded <- err
	}()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-loaded:
		if err != nil && m.dir.Founded() && engine.IsDamage(err) {
			return nil, m.discardDamaged(ctx, err)
		} else if err != nil {
			return nil, err
		}
	}
	if !m.dir.Founded() {
		if err := until(ctx, etcd.Founded); err != nil {
			return nil, err
		}
		if err := m.dir.MarkFounded(); err != nil {
			return nil, err
		}
	}
	m.engine.Store(etcd)
	return etcd, nil
}

// discardDamaged sets aside files that etcd cannot load, but only once both
// other members are known to have theirs.
func (m *member) discardDamaged(ctx context.Context, damage error) error {
	slog.Error("the data folder is damaged", "error", damage)
	m.lost.Store(true)
	m.damaged.Store(true)
	if _, err := m.survey(ctx); err != nil {
		return err
	}
	if err := m.dir.SetAside(); err != nil {
		return err
	}
	return ErrStartAgain
}

// rejoin returns when the member may answer clients. It keeps nothing on disk
// on the way, so after a crash at any point it simply runs again.
func (m *member) rejoin(ctx context.Context, etcd *engine.Engine) error {
	conditions, err := m.survey(ctx)
	if err != nil {
		return err
	}
	gate := rejoin.NewGate(etcd, conditions)
	handler, err := etcd.Connect(ctx, gate)
	if err != nil {
		return err
	}
	m.gate.Store(gate)
	m.peers.Connect(handler, etcd.Link)

	if err := until(ctx, func() bool { return m.catchUp(ctx, etcd, gate) }); err != nil {
		return err
	}
	if err := m.dir.MarkKept(); err != nil {
		return err
	}
	if m.lost.Load() && !gate.Conditions().Unproved {
		if err := m.dir.RemoveSetAside(); err != nil {
			return err
		}
	}
	return until(ctx, func() bool {
		if etcd.Leader() == "" {
			m.waiting.because("waiting for an election")
			return false
		}
		m.waiting.because("applying the log")
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		return etcd.Read(ctx) == nil
	})
}

// survey waits until it has heard from both other members.
func (m *member) survey(ctx context.Context) (conditions rejoin.Conditions, err error) {
	if oldDiskVotes {
		return rejoin.WithoutProof(), nil
	}
	heard := map[string]rejoin.Testimony{}
	others := m.cfg.Others()
	err = until(ctx, func() bool {
		answers := m.peers.Ask(ctx)
		var silent []string
		for _, answer := range answers {
			if answer.Err == nil {
				heard[answer.Name] = answer.Testimony
			} else if _, earlier := heard[answer.Name]; !earlier {
				silent = append(silent, fmt.Sprintf("%s (%v)", answer.Name, answer.Err))
			}
		}
		reason := "cannot tell whether this disk is up to date without hearing from " + strings.Join(silent, " and ")
		if len(silent) == 0 {
			var proved bool
			if conditions, proved = rejoin.Settle(m.lost.Load(), heard[others[0].Name], heard[others[1].Name]); proved {
				return true
			}
			reason = "two or more members have lost their disks, or the shard was never created with --create"
		}
		if m.dir.TakeOverride() {
			conditions = overridden(answers)
			return true
		}
		m.waitForProof(reason)
		return false
	})
	return conditions, err
}

// catchUp reports whether the log has reached the floor, and says why if not.
func (m *member) catchUp(ctx context.Context, etcd *engine.Engine, gate *rejoin.Gate) bool {
	if gate.CaughtUp() {
		return true
	}
	floor := gate.Conditions().Floor
	if leader := etcd.Leader(); leader != "" {
		m.waiting.because(fmt.Sprintf("catching up to %v from %s", floor, leader))
		return false
	}
	m.waitForProof(fmt.Sprintf("waiting for the other two to elect a leader that has %v", floor))
	answers := m.peers.Ask(ctx)
	for _, answer := range answers {
		if answer.Err == nil {
			gate.Reconsider(answer.Testimony)
		}
	}
	if m.dir.TakeOverride() {
		gate.Override(overridden(answers))
	}
	return false
}

func (m *member) waitForProof(reason string) {
	m.waiting.because(fmt.Sprintf("%s; to go on at the risk of losing saved writes, create %s",
		reason, filepath.Join(m.dir.Path, datadir.OverrideFile)))
}

func overridden(answers []peers.Answer) rejoin.Conditions {
	var witnesses []rejoin.Testimony
	for _, answer := range answers {
		if answer.Err == nil {
			witnesses = append(witnesses, answer.Testimony)
		} else {
			slog.Warn("going on without a member: empty its data folder before it returns", "name", answer.Name)
		}
	}
	slog.Warn("an operator has overridden the wait for proof")
	return rejoin.WithoutProof(witnesses...)
}

// testify answers another member's survey.
func (m *member) testify(ctx context.Context) (rejoin.Testimony, error) {
	if m.damaged.Load() {
		return rejoin.Testimony{Lost: true}, nil
	}
	etcd, gate := m.engine.Load(), m.gate.Load()
	if etcd == nil {
		return rejoin.Testimony{}, errors.New("it is loading its data folder")
	}
	// The floor is read before the log, so that one of the two covers it.
	var floor rejoin.Position
	if gate != nil && !gate.CaughtUp() {
		floor = gate.Conditions().Floor
	}
	testimony, err := etcd.Testify(ctx)
	testimony.Floor = floor
	testimony.Lost = gate == nil && m.lost.Load()
	return testimony, err
}

// until calls done, ever less often, until it returns true or ctx ends.
func until(ctx context.Context, done func() bool) error {
	for pause := firstPause; !done(); pause = min(pause+pause/4, longPause) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pause):
		}
	}
	return nil
}
