package sim

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// The heap gets up to hugePerCore for each run that may go on at once, and half the machine's memory.
const (
	hugeBlock   = 256 << 20
	hugePerCore = 2 << 30
	maxHuge     = 32 << 30
)

// PreferHugePages asks the kernel to back the process's heap with huge pages, as it grows.
// A network touches its sensors at random, and otherwise spends a tenth of its time walking
// page tables. Go has no setting for this, so the advice is given on blocks that are never
// touched, and are then left to the heap.
func PreferHugePages() { adviseHugePages() }

var adviseHugePages = sync.OnceFunc(func() {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	size := min(maxHuge, hugePerCore*uint64(runtime.GOMAXPROCS(0)), uint64(machine.Totalram)*uint64(machine.Unit)/2) //nolint:unconvert // Totalram has 32 bits on some systems
	blocks := make([][]byte, size/hugeBlock)
	for i := range blocks {
		blocks[i] = make([]byte, hugeBlock)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // only advice
	}
	clear(blocks)
	runtime.GC()
})
