package paths

// A backhaul in a storm loses about 6 in 100 of the probes, there or back.
const (
	lossOver = 16
	heavy    = 0.2
)

// Loss is the share of about the last lossOver replies whose probe followed a lost one. It goes by
// the nodes that answer, so dead ones add nothing, and it needs no replica to compare with.
type Loss struct{ share float64 }

// Replied takes a reply, and how many earlier probes of that node it has left unanswered.
func (l *Loss) Replied(passed int) { l.share += (float64(min(passed, 1)) - l.share) / lossOver }

// Heavy reports whether a sound node can seem to be down for seconds.
func (l *Loss) Heavy() bool { return l.share > heavy }
