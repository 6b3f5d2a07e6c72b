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
	"example.com/levee/internal/shard/control"
)

// A process whose disk has been replaced takes its plan from the machine's share, which may have growth that no book has.
func TestAProcessGoesBackFromGrowthWhoseClaimHasLapsed(t *testing.T) {
	t.Parallel()
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	b := restoredBench{bench: running(t)}
	b.era = revision.NewBook(revision.Signers{Root: &key.PublicKey, Authority: b.authority.Key()})
	first := b.plan
	grown := first.Under([]roster.Amendment{{Edition: 1, Growth: &roster.Growth{Subregions: 2, Sensors: perSubregion, From: first.PeriodAt(b.now) + 2}}})
	if err := b.era.Revise(key, nil, revision.NewClaim(grown)); err != nil {
		t.Fatal(err)
	}
	for _, who := range b.order {
		b.startInEra(who, b.disks[who])
	}
	b.plan = grown
	b.startInEra(center(0), disk.NewMemory())
	b.plan = first
	b.run(3 * time.Minute)
	if _, err := control.Open(b.now, control.Options{Plan: first, Authority: b.authority, Revisions: b.era, Disk: b.disks[center(0)].Copy(0)}); err == nil {
		t.Fatal("the store goes back while the growth is undecided")
	}
	claim, _ := b.era.State().OpenClaim()
	if err := b.era.Revise(b.authority.Signer(), nil, revision.Change{Lapse: &claim}); err != nil {
		t.Fatal(err)
	}
	b.startInEra(center(1), b.disks[center(1)])
	for limit := b.now.Add(time.Minute); !b.control(0).MustReopen(b.now); b.run(time.Second) {
		if b.now > limit {
			t.Fatal("it goes on under the void growth")
		}
	}
	b.startInEra(center(0), b.disks[center(0)])
	b.run(time.Minute)
	for c := range 2 {
		b.expect(b.askAt(c, b.above80(4)), api.Complete, 0, 0)
	}
	b.addSubregion5(b.start)
	b.runGrown(time.Minute)
	b.expect(b.ask(5), api.Complete, 0, 0)
}
