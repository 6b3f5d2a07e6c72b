package ledger

import (
	"sync"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Parsing reports and checking their tags is half the work of entering them, and needs nothing that changes.
// So any goroutine can do it beforehand.

// tagRings is how many logs' tags can be checked at once. A log always uses the same ring, which then has the keys of few sensors.
const tagRings = 16

type tagRing struct {
	sync.Mutex
	*keys.Ring
}

// Checked has the reports of some batches whose tags are genuine.
type Checked map[*signedlog.Batch][]Verified

// CheckTags may overlap any other call.
func (l *Ledger) CheckTags(batches []*signedlog.Batch) (checked Checked) {
	for _, b := range batches {
		if b.Log.Office || len(b.Entries) > signedlog.MaxEntries {
			continue
		}
		if checked == nil {
			checked = make(Checked, len(batches))
		}
		ring := &l.tagRings[uint(b.Log.Subregion)%tagRings]
		ring.Lock()
		checked[b] = checkTags(l.plan, ring.Ring, b)
		ring.Unlock()
	}
	return checked
}

// Expect spares Verify the work that CheckTags has done, until Expect is next called. It counts as a change of the ledger.
func (l *Ledger) Expect(checked Checked) { l.checked = checked }

// checkTags drops a report with a bad tag, which proves nothing against the node that logged it.
func checkTags(plan *roster.Plan, ring *keys.Ring, b *signedlog.Batch) []Verified {
	all := make([]Verified, 0, len(b.Entries))
	for _, entry := range b.Entries {
		if r := authentic(plan, ring, entry); r != nil {
			t := Verified{Report: r}
			t.Witnessed, t.Spoiled = r.Block.Verify(plan, ring)
			all = append(all, t)
		}
	}
	return all
}

func authentic(plan *roster.Plan, ring *keys.Ring, entry []byte) *report.Report {
	r, err := report.Parse(plan, entry)
	if err != nil || !report.Authentic(entry, ring.For(r.Sensor)) {
		return nil
	}
	return r
}

// Authentic returns the report in a log entry, or nil if no sensor made it.
func (l *Ledger) Authentic(entry []byte) *report.Report { return authentic(l.plan, l.ring, entry) }

// genuine returns a batch's reports whose tags are genuine, less what revoked sensors say. The caller may change them.
func (l *Ledger) genuine(b *signedlog.Batch) []Verified {
	all, expected := l.checked[b]
	if expected {
		delete(l.checked, b)
	} else {
		all = checkTags(l.plan, l.ring, b)
	}
	for i := range all {
		l.dropRevoked(b, &all[i])
	}
	return all
}
