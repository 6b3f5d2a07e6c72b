package control

import (
	"cmp"
	"time"

	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// An era's number is the time of its restore, by the clock of the operator's machine, which nothing could check.
// So the restored network dates itself, once a control process has caught up and storage has vouched for its clock.

// resumed is a record of when a control process first started in an era. It is a stored format.
type resumed struct {
	Era revision.Era
	At  roster.Time
}

// restoration knows when the network was last restored.
type restoration struct {
	book *revision.Book
	// resumed has the earliest record of each era, and recorded the latest era of which each subregion's log has one.
	resumed  map[revision.Era]roster.Time
	recorded map[int]revision.Era
}

// named returns the era's own date, or 0 if the network has never been restored.
func (r *restoration) named() roster.Time { return dateOf(r.book.State().Era) }

func dateOf(era revision.Era) roster.Time {
	return roster.Time(0).Add(time.Duration(era) * time.Millisecond)
}

// at returns a time by which the lost network had ended, or 0. It is named until the network has dated itself.
func (r *restoration) at() roster.Time { return cmp.Or(r.resumed[r.book.State().Era], r.named()) }

// before returns the latest of the two dates that is no later than a time, or 0. Sensors may run long before any control process does.
func (r *restoration) before(t roster.Time) roster.Time {
	for _, date := range []roster.Time{r.at(), r.named()} {
		if date <= t {
			return date
		}
	}
	return 0
}

// lostSensors returns the time in which lost networks had sensors that could come to a subregion, and that their backups lack.
func (r *restoration) lostSensors(plan *roster.Plan, subregion int) (from, until roster.Time) {
	for _, g := range r.book.State().LostGrowths {
		if g.Spares > 0 || subregion+plan.Reach >= plan.Origin().Subregions()+g.Added {
			began := plan.PeriodStart(g.From)
			from, until = min(began, cmp.Or(from, began)), max(until, cmp.Or(r.resumed[g.Until], dateOf(g.Until)))
		}
	}
	return from, until
}

func (r *restoration) note(sub *subregion, e resumed) {
	r.resumed[e.Era] = min(e.At, cmp.Or(r.resumed[e.Era], e.At))
	r.recorded[sub.index] = max(r.recorded[sub.index], e.Era)
}

// dateRestore must be called once a heartbeat while the process is ready. An era that an earlier release began keeps its own date.
func (n *Node) dateRestore() {
	r, era := &n.restoration, n.Revisions.State().MarkedEra
	if era == 0 || n.clock.Verdict() != clock.InStep {
		return
	}
	at := cmp.Or(r.resumed[era], n.clock.Date().Add(-n.clock.Steady().Sub(n.startup.began)))
	for _, sub := range n.layout.ownedSubregions() {
		if r.recorded[sub.index] != era {
			n.office.record(sub, record{Resumed: &resumed{era, at}}, nil)
		}
	}
}
