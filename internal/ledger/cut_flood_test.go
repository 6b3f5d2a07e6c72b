package ledger

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// CutFlood is a flooded shard in which every fourth link has been out for three minutes. Half of those sensors' digests are carried.
type CutFlood struct {
	*reporting
	cut bool
}

// NewFlood returns one whose links all stay.
func NewFlood(tb testing.TB, subregions, sensors int) CutFlood {
	return CutFlood{newReporting(tb, subregions, sensors, 10*time.Minute), false}
}

func NewCutFlood(tb testing.TB, subregions, sensors int) CutFlood {
	o := NewFlood(tb, subregions, sensors)
	o.cut = true
	for range 6 {
		o.Pass(30 * time.Second)
	}
	return o
}

func (o CutFlood) Pass(d time.Duration) {
	var all []Verified
	var carried []report.Digest
	for o.now = o.now.Add(d); ; o.next++ {
		slot := roster.Slot{Sensor: o.byPhase[o.next%len(o.byPhase)], Period: roster.Period(o.next / len(o.byPhase))}
		if o.plan.TimeOf(slot) > o.now.Add(-500*time.Millisecond) {
			break
		}
		t := reports(o.plan, o.r, slot)
		t.Value, t.X = 900, uint8(slot.Sensor*37)
		if home, _ := o.plan.Home(slot.Sensor); home%4 != 1 || !o.cut {
			all = append(all, t)
		} else if o.r.IntN(2) == 0 {
			carried = append(carried, report.Digest{Claim: t.Claim(o.plan)})
		}
	}
	o.Enter(all)
	o.EnterCarried(carried)
}

// Alarming asks for all that is, over ten minutes.
func (o CutFlood) Alarming() query.Query {
	q := o.query(10 * time.Minute)
	q.Values.Min, q.Watermark = 801, o.now.Add(-o.plan.Lag)
	return q
}

func (o CutFlood) Plan() *roster.Plan { return o.plan }

// AppendParts replaces an answer with that to a query.
func (o CutFlood) AppendParts(a *api.Answer, q query.Query) {
	q.EmptyAnswerIn(a)
	for _, s := range q.Subregions {
		o.AppendPart(a, q, s, sound)
	}
}
