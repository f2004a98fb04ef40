package keelhaul

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/sdk/go/internal/budget"
	"github.com/keelhaul/keelhaul/sdk/go/internal/health"
	"github.com/keelhaul/keelhaul/sdk/go/internal/hedge"
	"github.com/keelhaul/keelhaul/sdk/go/internal/mux"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

const (
	dialTimeout = 20 * answerTime
	// slowDial is when a dial stops counting as a connection to be, so that another gateway is tried.
	slowDial = 3 * pollPeriod
	// patience is how long a retry waits for another gateway than one that lacks what it needs.
	patience = 2 * answerTime
	// cutOffLasts is how long a gateway is not dialled in place of another, once it has said that it is cut off.
	cutOffLasts = 2 * settleTime
	// A connection is replaced after one to two of these.
	connectionLife = 5 * time.Minute
	maxGateways    = 1024
	// assigners is how many gateways are asked for assignments, as in crates/client/src/pool/gateways.rs.
	assigners = 4
	// While the pool makes its first connections, each takes only so many streams. A burst that all went
	// to the first would have one connection's rate, which on a lossy link is far less than the link's.
	earlyStreams = 2
	// A small operation passes over a connection that costs this much more than the cheapest, and so much
	// of that again, as in crates/client/src/pool/route.rs.
	costSlack = 2 * time.Millisecond
	costParts = 4
)

type gateway struct {
	address   string
	assigned  int       // how many of our connections the cluster has assigned to it (O-2)
	dialSince time.Time // zero unless a dial is under way
	failures  int
	notBefore time.Time
	cutOffAt  time.Time // when it was last dialled in search of a better connection, and was cut off
	err       error     // why the last dial failed, if it did
	shunned   health.Cooldown
}

type connection struct {
	*mux.Conn
	origin  *uint64 // from its welcome (O-73)
	gateway *gateway
	load    *health.Load
	// opening counts the streams that it was chosen for and does not have yet. Without them, every call of
	// a burst would take the same connection for the emptiest.
	opening atomic.Int32
	// spareFor is set in a spare, which takes no other streams.
	spareFor transfer

	// The rest is guarded by pool.mu.
	status     health.Status
	record     health.Record
	early      int       // how many streams it was offered while the pool made its first connections
	comparedAt time.Time // when another gateway was last dialled, to compare it with
	// replacesSlow means that it replaced a slow one. It is not left for being slow too, since
	// its own bulk may be what delays its pings.
	replacesSlow bool
	share
}

// standing is its status, for the choice of which connections to replace.
func (c *connection) standing() health.Status {
	if c.isBehind {
		return max(c.status, slow)
	}
	return c.status
}

// pool keeps a few connections, spread over the gateways. It begins to dial only when there is work.
type pool struct {
	config      Config
	roots       *x509.CertPool
	socket      func(ctx context.Context, address string) (net.Conn, error)
	memory      *budget.Budget
	life        context.Context // ends when the client is closed
	close       context.CancelFunc
	stripe      stripeSize
	monitoring  sync.Once
	turns       turns
	spares      spares
	hedges      hedge.Hedges
	clockOffset atomic.Int64 // the gateways' clock less ours, in milliseconds (O-2)

	mu         sync.Mutex
	gateways   []*gateway
	open       []*connection // retired ones too, until their streams end
	detour     detourSearch
	returnAt   time.Time     // the next dial of a gateway that lacks its share of our connections (P6.c)
	earlyUntil time.Time     // the other connections are expected to follow the first by then
	unassigned bool          // no gateway has said yet where our connections belong
	dialled    chan struct{} // closed and replaced whenever a dial ends
}

func newPool(config Config, roots *x509.CertPool, memory *budget.Budget) *pool {
	p := &pool{config: config, roots: roots, socket: mux.Connect, memory: memory, unassigned: !config.NoDiscovery, dialled: make(chan struct{})}
	p.life, p.close = context.WithCancel(context.Background())
	p.turns = make(turns, turnBurst)
	p.learn(config.Gateways)
	return p
}

// avoidance names the gateways that a retry would rather not go to. Either may be nil.
type avoidance struct {
	last    *gateway // that of the last attempt
	lacking *gateway // the last that could not reach what the operation needs
}

// most is the one that a new connection should not lead to.
func (a avoidance) most() *gateway { return cmp.Or(a.lacking, a.last) }

