package control_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// The survivors log the readings again in new batches, since the lost network had cut their chain.
func TestASurvivorBringsARevokedSensorsEarlierReadingsAndNoOthers(t *testing.T) {
	for name, restart := range map[string]bool{"at once": false, "though the control processes restart meanwhile": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := running(t, sealsSoon)
			backup := lost.saved()
			lost.run(sealedWithin + time.Minute)
			unsent := lost.skip(21)
			lost.hear(2, lost.skip(21))
			lost.run(30 * time.Second)
			q := lost.above80(2)
			if err := lost.revoke(21); err != nil {
				t.Fatal(err)
			}
			lost.hear(2, unsent) // too late
			lost.run(5 * time.Second)
			want := lost.askAt(0, q)
			lost.expect(want, api.GapsExplained, 1, 1)
			revisions, survivors := lost.control(0).Revisions.State().Signed(), maps.Clone(lost.disks)

			b := lost.beginEra(lost.plan, true)
			if err := b.era.Adopt(revisions...); err != nil {
				t.Fatal(err)
			}
			b.restoreBut(message.Addr{}, backup)
			for s := range b.plan.Subregions() {
				b.startInEra(store(s), survivors[store(s)])
			}
			// A captured primary signs another batch with a number from before the revocation.
			for _, r := range b.era.State().Revocations() {
				parent := r.Logged[2][0]
				parent.Seq--
				forged := signedlog.Sign(b.authority.Storage(2).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 2}, Parent: parent, Entries: [][]byte{b.seal(unsent)}})
				b.control(0).Receive(b.now, store(2), &message.Message{Stray: forged})
			}
			if b.run(90 * time.Second); restart {
				b.work = nil
				for c := range 2 {
					b.startInEra(center(c), b.afterPowerCut(center(c)))
				}
			}
			b.run(12 * time.Minute)
			for _, a := range []*api.Answer{b.askAt(1, q), b.fromStorageAlone(q)} {
				if !slices.Equal(a.Readings, want.Readings) || a.Label != want.Label || a.Totals != want.Totals {
					t.Errorf("it is %s, with %+v and %+v; it was %+v", a.Label, a.Readings, a.Totals, want.Totals)
				}
			}
			b.proven(q.From, q.To)
			b.expectNoMisbehaviour()
			for s := range 3 {
				if b.logOn(store(s+1), 2).KeepsAny() {
					t.Errorf("storage %d still keeps its strays", s+1)
				}
			}
		})
	}
}
