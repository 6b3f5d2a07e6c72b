package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/serve/proof/oldrules"
)

var authority = keys.Authority{}

func (a *account) sealed(t ledger.Verified) []byte {
	return t.Encode(a.plan, authority.Ring().For(t.Sensor))
}

// carrying returns a report without a reading, which carries the digest of another.
func (a *account) carrying(by roster.SensorID, p roster.Period, of ledger.Verified) []byte {
	t := reading(by, p, of.Subregion, 0)
	t.HasReading, t.Block.Plain = false, []report.Digest{of.Claim(a.plan).Digest(authority.Ring().For(of.Sensor))}
	return a.sealed(t)
}

// recalling returns a report without a reading, which tells of its sender's earlier one.
func (a *account) recalling(p roster.Period, of ledger.Verified) []byte {
	t := reading(of.Sensor, p, of.Subregion, 0)
	t.HasReading, t.Earlier = false, []report.Claim{of.Claim(a.plan)}
	return a.sealed(t)
}

func batchOf(entries ...[]byte) *signedlog.Batch {
	b := &signedlog.Batch{Contents: signedlog.Contents{Log: signedlog.Log{Subregion: 2}, Entries: entries}, Signed: slices.Concat(entries...)}
	b.Head.Hash = sha256.Sum256(b.Signed)
	return b
}

func TestABatchIsSpentOnlyIfSegmentsSayAllThatItDoes(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	row := func(p roster.Period) ledger.Verified { return reading(a.id, p, 2, 400) }
	other, missing, twice := a.id+1, reading(a.id+2, 2, 2, 900), reading(a.id+3, 3, 2, 900)
	next := reading(a.plan.Members(3)[0], 2, 3, 400)
	a.enter(row(1), row(2), row(3), row(4), row(5), row(6), next, a.digest(missing, other), twice, reading(twice.Sensor, 3, 2, 901))
	a.adopt(a.drafts()...)
	a.Expire(a.plan.PeriodStart(1))
	unsealed := reading(other, 2, 2, 400)
	a.enter(unsealed)
	forged := unsealed.Encode(a.plan, authority.Ring().For(a.id))
	const due, ceiling = 6, 9

	for name, tc := range map[string]struct {
		entries [][]byte
		alarmed bool
		need    ledger.Need
		// in is the first period of the span for evidence. relied has each span's subregion and first period.
		in     roster.Period
		relied string
	}{
		"sealed rows":             {entries: [][]byte{a.sealed(row(3)), a.sealed(next), a.sealed(row(2)), a.sealed(row(1)), a.sealed(row(4))}, relied: "[2/0 2/2 2/4 3/2]"},
		"the digest of a row":     {entries: [][]byte{a.carrying(other, 2, row(2)), a.recalling(3, row(2))}, relied: "[2/2]"},
		"junk and a forgery":      {entries: [][]byte{[]byte("junk"), forged}},
		"expired":                 {entries: [][]byte{a.sealed(row(0))}, alarmed: true},
		"absurdly far ahead":      {entries: [][]byte{a.sealed(row(ceiling + 1))}},
		"a row in no segment":     {entries: [][]byte{a.sealed(unsealed), a.sealed(twice)}, need: ledger.Unsealed},
		"a row at the floor":      {entries: [][]byte{a.sealed(reading(other, 1, 2, 400))}, need: ledger.Unsealed},
		"another value":           {entries: [][]byte{a.sealed(reading(a.id, 2, 2, 401))}, need: ledger.Unsealed},
		"a span with no segment":  {entries: [][]byte{a.sealed(reading(next.Sensor, 4, 3, 400))}, need: ledger.Unsealed},
		"a digest in no segment":  {entries: [][]byte{a.carrying(a.id, 2, unsealed)}, need: ledger.Unsealed},
		"a trail in no segment":   {entries: [][]byte{a.recalling(3, unsealed)}, need: ledger.Unsealed},
		"another witness":         {entries: [][]byte{a.carrying(a.id, 2, missing)}, need: ledger.Unsealed},
		"not yet due":             {entries: [][]byte{a.sealed(row(due))}, need: ledger.Unsealed},
		"a carrier not yet due":   {entries: [][]byte{a.carrying(other, due, row(5))}, need: ledger.Unsealed},
		"a digest not yet due":    {entries: [][]byte{a.carrying(other, due-1, row(due))}, need: ledger.Unsealed},
		"at the ceiling":          {entries: [][]byte{a.sealed(row(ceiling))}, need: ledger.Unsealed},
		"a digest at the ceiling": {entries: [][]byte{a.recalling(ceiling+1, row(ceiling))}, need: ledger.Unsealed},
		"a gap's witness":         {entries: [][]byte{a.carrying(other, 2, missing), a.sealed(row(4))}, need: ledger.Evidence, in: 4},
		"one of two versions":     {entries: [][]byte{a.sealed(twice)}, need: ledger.Evidence, in: 2},
		"behind an alarm":         {entries: [][]byte{a.sealed(row(1))}, alarmed: true, need: ledger.Evidence},
		"out of its sight":        {entries: [][]byte{a.sealed(reading(a.plan.Members(7)[0], 4, 7, 400))}, need: ledger.Evidence, in: 4},
	} {
		scales := &ledger.DeletionCheck{Due: due, Ceiling: ceiling, Alarmed: func(roster.Time) bool { return tc.alarmed }, Relied: map[segment.Interval]bool{}}
		need, interval := a.NeedOf(batchOf(tc.entries...), scales)
		var relied []string
		for interval := range maps.Keys(scales.Relied) {
			relied = append(relied, fmt.Sprint(interval.Subregion, "/", interval.First))
		}
		slices.Sort(relied)
		if need != tc.need || interval.First != tc.in || tc.relied != "" && fmt.Sprint(relied) != tc.relied {
			t.Errorf("%s: the need is %d, in %v, relying on %v", name, need, interval, relied)
		}
	}
	// The ledger never takes this row, so waiting for its segment would stop deletion for good.
	distant := batchOf(a.sealed(reading(a.plan.Members(1)[0], 4, 1, 400)))
	distant.Log.Subregion = 5
	never := func(roster.Time) bool { return false }
	if need, _ := a.NeedOf(distant, &ledger.DeletionCheck{Due: due, Ceiling: ceiling, Alarmed: never, Relied: map[segment.Interval]bool{}}); need != ledger.Evidence {
		t.Errorf("a row in a distant log: the need is %d", need)
	}
	unpaged := batchOf(a.sealed(reading(a.plan.Members(7)[0], 4, 7, 400)))
	unpaged.Log.Subregion = 5
	if need, _ := a.NeedOf(unpaged, &ledger.DeletionCheck{Due: due, Ceiling: ceiling, Alarmed: never, Relied: map[segment.Interval]bool{}}); need != ledger.Evidence {
		t.Errorf("a row that its log can have heard, out of the ledger's sight: the need is %d", need)
	}
}

