package admit

import (
	"math/bits"
	"time"
)

// A crowd can fill every core without making the readings late, and a query on duty then waits at each of its
// steps. So the crowd also gives way when such queries wait. See journal/crowd.md.

const (
	// mostDutyWait is how long a query on duty may wait for a core before it counts as kept waiting.
	mostDutyWait = 2 * time.Millisecond
	// mostStorageWait is the same for the replies of storage nodes, beyond what the links explain.
	mostStorageWait = 10 * time.Millisecond
	// A crowd that has kept them waiting for storage is gathered for so many samples, which is about 30 s. Then
	// it is tried again, since clients that ask as soon as they have an answer are slowed many times by that.
	gatherSamples = 600
)

// dutyWaits tells from their waits whether the queries on duty are kept waiting. Most of them must be, for most of
// the latest samples, so that neither a pause nor one dear query counts.
type dutyWaits struct {
	// These count the queries since the last sample.
	prompt, late int
	// samples has a bit for each of the latest five that had any query, which is set if most were late.
	samples uint8
	// recent counts down the samples since they were last kept waiting.
	recent int
}

func (d *dutyWaits) note(late bool) {
	if late {
		d.late++
	} else {
		d.prompt++
	}
}

// endSample reports whether they are kept waiting.
func (d *dutyWaits) endSample() bool {
	late, asked := d.late > d.prompt, d.late+d.prompt > 0
	d.prompt, d.late, d.recent = 0, 0, max(0, d.recent-1)
	if !asked {
		return false
	}
	if d.samples = d.samples << 1 & 0b11111; late {
		d.samples |= 1
	}
	if !late || bits.OnesCount8(d.samples) < 3 {
		return false
	}
	d.recent = roundsCalm
	return true
}

// lately reports whether they have been kept waiting within roundsCalm samples.
func (d *dutyWaits) lately() bool { return d.recent > 0 }