// get returns the best connection for a new stream, on a gateway that is not to be avoided if it can.
// It adds one to the connection's opening, which the caller takes off again.
func (p *pool) get(ctx context.Context, avoid avoidance, small bool, clock *mux.Clock) (*connection, error) {
	for began, waited := time.Now(), false; ; waited = true {
		if p.life.Err() != nil {
			return nil, ErrClosed
		}
		isLate := !clock.Allows(0)
		p.mu.Lock()
		best, ideal := p.choose(avoid, small)
		if !ideal {
			p.grow(avoid.most())
		} else if now := time.Now(); now.After(p.returnAt) { // or else a light load would never bring lost connections back
			p.grow(avoid.most())
			p.returnAt = nextReturn(now)
		}
		usable := best != nil && (waited || best.status < silent)
		if usable && best.gateway == avoid.lacking && time.Since(began) < patience && !isLate {
			usable = !p.expectsOtherThan(avoid.lacking)
		}
		if usable && time.Now().Before(p.earlyUntil) && len(p.open) < p.config.Connections {
			usable = best.early < earlyStreams
			best.early++
		}
		if usable {
			best.opening.Add(1)
		}
		dialled, pause := p.dialled, pollPeriod
		if left := time.Until(p.earlyUntil); left > 0 {
			pause = min(pause, left)
		}
		cause, permanent := p.dialFailure()
		p.mu.Unlock()

		switch {
		case usable:
			return best, nil
		case best == nil && permanent && waited:
			return nil, cause
		case waited && best == nil && isLate:
			return nil, fmt.Errorf("%w: no gateway can be reached: %w", ErrTimeout, cause)
		}
		clock.Nap(func(longest time.Duration) {
			if !isLate {
				pause = min(pause, longest)
			}
			select {
			case <-ctx.Done():
			case <-dialled:
			case <-time.After(pause):
			}
		}, nil)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

// movedAt is when a block last crossed any connection.
func (p *pool) movedAt() (last time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.open {
		if at := c.State().MovedAt; at.After(last) {
			last = at
		}
	}
	return last
}

// expectsOtherThan reports whether another gateway is being dialled, or has a ping to answer.
func (p *pool) expectsOtherThan(g *gateway) bool {
	return slices.ContainsFunc(p.gateways, func(it *gateway) bool { return it != g && !it.dialSince.IsZero() }) ||
		slices.ContainsFunc(p.open, func(c *connection) bool { return c.gateway != g && c.status == silent && c.State().Usable })
}

// leaveForAnother gives up a stream that has gone back to a gateway which lacks what it needs, as soon
// as another can take it. That gateway would hold it for seconds.
func (p *pool) leaveForAnother(ctx context.Context, stream *mux.Stream, avoid avoidance, small bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.life.Done():
			return
		case <-time.After(pollPeriod):
		}
		p.mu.Lock()
		best, _ := p.choose(avoid, small)
		hasOther := best != nil && best.gateway != avoid.lacking && best.status <= slow && !isFull(best.State(), small)
		if !hasOther {
			p.grow(avoid.lacking)
		}
		p.mu.Unlock()
		if hasOther && ctx.Err() == nil {
			stream.GiveUp()
			return
		}
	}
}

// choose returns the best connection, if any, and whether a new one could be no better.
func (p *pool) choose(avoid avoidance, small bool) (best *connection, ideal bool) {
	type candidate struct {
		*connection
		standing, streams int // less is better
		cost              time.Duration
	}
	now, candidates := time.Now(), make([]candidate, 0, 8)
	mayDetour := (small || avoid.last != nil) && slices.ContainsFunc(p.open, func(c *connection) bool { return c.isInTrouble() })
	for _, c := range p.open {
		if state := c.State(); state.Usable && (c.spareFor == noTransfer || (c.spareFor == detouring && mayDetour)) {
			standing := 4 * int(c.status)
			if c.gateway == avoid.last {
				standing++
			}
			if c.gateway == avoid.lacking { // it holds a request for longer than a slow one would take
				standing = max(standing, 4*int(slow)+2)
			}
			if isFull(state, small) { // stalled streams may keep its slots for ever
				standing = max(standing, 4*int(slow)+3)
			}
			candidates = append(candidates, candidate{c, standing, state.Streams + int(c.opening.Load()), c.load.Cost(now)})
		}
	}
	if len(candidates) == 0 {
		return nil, false
	}
	cheapest := slices.MinFunc(candidates, func(a, b candidate) int { return cmp.Or(a.standing-b.standing, cmp.Compare(a.cost, b.cost)) })
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool {
		return c.standing > cheapest.standing || (small && c.cost > cheapest.cost+cheapest.cost/costParts+costSlack)
	})
	chosen := slices.MinFunc(candidates, func(a, b candidate) int { return a.streams - b.streams })
	return chosen.connection, chosen.standing == 0 && chosen.streams == 0
}

func isFull(state mux.State, small bool) bool { return state.Full && !(small && state.HasReserved) }

// hasRoomBeside reports whether a stream that waits for a slot in own would do better elsewhere. If
// not, it may dial, so that the next answer is another.
func (p *pool) hasRoomBeside(own *connection, avoid avoidance, small bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	best, ideal := p.choose(avoid, small)
	if !ideal {
		p.grow(avoid.most())
	}
	return best != nil && best.status <= slow && isFull(own.State(), small) && !isFull(best.State(), small)
}

