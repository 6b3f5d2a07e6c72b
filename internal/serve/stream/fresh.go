package stream

import (
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/peer"
)

// A label is only as good as it is recent. So one that was held up in this process is not made, and one that
// is held up afterwards, on its way to a reader, is left out for that reader.

const (
	// mostHeldUp is how long a round may take beyond its wait for storage and for other shards.
	mostHeldUp = 600 * time.Millisecond
	// sendingTime is how much longer its label may take to be written to a reader.
	sendingTime = 200 * time.Millisecond
	// tripsAllowed is how many round trips to storage a label may take on top of its life on a LAN.
	tripsAllowed = 4
)

// Loss says why a round has given no label in time.
type Loss string

// The causes.
const (
	// Refused is for overload, here or at a shard.
	Refused Loss = "refused"
	// HeldUp says that the answer was too old when the feed came to it.
	HeldUp Loss = "held-up"
	// Unsent says that it became so while the feed found and encoded the change.
	Unsent Loss = "unsent"
)

// Losses lists them.
var Losses = []Loss{Refused, HeldUp, Unsent}

// checkFresh refuses an answer that was held up in this process.
func (f *feed) checkFresh(a *api.Answer) error {
	if f.feeds.freshFor(a) < 0 {
		return admit.ErrBusy
	}
	return nil
}

// freshFor returns how much longer a round's answer may be given a label. That is negative if it is too old already.
func (fs *Feeds) freshFor(a *api.Answer) time.Duration {
	trip := fs.FarTrip()
	longest := fs.Patience() + peer.StorageTrips*trip
	wait, shard := fs.Plan.Deadline+2*fs.Ledger.RoundTrip(), fs.Shard
	for _, p := range a.Subregions {
		if of := fs.Plan.ShardOf(p.Subregion); of != shard && of != fs.Shard {
			shard, wait = of, max(wait, fs.Plan.Deadline+2*trip)
			if query.Unanswered(p) || fs.WasSlow(of, longest) {
				wait = max(wait, longest) // or one shard's trouble would cost every label
			}
		}
	}
	return wait + mostHeldUp - fs.ageOf(a)
}

func (fs *Feeds) ageOf(a *api.Answer) time.Duration { return fs.Now().Sub(query.Instant(a.To)) }

// staleAt returns the time after which the label of a round's answer may no longer be written.
func (fs *Feeds) staleAt(a *api.Answer) time.Time {
	// The second is the longer only if the network's deadline has been raised.
	life := max(api.LabelPatience-sendingTime, fs.Patience()+mostHeldUp) + tripsAllowed*fs.Distance()
	return time.Now().Add(min(fs.freshFor(a)+sendingTime, life-fs.ageOf(a)))
}

// Distance returns the round trip to the furthest storage node, as far as the links explain it. A process that is
// overloaded reads its replies late, and would take its own delay for distance just when its labels are stale.
func (fs *Feeds) Distance() time.Duration {
	return fs.trips.note(time.Now(), max(fs.Ledger.RoundTrip(), fs.FarTrip()))
}

// recentLeast is the least of the durations that it was given in the last one or two spells.
type recentLeast struct {
	mu             sync.Mutex
	began          time.Time
	least, earlier time.Duration
}

// spell is longer than a process stays overloaded without a break, and about as long as a link takes to be replaced.
const spell = 5 * time.Minute

// note takes a duration, unless that is 0 and so unknown, and returns the least.
func (r *recentLeast) note(now time.Time, d time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch age := now.Sub(r.began); {
	case d == 0:
	case age >= 2*spell:
		r.began, r.least, r.earlier = now, d, d
	case age >= spell:
		r.began, r.least, r.earlier = now, d, r.least
	default:
		r.least = min(r.least, d)
	}
	return min(r.least, r.earlier)
}
