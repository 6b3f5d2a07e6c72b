package catchup

import (
	"time"

	"example.com/levee/internal/proto/steady"
)

// An empty control process is away for as long as it copies a replica's store. It gives
// the copy up once reading the logs would let it answer sooner.
const (
	// CopyRate is the most bytes a second that a replica sends, which takes a fraction of one core.
	CopyRate = 250_000_000
	// slowestCopy is about the rate at which logs can be read and checked.
	slowestCopy = 8_000_000
	// longestCopy is about how long a full shard's logs take. A store grows with its age, and they do not.
	longestCopy = 2 * time.Minute
)

// CopyDeadline returns by when more must come of a store of some size, of which so
// many bytes had come at a given time. Both times count from the offer of the copy.
func CopyDeadline(size, received int64, at time.Duration) time.Duration {
	rate := max(slowestCopy, float64(size)/longestCopy.Seconds())
	return steady.Lapse + min(at, time.Duration(float64(received)/rate*float64(time.Second)))
}
