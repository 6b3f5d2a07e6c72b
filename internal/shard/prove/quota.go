package prove

import "example.com/levee/internal/proto/roster"

// A captured sensor can say something new of a window without end, and a captured node can put each in a batch of junk.
// So what one sensor says of one period brings only so many batches into a proof. The Authority vouches for what the rest add.
const (
	// versionsQuota is enough to show that a sensor has given two versions.
	versionsQuota = 2
	// othersQuota allows for a witness that tells of a period in several reports, and for a report that several nodes log.
	othersQuota = 16
)

// cause is why a batch is wanted: what a sensor says of a period.
type cause struct {
	by     roster.SensorID
	period roster.Period
	// version is set for a version of its own reading that the proof lacks.
	version bool
}

// quota counts the batches that each cause has brought.
type quota struct {
	used map[cause]int
	// exceeded is set once a batch has been left out.
	exceeded bool
}

func (q *quota) admits(c cause) bool {
	q.used[c]++
	over := q.used[c] > othersQuota || c.version && q.used[c] > versionsQuota
	q.exceeded = q.exceeded || over
	return !over
}
