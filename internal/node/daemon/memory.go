package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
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
	inUse := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for tick := time.Tick(250 * time.Millisecond); ctx.Err() == nil; <-tick {
		metrics.Read(inUse)
		limit := max(usualMemory, int64(inUse[0].Value.Uint64()+inUse[1].Value.Uint64())*5/4)
		if limit != debug.SetMemoryLimit(-1) { // setting it stops the world for a moment
			debug.SetMemoryLimit(limit)
		}
	}
}
