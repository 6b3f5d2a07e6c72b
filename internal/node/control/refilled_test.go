package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
)

// Otherwise it would wait for a replica that is added long afterwards.
func TestALoneReplicaHasAllItsRevisionsOnceItHasCaughtUp(t *testing.T) {
	b := running(t, oneReplica)
	b.run(time.Minute)
	b.start(center(0), disk.NewMemory())
	if !b.control(0).Refilling() {
		t.Fatal("it does not know that its disk is new")
	}
	if b.run(time.Minute); b.control(0).Refilling() {
		t.Error("it still waits for another's revisions")
	}
}
