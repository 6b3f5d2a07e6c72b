package ledger_test

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// longHistory is 35 sealed days, in which one sensor has one reading an hour. It counts the segments that are read.
type longHistory struct {
	*ledger.Ledger
	*disk.Memory
	t       *testing.T
	plan    *roster.Plan
	now     roster.Time
	sensor  roster.SensorID
	decoded int
}

const sealedHours = 35 * 24

func (h *longHistory) Get(key []byte) []byte {
	if key[0] == 'S' {
		h.decoded++
	}
	return h.Memory.Get(key)
}

func newLongHistory(t *testing.T) *longHistory {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 3))
	if err != nil {
		t.Fatal(err)
	}
	h := &longHistory{Memory: disk.NewMemory(), t: t, plan: plan, now: plan.PeriodStart((sealedHours + 4) * plan.IntervalPeriods()), sensor: plan.Members(1)[0]}
	h.reopen()
	for hour := range sealedHours {
		h.Enter([]ledger.Verified{h.reading(hour, 400)})
	}
	h.seal()
	h.reopen()
	return h
}

func (h *longHistory) reopen() {
	var err error
	if h.Ledger, err = ledger.Open(h.now, h.plan, h, keys.Authority{}, roster.Span{Last: 2}); err != nil {
		h.t.Fatal(err)
	}
	h.decoded = 0
}

func (h *longHistory) seal() {
	for _, interval := range h.Unsealed(1, roster.MaxPeriods) {
		adopt(h.Ledger, h.Memory, h.now, h.Draft(interval))
	}
	h.Checkpoint(h.now)
}

func (h *longHistory) reading(hour int, v roster.Value) ledger.Verified {
	return reading(h.sensor, roster.Period(hour)*h.plan.IntervalPeriods(), 1, v)
}

// batch has a small report from each of some hours.
func (h *longHistory) batch(first, count int, v roster.Value, key *keys.MAC) *signedlog.Batch {
	var entries [][]byte
	for i := range count {
		entries = append(entries, h.reading((first+i)%sealedHours, v).Encode(h.plan, key))
	}
	return signedlog.Sign(keys.Authority{}.Storage(1).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 1}, Parent: signedlog.Head{Incarnation: 1}, Entries: entries})
}

func (h *longHistory) own() *keys.MAC { return keys.Authority{}.Ring().For(h.sensor) }

func (h *longHistory) rowsIn(hour int) int {
	a, taken := new(api.Answer), h.plan.TimeOf(h.reading(hour, 0).Slot)
	h.AppendPart(a, query.Query{Kind: h.plan.Kind(h.sensor), Values: roster.AllValues, From: taken - 1, To: taken, Watermark: h.now}, 1, ledger.Standing{Facts: availability.Sound()})
	return len(a.Readings)
}

func TestReportsFromEverySealedHourHaveEachDecodedOnlyOnce(t *testing.T) {
	h := newLongHistory(t)
	for first := 0; first < 4*sealedHours; first += 420 {
		bands := h.reading(sealedHours, 400)
		for i := range 100 {
			bands.Earlier = append(bands.Earlier, h.reading((first+7*i)%sealedHours, 400).Claim(h.plan))
		}
		if conflicts := h.Enter(append(h.Verify(h.batch(first, 420, 400, h.own())), bands)); len(conflicts) > 0 {
			t.Fatalf("repeats of sealed readings show the conflicts %v", conflicts)
		}
	}
	if h.decoded > sealedHours {
		t.Errorf("%d sealed hours had %d segments decoded", sealedHours, h.decoded)
	}
	if conflicts := h.Enter(h.Verify(h.batch(0, 100, 900, h.own()))); len(conflicts) != 100 {
		t.Errorf("100 second versions show %d conflicts", len(conflicts))
	}
	h.now = h.plan.PeriodStart(2 * sealedHours * h.plan.IntervalPeriods())
	h.seal()
	for _, when := range []string{"once sealed", "after a restart"} {
		if second, only := h.rowsIn(3), h.rowsIn(200); second != 2 || only != 1 {
			t.Errorf("%s, a slot of two versions has %d rows, and a slot of one has %d", when, second, only)
		}
		h.reopen()
	}
}

func TestABatchIsPreparedALittleAtATimeAndNotForForgeries(t *testing.T) {
	h := newLongHistory(t)
	if _, ready := h.Prepare(h.batch(0, 500, 400, keys.NewMAC(keys.Secret{7})), 32); !ready || h.decoded > 0 {
		t.Errorf("forgeries had %d segments decoded; ready is %v", h.decoded, ready)
	}
	b := h.batch(0, 500, 400, h.own())
	for ready := false; !ready; {
		var done int
		before := h.decoded
		if done, ready = h.Prepare(b, 32); done == 0 || done > 32 || h.decoded-before != done {
			t.Fatalf("one call did %d steps, and decoded %d segments", done, h.decoded-before)
		}
	}
	if h.Enter(h.Verify(b)); h.decoded != 500 {
		t.Errorf("reports from 500 hours had %d segments decoded", h.decoded)
	}
}

func TestALoggedBatchFromEverySealedHourIsCheckedALittleAtATime(t *testing.T) {
	h := newLongHistory(t)
	on := &ledger.DeletionCheck{Due: sealedHours * h.plan.IntervalPeriods(), Ceiling: h.Ceiling(h.now), Alarmed: func(roster.Time) bool { return false }, Relied: map[segment.Interval]bool{}}
	if need, _ := h.NeedOf(h.batch(0, 500, 900, keys.NewMAC(keys.Secret{7})), on); need != ledger.Spent || h.decoded > 4 {
		t.Errorf("forgeries have the need %d, after %d segments were decoded", need, h.decoded)
	}
	for value, want := range map[roster.Value]ledger.Need{400: ledger.Spent, 900: ledger.Unsealed} {
		for first := true; first || on.Unfinished; first = false {
			before := h.decoded
			need, _ := h.NeedOf(h.batch(0, 500, value, h.own()), on)
			if h.decoded-before > 32 || h.decoded > 1000 || on.Unfinished && need != ledger.Unsealed || !on.Unfinished && need != want {
				t.Fatalf("the value %d has the need %d, after %d segments were decoded, and %d in all", value, need, h.decoded-before, h.decoded)
			}
		}
	}
}
