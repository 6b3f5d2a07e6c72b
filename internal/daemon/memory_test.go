package daemon

import (
	"runtime"
	"testing"
)

// An outage's answers leave the ledger's objects among many holes. With a limit that went by the live heap alone, collections ran back to back.
func TestTheMemoryLimitLeavesRoomInAHeapFullOfHoles(t *testing.T) {
	objects := make([]*[1024]byte, 128<<10)
	for i := range objects {
		objects[i] = new([1024]byte)
	}
	for i := range objects {
		if i%4 != 0 {
			objects[i] = nil
		}
	}
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	if held, limit := m.Sys-m.HeapIdle, uint64(neededMemory()); limit < held+m.HeapAlloc/4 {
		t.Errorf("the limit is %d MB, with %d MB live and %d MB held", limit>>20, m.HeapAlloc>>20, held>>20)
	}
	runtime.KeepAlive(objects)
}
