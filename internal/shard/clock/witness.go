package clock

import "example.com/levee/internal/proto/roster"

// Servers that start together may take one wrong time from one source, or go on from the time at which they stopped.
// They then agree with each other and with all that is on their disks. Only a sensor's new report shows the present.

// witness is the sensors' word that the clock did not start slow.
type witness struct {
	// holds is set while more sensors have sent a fresh report that fits than one that is early, and from then on once it is settled.
	// The first reports after an outage may have waited at a relay, and fit a slow clock.
	holds, settled bool
	// since is the wall clock's reading when it came to hold.
	since roster.Time
}

func (w *witness) weigh(h *heard, wall roster.Time) {
	if holds := h.fresh > h.tooEarly; !w.settled && h.fresh != h.tooEarly && holds != w.holds {
		w.holds, w.since = holds, wall
	}
}

// endRound settles it, if it has held through a whole round of the poll, or that round has found the clock in step.
func (w *witness) endRound(began roster.Time, found Verdict) {
	if found == InStep || w.holds && w.since <= began {
		w.holds, w.settled = true, true
	}
}

// Witnessed reports whether fresh reports have fitted the wall clock since it started, and since it last jumped far back.
// Until then it can be InStep by the servers' word alone, and its present may be long past.
func (k *Keeper) Witnessed() bool { return k.witness.holds && (k.arrears.confirmed || !k.arrears.back) }

// Confirmed reports whether the wall clock is InStep, and reports have fitted it since it started, and since it last jumped far either way.
// All the servers may still have crept ahead together since: see Proven.
func (k *Keeper) Confirmed() bool {
	return k.verdict == InStep && k.Witnessed() && (k.arrears.confirmed || k.arrears.leap == 0)
}

// OutvotedByOne reports whether all that finds the clock Slow is one storage node, whose own was seen to leap ahead.
// That node's may have been set wrong. Or both machines have slept, and it has been put right.
func (k *Keeper) OutvotedByOne() bool {
	return k.verdict == Slow && k.mayHaveStopped && !k.jumped && k.votes[Slow] == 1 && !k.peersSay().verdict.Wrong() && !k.heard.early() && !k.sensors.verdict.Wrong()
}

// Proven returns the latest time that the sensors' reports show to be no further ahead than a clock in step may be.
func (k *Keeper) Proven() roster.Time { return k.proven.Add(Tolerance) }