func TestALogTellsOnlyOfWhatItCanHaveHeardButInVersion1(t *testing.T) {
	for _, tc := range []struct {
		log      int
		version1 bool
		claims   int
	}{{5, false, 3}, {6, false, 0}, {6, true, 3}} {
		a := accountOf(t, sealingPlan(t))
		if tc.version1 {
			oldrules.Version1(a.Ledger, a.plan, nil)
		}
		row, claims := reading(a.id, 2, 2, 400), 0
		b := batchOf(a.sealed(row), a.carrying(a.id+1, 2, row), a.recalling(3, row))
		b.Log.Subregion = tc.log
		for _, v := range a.Verify(b) {
			if claims += len(v.Earlier) + len(v.Witnessed); v.HasReading {
				claims++
			}
		}
		if claims != tc.claims {
			t.Errorf("%+v: %d claims are taken", tc, claims)
		}
	}
}

func TestEvidenceIsSpentOnceASegmentHasTheBatchItself(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	var batches []*signedlog.Batch
	for _, p := range []roster.Period{0, 2, 3} {
		batches = append(batches, batchOf(a.sealed(reading(a.plan.Members(7)[0], p, 7, 400))))
	}
	for _, b := range batches[:2] {
		a.adopt(&segment.Segment{Interval: segment.IntervalAt(a.plan, 2, a.Verify(b)[0].Period), Batches: []codec.Signed{b.Signed}})
	}
	a.restart()
	scales := &ledger.DeletionCheck{Due: 9, Ceiling: 9, Alarmed: func(roster.Time) bool { return false }, Relied: map[segment.Interval]bool{}}
	for i, want := range []ledger.Need{ledger.Spent, ledger.Spent, ledger.Evidence} {
		if need, interval := a.NeedOf(batches[i], scales); need != want || !scales.Relied[interval] {
			t.Errorf("batch %d: the need is %d, relying on %v", i, need, scales.Relied)
		}
	}
}

// The ledger never takes such a band, so waiting for its segment would stop deletion for good.
func TestABandFarAheadOfItsReportDoesNotKeepItsBatchUnsealed(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	far := 2 + roster.Period(90*time.Minute/a.plan.Period)
	band := reading(a.id, far, 2, 900)
	for name, entry := range map[string][]byte{"its own": a.recalling(2, band), "a neighbour's": a.carrying(a.id+1, 2, band)} {
		on := &ledger.DeletionCheck{Due: far + 1, Ceiling: far + 9, Alarmed: func(roster.Time) bool { return false }, Relied: map[segment.Interval]bool{}}
		if need, _ := a.NeedOf(batchOf(entry), on); need != ledger.Evidence {
			t.Errorf("%s: the need is %d", name, need)
		}
	}
}
