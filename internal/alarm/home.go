package alarm

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// An alarm is the episodes of one kind in one block that have the same Home. Whoever records a Raise gives it
// one, so an id is never worked out again, and no later record changes it. journal/places.md has the reasons.

// Home names an alarm among those of its kind. It is a stored format. Earlier releases recorded none.
type Home struct {
	// Block and Since are the block's first subregion and its From.
	Block int         `cbor:",omitempty"`
	Since roster.Time `cbor:",omitempty"`
	// Number is when the alarm opened, in seconds.
	Number   int
	District string `cbor:",omitempty"`
}

// numberEvery is the grain of a Number. Replicas that find one trouble at about the same time then mostly give it one id.
const numberEvery = 5 * time.Second

func (h Home) none() bool { return h.Number == 0 }

func (h Home) sameBlock(o Home) bool { return h.Block == o.Block && h.Since == o.Since }

// IDs returns the id of the episode's alarm, and then any others under which it has been shown.
func (e *Episode) IDs() (ids []string) {
	for _, number := range e.Numbers {
		ids = append(ids, fmt.Sprintf("%s-%d-%d", e.Kind, e.Subregion, number))
	}
	for _, h := range append([]Home{e.Home}, e.Aliases...) {
		if !h.none() {
			ids = append(ids, fmt.Sprintf("%s-%d-%d", shownAs(e.Kind), h.Block, h.Number))
		}
	}
	return ids
}

// ID returns the first of its IDs.
func (e *Episode) ID() string { return e.IDs()[0] }

// noteHome takes that of a Raise. One from before the block was redrawn names an alarm that has closed.
func (e *Episode) noteHome(h Home) {
	if !h.none() && h != e.Home && (e.Home.none() || h.sameBlock(e.Home)) {
		e.Aliases = union(e.Aliases, []Home{h})
	}
}

// Block is one as it is drawn now, with the logs of its subregions.
type Block struct {
	roster.Block
	Log func(subregion int) *Log
}

// Place gives a new Raise of one of the block's subregions its Home, unless it has one.
func (b Block) Place(subregion int, ev *Event) {
	if ev.Step != Raise || !ev.Home.none() {
		return
	}
	for _, e := range slices.Backward(b.Log(subregion).OfKind(ev.Kind)) {
		if e.concerns(ev) {
			ev.Home, ev.Continues = e.Home, e.Home.none()
			return
		} else if ev.Kind != LateDanger {
			break // only the last can be open
		}
	}
	ev.Home = b.homeFor(ev)
}

// homeFor returns that of the block's oldest open alarm of an event's kind, or else a new one.
func (b Block) homeFor(ev *Event) Home {
	fresh := Home{Block: b.First, Since: b.From, District: b.District.Name, Number: max(1, int(ev.At.Stamp().UTC().Truncate(numberEvery).Unix()))}
	var open Home
	for s := range b.All {
		for _, e := range b.Log(s).Open() {
			if shownAs(e.Kind) == shownAs(ev.Kind) && !e.Home.none() && e.Home.sameBlock(fresh) && (open.none() || e.Home.Number < open.Number) {
				open = e.Home
			}
		}
	}
	if !open.none() {
		return open
	}
	// A block that was cut has the number of the one before it, which may have had an alarm in any of these seconds.
	if b.From != 0 {
		fresh.Number = max(fresh.Number, int(b.From.Stamp().UTC().Unix())+1)
	}
	for s := range b.All {
		fresh.Number = max(fresh.Number, b.Log(s).lastNumber[shownAs(ev.Kind)]+1)
	}
	return fresh
}

// HandOver returns the Raises by which an open episode of a block that has been redrawn goes on in this block's
// alarm, or nil. Its old alarm then closes, and no acknowledgement crosses over. A control process is in no district.
func (b Block) HandOver(e *Episode, now roster.Time) (raises []*Event) {
	if e.Home.Since >= b.From || !e.whereabouts(false).subregion || !slices.ContainsFunc(e.Standing, func(f Finding) bool { return !f.Sequel || f.Kind == api.Danger }) {
		return nil
	}
	home := b.homeFor(&Event{At: now, Finding: Finding{Kind: e.Kind}})
	for _, f := range e.Standing {
		ev := *e.LastRaise(f.Cause)
		ev.At, ev.Home, ev.Bystanders, ev.Proven = now, home, e.Events[0].Bystanders, e.Proven
		ev.Number, ev.Round, ev.Continues, ev.Deed = 0, 0, false, 0
		if keys := f.rows(); f.Cells != "" && e.row(keys[len(keys)-1]) != nil {
			ev.Cells = e.row(keys[len(keys)-1]).Standing()
		}
		for _, d := range e.Doubts {
			if d.Cause == f.Cause {
				ev.Since = min(ev.Since, d.Since)
			}
		}
		switch e.Kind {
		case LateDanger:
			ev.During = e.During
		case api.Danger:
			ev.Sequel = false
		}
		if ev.Sequel { // it cannot open an episode
			raises = append(raises, &ev)
		} else {
			raises = slices.Insert(raises, 0, &ev)
		}
	}
	return raises
}

// handedOver reports whether the episode closed only because its trouble went on in another.
func (e *Episode) handedOver() bool {
	return slices.ContainsFunc(e.Events, func(ev *Event) bool { return ev.Step == handOver })
}
