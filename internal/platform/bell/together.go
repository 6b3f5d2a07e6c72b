package bell

import "time"

var origin = time.Now()

// Next is time.After for a chore that comes round. It rings at the next multiple of every since the process
// began, so that chores whose periods divide each other wake the process once between them.
func Next(every time.Duration) <-chan time.Time { return time.After(every - time.Since(origin)%every) }