// any reports whether some connection is in such a state.
func (p *pool) any(holds func(mux.State) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.open, func(c *connection) bool { return holds(c.State()) })
}

// usable returns the connections that take new streams, oldest first, and by how many each gateway's
// exceed its share.
func (p *pool) usable() (connections []*connection, excess map[*gateway]int) {
	excess = map[*gateway]int{}
	for _, g := range p.gateways {
		excess[g] = -g.assigned
	}
	for _, c := range p.open {
		if c.State().Usable && c.spareFor == noTransfer {
			connections = append(connections, c)
			excess[c.gateway]++
		}
	}
	return connections, excess
}

// grow dials the gateway that is shortest of its share of our connections, unless the pool is
// full. Slow, cut-off and silent ones do not count. A full pool takes one connection more if all of it
// is on the gateway to avoid, or if a gateway lacks its share, and dial then retires the worst.
func (p *pool) grow(avoid *gateway) {
	now, live, elsewhere := time.Now(), 0, 0
	connections, excess := p.usable()
	count := func(g *gateway) {
		if live++; g != avoid {
			elsewhere++
		}
	}
	for _, c := range connections {
		if c.standing() >= slow {
			excess[c.gateway] += 2 * p.config.Connections
		} else {
			count(c.gateway)
		}
	}
	var candidates []*gateway
	for _, g := range p.gateways {
		if g.shunned.IsActive(now) {
			excess[g] += 2 * p.config.Connections
		}
		isNoBetter := len(connections) > 0 && now.Sub(g.cutOffAt) < cutOffLasts
		if g.dialSince.IsZero() && !now.Before(g.notBefore) && !isNoBetter {
			candidates = append(candidates, g)
		} else if !g.dialSince.IsZero() && now.Sub(g.dialSince) < slowDial {
			count(g)
		}
	}
	if p.unassigned && live > 0 {
		return // the first welcome will say where the other connections belong
	}
	if live >= p.config.Connections {
		// A stalled upload can keep a retired connection for ever, so their number is bounded.
		if elsewhere > 0 && (now.Before(p.returnAt) || len(p.open) >= 2*p.config.Connections) {
			return
		}
		p.returnAt = nextReturn(now)
		candidates = slices.DeleteFunc(candidates, func(g *gateway) bool { return g == avoid || (elsewhere > 0 && excess[g] >= 0) })
	}
	if len(candidates) == 0 {
		return
	}
	excess[avoid] += 2 * p.config.Connections
	if p.unassigned {
		byAddress := slices.SortedFunc(slices.Values(p.gateways), func(a, b *gateway) int { return cmp.Compare(a.address, b.address) })
		for part := range slices.Chunk(byAddress, (len(byAddress)+assigners-1)/assigners) {
			if part[0].failures == 0 {
				excess[part[0]]--
			}
		}
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	chosen := slices.MinFunc(candidates, func(a, b *gateway) int { return cmp.Or(excess[a]-excess[b], a.failures-b.failures) })
	chosen.dialSince = now
	hello := p.hello()
	if p.unassigned {
		hello.Homes = uint32(p.config.Connections)
	}
	go p.dial(chosen, encode(hello))
}

func (p *pool) hello() *pb.Hello {
	hello := &pb.Hello{Token: p.config.latestToken(), Label: p.config.Label, ReservedSlots: true}
	hello.Stays = p.config.NoDiscovery && len(p.config.Gateways) == 1
	return hello
}

func nextReturn(now time.Time) time.Time { return now.Add(settleTime + rand.N(settleTime)) }

// dialFailure says why there may be no connection. It is permanent if every gateway has
// rejected the token, or shown a certificate that the CA did not sign.
func (p *pool) dialFailure() (cause error, permanent bool) {
	cause, permanent = errNoAnswer, true
	for _, g := range p.gateways {
		if g.err != nil {
			cause = g.err
		}
		code, _ := errors.AsType[Code](g.err)
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](g.err)
		permanent = permanent && (code.failed() || untrusted)
	}
	return cause, permanent
}

var errNoAnswer = errors.New("no answer")

