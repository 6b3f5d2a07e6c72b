package prove

import (
	"slices"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/view"
)

const (
	// referencePeriods is how far past a reference its reports are sought a period at a time.
	referencePeriods = 128
)

// collector gathers batches as of one moment.
type collector struct {
	plan    *roster.Plan
	layout  *view.Layout
	disk    disk.Disk
	logs    []int
	asOf    map[int]signedlog.Snapshot
	taken   map[signedlog.Hash]bool
	section *ledger.Section
	// batches are those in the section.
	batches []*signedlog.Batch
	// genuine checks a batch's tags.
	genuine func(*signedlog.Batch) []ledger.Verified
	quota   quota
}

// take adds the wanted batches among those with a report from the periods first to last.
func (c *collector) take(log int, first, last roster.Period, wants func(*signedlog.Batch) (cause, bool)) {
	for b := range c.layout.Subregion(log).Data.Touching(c.plan.PeriodStart(first), c.plan.PeriodStart(last+1)-1) {
		if !c.asOf[log].Holds(b.Head) {
			continue
		}
		if why, wanted := wants(b); wanted && !c.taken[b.Head.Hash] && c.quota.admits(why) {
			c.add(b)
		}
	}
}

func (c *collector) add(b *signedlog.Batch) {
	if !c.taken[b.Head.Hash] {
		c.taken[b.Head.Hash] = true
		c.batches, c.section.Batches = append(c.batches, b), append(c.section.Batches, b.Signed)
	}
}

// takeKept adds the originals, from segments of evidence, that tell of the periods first to last. The ledger does not
// read them, so it leaves out one that is not known: that says more than the answer, as after a loss of segments.
func (c *collector) takeKept(evidence []segment.ID, first, last roster.Period, known func(*signedlog.Batch) bool) {
	within := func(slot roster.Slot) bool { return first <= slot.Period && slot.Period <= last }
	for _, id := range evidence {
		seg, err := segment.Decode(segment.Store{Disk: c.disk}.Get(id))
		if err != nil {
			continue // it has expired since
		}
		for _, signed := range seg.Batches {
			if b, err := signedlog.ParseBatch(signed); err == nil && slices.ContainsFunc(view.SlotsIn(c.plan, b), within) && known(b) {
				c.add(b)
			}
		}
	}
}

// follow takes the batches that first tell of each reference. It reads each period
// once, however many references are open in it.
func (c *collector) follow(refs []ledger.Reference, latest roster.Period) {
	slices.SortFunc(refs, func(a, b ledger.Reference) int { return int(a.Period - b.Period) })
	var open []ledger.Reference
	told := map[ledger.Reference]bool{}
	for period, next := roster.Period(0), 0; period <= latest && len(open) > 0 || next < len(refs); period++ {
		if len(open) == 0 {
			period = refs[next].Period
		}
		for ; next < len(refs) && refs[next].Period <= period; next++ {
			open = append(open, refs[next])
		}
		c.seek(open, period, period, told)
		open = slices.DeleteFunc(open, func(ref ledger.Reference) bool { return told[ref] || period-ref.Period >= referencePeriods })
	}
	// A sensor that was long cut off, or is captured, can tell of a reading in a report of any date.
	c.seek(slices.DeleteFunc(refs, func(ref ledger.Reference) bool { return told[ref] || !ref.Missing }), 0, roster.MaxPeriods-1, told)
}

// seek takes the batches, of those with a report from the periods first to last, that tell of some
// references. Only a genuine claim counts: anyone can have a forgery logged.
func (c *collector) seek(refs []ledger.Reference, first, last roster.Period, told map[ledger.Reference]bool) {
	bySlot := map[roster.Slot][]ledger.Reference{}
	var near []int
	for _, ref := range refs {
		bySlot[ref.Slot], near = append(bySlot[ref.Slot], ref), append(near, ref.Subregion)
	}
	tells := func(b *signedlog.Batch) (why cause, wanted bool) {
		if !slices.ContainsFunc(view.SlotsIn(c.plan, b), func(slot roster.Slot) bool { return bySlot[slot] != nil }) {
			return why, false
		}
		for _, t := range c.genuine(b) {
			for _, claim := range c.claimsOf(t) {
				for _, ref := range bySlot[claim.Slot] {
					if ref.ToldBy(claim) {
						told[ref], why, wanted = true, cause{by: t.Sensor, period: claim.Period}, true
					}
				}
			}
		}
		return why, wanted
	}
	slices.Sort(near)
	for _, log := range view.Sources(c.plan, near) {
		if slices.Contains(c.logs, log) {
			c.take(log, first, last, tells)
		}
	}
}

func (c *collector) claimsOf(t ledger.Verified) []report.Claim {
	claims := slices.Concat(t.Earlier, t.Witnessed)
	if t.HasReading {
		claims = append(claims, t.Claim(c.plan))
	}
	return claims
}
