package health

import "slices"

const (
	deliverySamples = 20
	leastRatio      = 2
	leastShortfall  = 0.1
	fairPart        = 0.1
	// So many bytes in the time of all the samples are enough to tell by.
	enoughBytes = 64 << 10
)

// Flow is what a connection's transfers in one direction move between two samples, and how many of them wait for it.
type Flow struct{ Bytes, Waiting float64 }

// Delivery is what a connection delivers to its transfers. It follows crates/client/src/pool/delivery.rs.
type Delivery struct {
	Streams  float64
	Down, Up Flow
}

// Add makes d the mean of the latest samples.
func (d *Delivery) Add(sample Delivery) {
	blend := func(mean *float64, sample float64) { *mean += (sample - *mean) / deliverySamples }
	blend(&d.Streams, sample.Streams)
	blend(&d.Down.Bytes, sample.Down.Bytes)
	blend(&d.Down.Waiting, sample.Down.Waiting)
	blend(&d.Up.Bytes, sample.Up.Bytes)
	blend(&d.Up.Waiting, sample.Up.Waiting)
}

// Shortfall is that beside the middle one of those others that have as much to do.
func (d Delivery) Shortfall(others []Delivery) float64 {
	var shortfalls []float64
	for _, other := range others {
		if leastRatio*other.total() > d.total() {
			shortfalls = append(shortfalls, d.shortfallBeside(other))
		}
	}
	if slices.Sort(shortfalls); len(shortfalls) == 0 {
		return 0
	}
	return shortfalls[(len(shortfalls)-1)/2]
}

// DoesItsPart reports whether it does a fair part of what the busiest of others does, and that is enough to tell. Its
// gateway is then only busy, however late its answers are.
func (d Delivery) DoesItsPart(others []Delivery) bool {
	most := 0.0
	for _, other := range others {
		most = max(most, other.total())
	}
	return min(d.total(), most)*deliverySamples >= enoughBytes && d.total() >= fairPart*most
}

func (d Delivery) total() float64 { return d.Down.Bytes + d.Up.Bytes }

// shortfallBeside is the share of its streams' time that they would have saved at other's gateway, or 0 if that is little.
// It is no more than the share of bytes that it lacks.
func (d Delivery) shortfallBeside(other Delivery) float64 {
	of := func(own, there Flow) float64 {
		part := own.Bytes / there.Bytes
		if waitingThere := part * there.Waiting; part < 1 && own.Waiting >= leastRatio*waitingThere {
			return min((own.Waiting-waitingThere)/max(d.Streams, 1), 1-part)
		}
		return 0
	}
	if shortfall := of(d.Down, other.Down) + of(d.Up, other.Up); shortfall >= leastShortfall {
		return min(shortfall, 1)
	}
	return 0
}

// A Lot says whether a connection that is behind is one of those that leave.
type Lot struct{ lastShortfall, gone float64 }

// Chance is that of leaving at this look. Of all of a gateway's clients, a quarter of the shortfall goes at each.
func (l *Lot) Chance(shortfall float64) float64 {
	share := min(l.lastShortfall, shortfall) / 4
	if l.lastShortfall = shortfall; share == 0 {
		l.gone = 0
		return 0
	}
	chance := share / max(1-l.gone, share)
	l.gone += share
	return chance
}