func (p *pool) dial(g *gateway, hello []byte) {
	conn, welcome, err := p.connect(g.address, hello, dialTimeout)
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.dialled)
	p.dialled = make(chan struct{})
	took := time.Since(g.dialSince)
	g.dialSince, g.err = time.Time{}, err
	if err != nil {
		g.notBefore = time.Now().Add(backoff(g.failures+2, err))
		g.failures++
		return
	}
	g.failures = 0
	p.stripe.update(welcome.StripeBytes)
	p.clockOffset.Store(int64(welcome.TimeMs) - time.Now().UnixMilli())
	if !p.config.NoDiscovery {
		p.learn(welcome.Gateways)
	}
	if p.unassigned {
		p.assign(welcome.Gateways)
		if g.assigned == 0 && slices.Contains(welcome.Gateways, g.address) {
			conn.Close() // or else each client would leave a connection at one of the few assigners
			return
		}
	}
	now := time.Now()
	if len(p.open) == 0 { // a gateway is dialled once at a time, so some may need a second round
		p.earlyUntil = now.Add(min(3*took, 2*answerTime))
	}
	added := &connection{Conn: conn, gateway: g, origin: welcome.Origin, load: health.NewLoad(now)}
	if connections, excess := p.usable(); len(connections) >= p.config.Connections {
		worst := slices.MaxFunc(connections, func(a, b *connection) int {
			return cmp.Or(int(max(a.standing(), ejected)-max(b.standing(), ejected)), excess[a.gateway]-excess[b.gateway])
		})
		if welcome.CutOff && worst.status != silent { // O-79
			g.cutOffAt = now
			conn.Close()
			return
		}
		added.replacesSlow = worst.status == slow
		worst.Retire()
		if added.isRelief = worst.isBehind; worst.isBehind && worst.gateway != g {
			worst.relief = added
		}
		// Stalled downloads would keep it open for ever. That is borne between two sound gateways.
		if isSound := (worst.isBehind || worst.isRelief) && worst.status < cutOff; !isSound && worst.gateway != g {
			worst.GiveUpDownloads()
		}
	}
	p.open, p.returnAt = append(p.open, added), nextReturn(now)
	p.monitoring.Do(func() {
		go p.monitor()
		go p.askForGateways()
		go p.turns.giveOut(p.life, p.delay)
	})
	go p.supervise(added)
	// A transfer stays on the connection that it begins on, so a burst must find them all there.
	for range p.config.Connections - len(p.open) {
		p.grow(nil)
	}
}

func (p *pool) connect(address string, hello []byte, timeout time.Duration) (*mux.Conn, *pb.Welcome, error) {
	ctx, cancel := context.WithTimeout(p.life, timeout)
	defer cancel()
	var conn *mux.Conn
	var payload []byte
	socket, err := p.socket(ctx, address)
	if err == nil {
		conn, payload, err = mux.Greet(ctx, socket, p.config.latestRoots(p.roots), hello, p.memory)
	}
	if (err != nil && ctx.Err() != nil) || errors.Is(err, io.EOF) {
		err = errNoAnswer // not to be mistaken for the end of the caller's context, or of a body
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", address, interpret(err))
	}
	var welcome pb.Welcome
	if err := decode(payload, &welcome); err != nil {
		conn.Close()
		return nil, nil, err
	}
	return conn, &welcome, nil
}

// visit makes a connection that is not to join the pool.
func (p *pool) visit(g *gateway) (*mux.Conn, *pb.Welcome, error) {
	return p.connect(g.address, encode(&pb.Hello{Token: p.config.latestToken(), Label: p.config.Label}), dialTimeout)
}

// supervise retires a connection when it is old, and closes it with the client.
func (p *pool) supervise(c *connection) {
	defer time.AfterFunc(connectionLife+rand.N(connectionLife), c.Retire).Stop()
	select {
	case <-c.Done():
	case <-p.life.Done():
	}
	c.Quit()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = slices.DeleteFunc(p.open, func(other *connection) bool { return other == c })
}

// quit ends the pool's life, and waits until the gateways have been told.
func (p *pool) quit() {
	p.close()
	p.mu.Lock()
	open := slices.Clone(p.open)
	p.mu.Unlock()
	for _, c := range open {
		c.Quit()
	}
}

func (p *pool) learn(addresses []string) {
	for _, address := range addresses {
		known := slices.ContainsFunc(p.gateways, func(g *gateway) bool { return g.address == address })
		if !known && len(p.gateways) < maxGateways {
			p.add(&gateway{address: address})
		}
	}
}

// add moves each assignment to a new gateway with the chance that leaves it a fair share (P6.c).
func (p *pool) add(added *gateway) {
	for _, g := range p.gateways {
		for range g.assigned {
			if rand.N(len(p.gateways)+1) == 0 {
				g.assigned, added.assigned = g.assigned-1, added.assigned+1
			}
		}
	}
	p.gateways = append(p.gateways, added)
}

// assign gives our connections round-robin to the gateways at the head of the first welcome's list.
func (p *pool) assign(addresses []string) {
	p.unassigned = false
	for i := 0; i < p.config.Connections && len(addresses) > 0; i++ {
		for _, g := range p.gateways {
			if g.address == addresses[i%len(addresses)] {
				g.assigned++
			}
		}
	}
}

// now is the time by the gateways' clock.
func (p *pool) now() time.Time {
	return time.UnixMilli(time.Now().UnixMilli() + p.clockOffset.Load())
}
