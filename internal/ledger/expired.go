package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A reading from before the floor has no page, and is in no answer. If the danger rules have not seen it, it waits for
// them in a queue. It is then remembered, since a backlog brings a window's readings sensor by sensor. Both outlast a restart.
// These methods may be called only where the ledger may be changed.

const (
	// A queue of so many takes only alarming readings, and one of twice as many takes none.
	longQueue = 100_000
	// A subregion remembers about mostRemembered, until none has come for rememberFor.
	mostRemembered, rememberFor = 100_000, 24 * time.Hour
)

// expiredReadings are one owned subregion's. They have a key of their own, since they are many and seldom change.
type expiredReadings struct {
	Queue []observed.Reading `cbor:",omitempty"`
	// Remembered has one for each slot that has left the queue, the last of them at Judged.
	Remembered []observed.Reading `cbor:",omitempty"`
	Judged     roster.Time
	dirty      bool
}

func expiredKey(s int) []byte { return binary.BigEndian.AppendUint16([]byte("Late/"), uint16(s)) }

func (l *Ledger) loadExpired(s int) error {
	if blob := l.disk.Get(expiredKey(s)); blob != nil {
		if err := codec.DecodeOwn(blob, &l.subregion(s).expired); err != nil {
			return fmt.Errorf("the expired readings of subregion %d are damaged: %w", s, err)
		}
	}
	return nil
}

func (l *Ledger) saveExpired(changes []disk.Change, s int) []disk.Change {
	x := &l.subregion(s).expired
	if !x.dirty {
		return changes
	}
	x.dirty = false
	return append(changes, disk.Change{Key: expiredKey(s), Value: codec.Encode(x)})
}

// queueExpired takes a reading of an owned subregion.
func (l *Ledger) queueExpired(s int, h observed.Reading) {
	if x := &l.subregion(s).expired; len(x.Queue) < longQueue || len(x.Queue) < 2*longQueue && l.Alarming(h) {
		x.Queue, x.dirty = append(x.Queue, h), true
	}
}

// Alarming reports whether a reading is beyond the alarm limits.
func (l *Ledger) Alarming(h observed.Reading) bool {
	return !l.plan.Scale(h.Sensor).Normal.Overlaps(h.Value)
}

// arrivedExpired queues a reading that has just come, if it is from before the floor.
func (l *Ledger) arrivedExpired(h *report.Header) {
	if h.Period < l.floor && l.owned.Contains(h.Subregion) {
		l.queueExpired(h.Subregion, observed.Reading{Taken: l.plan.TimeOf(h.Slot), Sensor: h.Sensor, Value: roster.Range{Min: h.Value, Max: h.Value}, X: h.X, Placed: true})
	}
}

// QueueUnjudged queues the readings of the periods before a new floor that are still on a docket. Whoever judges the ledger calls it before Expire.
// That deletes their pages at once, so the queue cannot wait for a checkpoint.
func (l *Ledger) QueueUnjudged(floor roster.Period) {
	for s := range l.owned.All {
		x := &l.subregion(s).expired
		had := len(x.Queue)
		for _, d := range []Docket{Arrived, Postponed} {
			for p, _, found := l.Listed(d, s, l.floor, floor-1); found && len(x.Queue) < 2*longQueue; p, _, found = l.Listed(d, s, p+1, floor-1) {
				for kind := range roster.Kind(roster.Kinds) {
					for _, h := range l.AppendHeard(nil, s, kind, l.plan.PeriodStart(p)-1, l.plan.PeriodStart(p+1)-1) {
						h.Carried = false // the caller allows for all the unheard
						l.queueExpired(s, h)
					}
				}
			}
		}
		if len(x.Queue) > had {
			l.disk.Write(l.saveExpired(nil, s)...)
		}
	}
}

// NextExpired returns the period of the most urgent reading in an owned subregion's queue.
func (l *Ledger) NextExpired(s int) (_ roster.Period, found bool) {
	queue := l.subregion(s).expired.Queue
	if len(queue) == 0 {
		return 0, false
	}
	return l.plan.PeriodAt(queue[max(0, slices.IndexFunc(queue, l.Alarming))].Taken), true
}

// TakeExpired takes the readings of some periods out of that queue, and remembers them.
func (l *Ledger) TakeExpired(now roster.Time, s int, first, last roster.Period) (taken []observed.Reading) {
	x := &l.subregion(s).expired
	var left []observed.Reading
	for _, h := range x.Queue {
		if p := l.plan.PeriodAt(h.Taken); p < first || p > last {
			left = append(left, h)
		} else if !l.Revoked(h.Sensor) {
			taken = append(taken, h)
		}
	}
	x.Queue, x.Remembered, x.Judged, x.dirty = left, l.remember(x.Remembered, taken), now, true
	return taken
}

// remember adds to some readings. To make room, it forgets the calm ones, and all if that is not enough.
func (l *Ledger) remember(old, more []observed.Reading) []observed.Reading {
	if len(old) > mostRemembered {
		if old = slices.DeleteFunc(old, func(h observed.Reading) bool { return !l.Alarming(h) }); len(old) > mostRemembered/2 {
			old = nil
		}
	}
	slotOf := func(h observed.Reading) roster.Slot {
		return roster.Slot{Sensor: h.Sensor, Period: l.plan.PeriodAt(h.Taken)}
	}
	newest := map[roster.Slot]int{}
	for i, h := range more {
		newest[slotOf(h)] = i
	}
	old = slices.DeleteFunc(old, func(h observed.Reading) bool { _, replaced := newest[slotOf(h)]; return replaced })
	for _, i := range slices.Sorted(maps.Values(newest)) {
		old = append(old, more[i])
	}
	return old
}

// RememberedExpired returns the readings that have been taken from an owned subregion's queue. They must not be changed.
func (l *Ledger) RememberedExpired(s int) []observed.Reading {
	return l.subregion(s).expired.Remembered
}

// ForgetExpired lets those go once their backlog has long been over.
func (l *Ledger) ForgetExpired(now roster.Time, s int) {
	if x := &l.subregion(s).expired; x.Remembered != nil && len(x.Queue) == 0 && now.Sub(x.Judged) > rememberFor {
		x.Remembered, x.dirty = nil, true
	}
}
