package control_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// Subregion 5 is added, and the command breaks off for five minutes before it settles that.
func TestAddedSensorsOweNothingUntilTheyHaveKeys(t *testing.T) {
	t.Parallel()
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	b := running(t, oneReplica)
	book := revision.NewBook(revision.Signers{Root: &key.PublicKey, Authority: b.authority.Key()})
	growth := roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 1, Sensors: perSubregion, From: b.plan.PeriodAt(b.now) + 2}}
	if err := book.Revise(key, nil, revision.Change{Amend: &growth}); err != nil {
		t.Fatal(err)
	}
	b.book = book
	b.addSubregion5(b.start)
	b.run(5 * time.Minute)
	next, added := b.above80(4), b.above80(5)
	next.From, added.From = b.plan.StartOf(5), b.plan.StartOf(5)
	next.To, added.To = b.now.Add(-b.plan.Lag), b.now.Add(-b.plan.Lag)
	if a := b.askAt(0, next); a.Label != api.GapsExplained {
		t.Fatalf("while nobody knows whether they have keys, next door is %+v", a.Subregions)
	}

	if err := book.Revise(key, nil, book.State().Settlement(b.plan, b.now)); err != nil {
		t.Fatal(err)
	}
	keyed, dead := b.now, b.plan.Members(5)[1]
	b.mute[dead] = true
	b.run(b.plan.Period)
	b.runGrown(time.Minute)
	for _, when := range []string{"at first", "on an empty disk"} {
		b.expect(b.askAt(0, next), api.Complete, 0, 0)
		b.expect(b.askAt(0, added), api.Unavailable, 0, 0)
		since := b.above80(5)
		since.From = keyed
		if gaps := b.askAt(0, since).Gaps; len(gaps) != 1 || gaps[0].Sensor != int(dead) || gaps[0].From.UTC().Sub(keyed.Stamp().UTC()) > b.plan.Period {
			t.Errorf("%s, the gaps since they have keys are %+v", when, gaps)
		}
		b.start(center(0), disk.NewMemory())
		b.runGrown(30 * time.Second)
	}
}
