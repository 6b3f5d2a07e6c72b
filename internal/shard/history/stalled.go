package history

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

const (
	// Sealing has stalled once nothing has been deleted for stalledAges times the sealing age: a day, by default.
	stalledAges  = 6
	sealingCause = "sealing"
	// savesEachStall is how often in that time the wait is written down. That is every five minutes, by default.
	savesEachStall = 288
)

// stallsKey holds stalls.of.
var stallsKey = []byte("Waits for sealing")

// stall is for how long a subregion's sealing has not got on. It is a stored format.
type stall struct {
	// From is when the oldest original report was taken, and Deleted how many batches of its chain are gone.
	From    roster.Time
	Deleted uint64
	// Lasted counts only the time for which the process ran, since a stopped network seals nothing. An outage accounts for Excused of it.
	Lasted, Excused time.Duration
}

// stalls has one for each owned subregion.
type stalls struct {
	of      map[int]stall
	savedAt steady.Time
}

func (s *stalls) recall(d disk.Disk) error {
	if blob := d.Get(stallsKey); blob != nil {
		return codec.DecodeOwn(blob, &s.of)
	}
	return nil
}

func (s *stalls) save(d disk.Disk, now steady.Time) {
	s.savedAt = now
	d.Write(disk.Change{Key: stallsKey, Value: codec.Encode(s.of)})
}

// watchSealing raises an alarm while a subregion's originals pile up. The time for which an outage's alarm accounts is not counted, until the stall has lasted a day.
func (hist *History) watchSealing(sub *view.Subregion) {
	state, from := hist.sealer.states.Of(sub), min(hist.clock.Date(), hist.plan.PeriodStart(sub.Data.FirstPeriod()))
	now, stall := hist.clock.Steady(), hist.stalls.of[sub.Index]
	// While a backlog drains, the oldest report can stay or grow older for days, though its chain is deleted as usual.
	if deleted := sub.Data.DeletedOfOldest(); from > stall.From || deleted != stall.Deleted {
		stall.Deleted, stall.Lasted, stall.Excused = deleted, 0, 0
	} else if state.watchedAt != 0 {
		stall.Lasted += now.Sub(state.watchedAt)
		if hist.outageStopsSealing(sub) { // also one that is too wide for the process to be settled
			stall.Excused += now.Sub(state.watchedAt)
		}
	}
	stall.From, state.originalsFrom, state.watchedAt = from, from, now
	patience, stalled := stalledAges*hist.plan.InForce().SealAfter, stall.Lasted
	if hist.stalls.of[sub.Index] = stall; now.Sub(hist.stalls.savedAt) >= patience/savesEachStall {
		hist.stalls.save(hist.disk, now)
	}
	if stalled < longestExcuse {
		stalled -= stall.Excused
	}
	switch {
	case !hist.process.Settled() && stall.Excused < longestExcuse || patience >= hist.plan.InForce().Retention:
	case hist.clock.Date().Sub(from) < patience:
		hist.office.End(sub, api.Disk, sealingCause)
	case stalled >= patience:
		hist.office.Raise(sub, alarm.Finding{Kind: api.Disk, Cause: sealingCause, Reason: fmt.Sprintf(
			"Old readings of subregion %d are not being sealed, so its disks fill some thirty times as fast. That takes all the copies of it "+
				"and of its neighbours, and most sensors reporting: see `levee status`.", sub.Index)})
	}
}

// outageStopsSealing reports whether an alarm is open about a holder of what a subregion's log tells of. Without an agreed time, any will do.
func (hist *History) outageStopsSealing(sub *view.Subregion) bool {
	near := hist.plan.Widen(roster.Span{First: sub.Index, Last: sub.Index}, roster.StorageReach+1)
	return slices.ContainsFunc(hist.layout.Subregions, func(other *view.Subregion) bool {
		return (near.Contains(other.Index) || hist.expirer.agreed() == 0) && hist.expirer.isOut(other)
	})
}
