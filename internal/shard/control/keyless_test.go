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

// growing returns a network whose revisions add subregion 5, and the root's key. Release 0.3.0 took no turn for that.
func growing(t *testing.T, inTurn bool) (*bench, *ecdsa.PrivateKey) {
	t.Helper()
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	b := running(t, oneReplica)
	b.book = revision.NewBook(revision.Signers{Root: &key.PublicKey, Authority: b.authority.Key()})
	change := revision.Change{Amend: &roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 1, Sensors: perSubregion, From: b.plan.PeriodAt(b.now) + 2}}}
	if inTurn {
		change.Turn = new(revision.Turn)
	}
	if err := b.book.Revise(key, nil, change); err != nil {
		t.Fatal(err)
	}
	return b, key
}

// The settlement comes with the first change of a setting, and says what 0.5.0 signed too.
func TestSettlingTheGrowthOfAnEarlierReleaseChangesNoPastAnswer(t *testing.T) {
	t.Parallel()
	b, key := growing(t, false)
	b.addSubregion5(b.start)
	b.runGrown(5 * time.Minute)
	added := b.above80(5)
	added.From, added.To = b.plan.StartOf(5), b.now.Add(-b.plan.Lag)
	b.expect(b.askAt(0, added), api.Complete, 0, 0)
	if err := b.book.Revise(key, nil, b.book.State().Settlement(b.plan, b.now)); err != nil {
		t.Fatal(err)
	}
	b.runGrown(time.Minute)
	b.expect(b.askAt(0, added), api.Complete, 0, 0)
}

// Subregion 5 is added, and the command breaks off for five minutes before it settles that.
func TestAddedSensorsOweNothingUntilTheyHaveKeys(t *testing.T) {
	t.Parallel()
	b, key := growing(t, true)
	book := b.book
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
