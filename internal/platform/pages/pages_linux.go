package pages

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHuge advises the kernel about the heap's next bytes, up to half the machine's memory. Go has no
// setting for this, so the advice is given on blocks that are never touched, and are then left to the heap.
func preferHuge(bytes uint64) {
	// The first block may overlap memory that has been used, and Go then clears all of it.
	const block = 32 << 20
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	bytes = min(bytes, uint64(machine.Totalram)*uint64(machine.Unit)/2) //nolint:unconvert // Totalram has 32 bits on some systems
	blocks := make([][]byte, bytes/block)
	for i := range blocks {
		blocks[i] = make([]byte, block)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // only advice
	}
	clear(blocks)
	debug.FreeOSMemory()
}
