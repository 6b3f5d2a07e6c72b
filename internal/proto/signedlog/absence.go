package signedlog

import (
	"fmt"
	"sort"
)

// absenceWalk is how many of a chain's batches ConfirmAbsence reads: at the
// usual pace, a quarter of an hour on either side of the row.
const absenceWalk = 2048

// ConfirmAbsence is called when the index lacks a row that q should give, to rule out a damaged index.
// It reads the signed batches, and returns normally if they lack the row too. If a batch has the row or
// is itself missing, this node's disk is at fault, and the node stops as damaged.
func (a *Archive) ConfirmAbsence(q *Inquiry, row Row) {
	for _, tip := range q.AsOf.Highest() {
		inc := tip.Incarnation
		first := max(q.Floor.Of(inc).Seq, a.horizon.Floor.Of(inc).Seq) + 1
		last := min(tip.Seq, a.Vector().Of(inc).Seq)
		if last >= first+absenceWalk {
			reached := sort.Search(int(last-first), func(i int) bool { return a.reaches(a.held(inc, first+uint64(i)), row) })
			first += uint64(max(0, reached-absenceWalk/2))
			last = min(last, first+absenceWalk)
		}
		for seq := first; seq <= last; seq++ {
			if a.answers(a.held(inc, seq), q, row) {
				a.disk.Damaged(fmt.Errorf("the index of subregion %d lacks a row of batch %d", a.Log.Subregion, seq))
			}
		}
	}
}

// held returns a batch that lies between its chain's floor and tip, so must be there.
func (a *Archive) held(inc Incarnation, seq uint64) *Batch {
	signed := a.disk.Get(a.position(tableBatch, inc, seq))
	if signed == nil {
		a.disk.Damaged(fmt.Errorf("the log of subregion %d lacks batch %d of chain %016x", a.Log.Subregion, seq, uint64(inc)))
	}
	return mustParse(signed)
}

// reaches reports whether a batch has a report as late as the row.
func (a *Archive) reaches(b *Batch, row Row) bool {
	for _, entry := range b.Entries {
		if r, _ := b.RowOf(a.plan, entry); r.Period >= row.Period {
			return true
		}
	}
	return false
}

// answers reports whether a batch has the row, and the index must give it for q.
func (a *Archive) answers(b *Batch, q *Inquiry, row Row) bool {
	for _, entry := range b.Entries {
		if r, own := b.RowOf(a.plan, entry); own && r == row {
			return q.Wants(a.plan, r) && r.Period >= a.plan.PeriodAt(a.horizon.Time)
		}
	}
	return false
}
