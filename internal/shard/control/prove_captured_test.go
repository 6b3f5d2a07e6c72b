package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestAProofHoldsWhicheverOfTwoPlacesCameFirst(t *testing.T) {
	b := running(t)
	west := b.skip(21)
	east := *west
	west.Subregion, west.X, east.X = 1, 0, 255
	b.mute[21] = true
	b.hear(2, &east)
	b.run(5 * time.Second)
	b.hear(1, west)
	b.run(2 * time.Minute)
	b.proven(b.plan.Start, b.now.Add(-b.plan.Lag))
}

func TestAProofHoldsWhicheverOfManyVersionsCameFirst(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	for i := range roster.Value(32) {
		r.Value = alarming + i
		b.hear(2, r)
	}
	b.run(5 * time.Second)
	for _, r.Value = range []roster.Value{alarming + 100, alarming - 1} {
		b.hear(1, r) // overheard next door
	}
	b.run(time.Minute)
	b.proven(b.plan.Start, b.now.Add(-b.plan.Lag))
}

func TestJunkAndReplaysAddNothingToAProof(t *testing.T) {
	b := running(t)
	from, to := b.plan.Start, b.now.Add(-b.plan.Lag)
	_, before := b.proven(from, to)
	head := signedlog.Head{Incarnation: 1}
	for i := range 5 {
		forged := b.reading(21, 0, roster.Value(i)).Encode(b.plan, b.ring.For(0))
		batch := b.signedBy2(head, append(forged, make([]byte, report.MaxSize-len(forged))...), b.seal(b.reading(21, 0, ordinary)))
		b.push(batch, center(0))
		head = batch.Head
		b.run(time.Second)
	}
	if _, after := b.proven(from, to); len(after.Batches) > len(before.Batches)+1 {
		t.Errorf("it had %d batches, and has %d", len(before.Batches), len(after.Batches))
	}
}

// Each batch of junk also has a new version of one slot, which a captured sensor has tagged.
func TestACapturedSensorsVersionsBringNoJunkIntoAProof(t *testing.T) {
	t.Parallel()
	const junk = 5
	b := running(t)
	from, to := b.plan.Start, b.now.Add(-b.plan.Lag)
	_, before := b.proven(from, to)
	head := signedlog.Head{Incarnation: 1}
	for i := range roster.Value(junk) {
		batch := b.signedBy2(head, make([]byte, report.MaxSize), b.seal(b.reading(21, 0, alarming+i)))
		b.push(batch, center(0))
		head = batch.Head
		b.run(time.Second)
	}
	_, after := b.proven(from, to)
	if len(after.Batches) > len(before.Batches)+2 {
		t.Errorf("it had %d batches, and has %d", len(before.Batches), len(after.Batches))
	}
}

// Each proof must verify, whatever is left out of it.
func TestNothingThatACapturedSensorSaysSwellsAProofWithoutEnd(t *testing.T) {
	t.Parallel()
	const junk, allowed = 60, 20
	for name, say := range map[string]func(b *bench, i int, lost, last *report.Report) *report.Report{
		"versions, falling, and in two places": func(b *bench, i int, lost, _ *report.Report) *report.Report {
			r := b.reading(21, lost.Period, alarming+roster.Value(junk-i))
			r.X, r.Y, r.Subregion, r.Trail.Dropped = uint8(4*i), uint8(i), 2-i%8/7, 1
			return r
		},
		"bands of its own": func(b *bench, i int, lost, _ *report.Report) *report.Report {
			r, own := b.reading(21, lost.Period+1+roster.Period(i%3), ordinary), b.reading(21, lost.Period, roster.Value(100*(i%20)))
			own.Subregion = 1 + i/20
			r.HasReading, r.Earlier = false, []report.Claim{own.Claim(b.plan)}
			return r
		},
		"the same witness record in reports of many dates": func(b *bench, i int, lost, _ *report.Report) *report.Report {
			r := b.reading(21, lost.Period+roster.Period(i%8), 0)
			r.HasReading, r.X, r.Block.Plain = false, uint8(i), []report.Digest{lost.Claim(b.plan).Digest(b.ring.For(lost.Sensor))}
			return r
		},
		"replays of what bounds a silence": func(_ *bench, _ int, _, last *report.Report) *report.Report { return last },
	} {
		b := running(t)
		last := b.reading(25, b.plan.LastDue(25, b.now), ordinary)
		b.mute[25] = true
		b.run(time.Minute)
		lost := b.skip(23)
		b.witness(lost, 22)
		b.run(2 * time.Minute)
		from, to := b.plan.PeriodStart(lost.Period), b.plan.PeriodStart(lost.Period+1)-1e6
		_, before := b.proven(from, to)
		head := signedlog.Head{Incarnation: 1}
		for i := range junk {
			batch := b.signedBy2(head, make([]byte, report.MaxSize), b.seal(say(b, i, lost, last)))
			b.push(batch, center(0))
			head = batch.Head
			b.run(time.Second)
		}
		if _, after := b.proven(from, to); len(after.Batches) > len(before.Batches)+allowed {
			t.Errorf("%s: it had %d batches, and has %d", name, len(before.Batches), len(after.Batches))
		}
	}
}
