package sensor

// What is worth its airtime for one sensor in trouble jams the air if all do it.
// A sensor tells the two apart by its neighbours' digests.
const (
	// floodShare of their readings, or more, are alarming in a flood.
	floodShare = 0.1
	// From deepFloodShare on, storage may be gathering them: see roster.FloodWait.
	deepFloodShare = 0.2
	// outageShare of them, or more, are pleaded for when storage is down.
	outageShare = 0.25
)

// digestCounts counts the digests heard lately. Each period takes a third off the counts.
type digestCounts struct{ heard, alarming, pleas float32 }

func (g *digestCounts) note(plea, alarming bool) {
	switch {
	case plea && !alarming:
		g.pleas++
	case plea:
	case alarming:
		g.heard, g.alarming = g.heard+1, g.alarming+1
	default:
		g.heard++
	}
}

func (g *digestCounts) fade() {
	*g = digestCounts{g.heard * 2 / 3, g.alarming * 2 / 3, g.pleas * 2 / 3}
}

func (g *digestCounts) flood() bool { return g.alarming > floodShare*g.heard }

func (g *digestCounts) deepFlood() bool { return g.alarming > deepFloodShare*g.heard }

func (g *digestCounts) outage() bool { return g.pleas > outageShare*g.heard }
