package admit

import "time"

const (
	// With fewer followers, a leader's own answers are worth more than what they cost the others.
	leastFollowers = 3
	// leastAsks is probes a second. The Authority's usual load wants half as many.
	leastAsks = 10_000
)

// SparesLeader reports whether a process should leave queries to the replicas for which it probes
// storage, since all of those wait when it is busy. asks has the probes that each has wanted within some time.
func SparesLeader(asks []int, within time.Duration) bool {
	followers, all := 0, 0
	for _, n := range asks {
		followers, all = followers+min(n, 1), all+n
	}
	return followers >= leastFollowers && float64(all) >= leastAsks*within.Seconds()
}
