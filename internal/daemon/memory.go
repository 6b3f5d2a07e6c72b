package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"example.com/levee/internal/platform/bell"
)

// usualMemory is room for a full shard's ledger, all the answers that the gate admits, and some thousands of connections.
const usualMemory = 480 << 20

// limitMemory has garbage collected early enough to keep a control process within
// usualMemory, where by default it would grow to twice what is in use. If more is
// in use the limit gives way, or the process would do nothing but collect.
func limitMemory(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	for ; ctx.Err() == nil; <-bell.Next(250 * time.Millisecond) {
		if limit := max(usualMemory, neededMemory()); limit != debug.SetMemoryLimit(-1) { // setting it stops the world for a moment
			debug.SetMemoryLimit(limit)
		}
	}
}

// neededMemory returns a limit under which the heap can grow by half between two collections. The limit also
// counts what no collection frees: stacks, the runtime's own tables, and the holes between objects.
func neededMemory() int64 {
	const grain = 16 << 20
	m := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(m)
	live, fixed := m[0].Value.Uint64(), m[1].Value.Uint64()
	for _, part := range m[2:] {
		fixed -= part.Value.Uint64()
	}
	return int64((fixed+live*3/2)/grain+1) * grain
}
