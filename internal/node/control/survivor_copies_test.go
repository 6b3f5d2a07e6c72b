package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// The lost network had sealed, so the survivor must log its last readings again. The runbook has it switched off once all copies count.
func TestASurvivorMayBeSwitchedOffOnceItsNodeHasAllItsCopies(t *testing.T) {
	for control := range 2 {
		t.Run(center(control).String(), func(t *testing.T) {
			t.Parallel()
			lost := running(t, sealsSoon)
			backup, all := lost.saved(), lost.above80(2)
			lost.run(2 * sealedWithin)
			all.Values, all.From, all.To = roster.AllValues, lost.now.Add(-2*sealedWithin), lost.now.Add(-lost.plan.Lag)
			all.Watermark = all.To
			want, survivor := len(lost.askAt(0, all).Readings), lost.disks[store(2)]

			b := lost.beginEra(lost.plan, true)
			b.restoreBut(message.Addr{}, backup)
			namesake := b.control(control).Nodes(b.now)[2].Incarnation
			b.startInEra(store(2), survivor)
			waiting := func(n api.Node) bool { return n.State != api.StateUp || n.Copies < 3 || n.Incarnation == namesake }
			for end := b.now.Add(10 * time.Minute); slices.ContainsFunc(b.control(control).Nodes(b.now)[2:3], waiting); b.run(step) {
				if b.now > end {
					t.Fatalf("it never has its copies: %+v", b.control(control).Nodes(b.now))
				}
			}
			b.startInEra(store(2), disk.NewMemory())
			b.run(2 * time.Minute)
			if got := len(b.askAt(control, all).Readings); got != want || want == 0 {
				t.Errorf("of %d readings, %d are back", want, got)
			}
		})
	}
}
