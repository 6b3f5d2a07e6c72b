package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/segment"
)

// Once the copy is whole again, nothing can show that it was not.
func TestAnAlteredCopyIsReportedThoughItsFinderRestartsAtOnce(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	b.run(sealedWithin)
	copies, id := segment.Store{Disk: b.disks[store(3)]}, b.segments(store(3), 2, 0)[0]
	copies.Put(id, append([]byte{0}, copies.Get(id)[1:]...))
	for began := b.now; !id.Names(copies.Get(id)); b.run(step) {
		if b.now.Sub(began) > 10*time.Minute {
			t.Fatal("the copy is never repaired")
		}
	}
	for c := range 2 {
		b.start(center(c), b.afterPowerCut(center(c)))
	}
	if b.run(10 * time.Second); len(b.alarmsOfKind(api.Disk)) != 1 {
		t.Errorf("the alarms are %+v", b.alarms(0))
	}
}
