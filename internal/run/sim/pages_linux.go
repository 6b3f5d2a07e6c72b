package sim

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugeHeap is enough for the sensors of a full network, and its first minutes.
const hugeHeap = 2 << 30

// PreferHugePages asks the kernel to back the process's next two gigabytes of heap
// with huge pages. A large network touches its sensors at random, and otherwise
// spends much of its time walking page tables. Go has no setting for this, so
// the advice is given on a block that is then left to the heap.
func PreferHugePages() {
	_ = unix.Madvise(make([]byte, hugeHeap), unix.MADV_HUGEPAGE) // only advice
	runtime.GC()
}
