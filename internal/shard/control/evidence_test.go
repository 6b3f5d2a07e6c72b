package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
)

func TestEachVersionOfASlotHasItsOwnWitnesses(t *testing.T) {
	b := running(t)
	first := b.skip(21)
	second := b.reading(21, first.Period, 2*alarming)
	b.witness(first, 22, 23)
	b.witness(second, 23, 24, 25)
	b.run(time.Second)
	versions := b.control(0).Evidence(first.Slot)
	if len(versions) != 2 || !slices.Equal(versions[0].Witnesses, []int{22, 23}) || *versions[0].Band[0] != 80 ||
		!slices.Equal(versions[1].Witnesses, []int{23, 24, 25}) || *versions[1].Band[0] != 150 {
		t.Errorf("got %+v", versions)
	}
}

func TestAWithheldGapHasItsValueAndWitnesses(t *testing.T) {
	b := running(t)
	b.lie(2, hideAlarming)
	r := b.skip(21)
	b.witness(r, 22)
	b.hear(2, r)
	b.witness(r, 23)
	b.run(b.plan.Lag)
	b.witness(r, 24) // after the proof
	b.start(center(1), disk.NewMemory())
	b.run(5 * time.Second)
	for c := range 2 {
		if gap := b.expect(b.askAt(c, b.above80(2)), api.Suspect, 1, 1).Gaps[0]; gap.Witnesses != 3 || *gap.Value != alarming.Float() {
			t.Errorf("control %d: %+v", c, gap)
		}
	}
}
