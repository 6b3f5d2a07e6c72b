package standby

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/steady"
)

func TestAVigilEndsOnlyForALastingCall(t *testing.T) {
	const nodes, from, never = 10, time.Minute, time.Duration(0)
	for name, c := range map[string]struct {
		// So many nodes call from the first minute on, for so long.
		calls        int
		lasts        time.Duration
		replicaHeard bool
		pausedFor    time.Duration
		want         time.Duration
	}{
		"most call":                         {calls: 6, lasts: time.Hour, want: Patience},
		"most call, and a replica is heard": {calls: 6, lasts: time.Hour, replicaHeard: true, want: LongPatience},
		"a replica reaches them in time":    {calls: 10, lasts: 20 * time.Second, replicaHeard: true, want: never},
		"a tower is lost":                   {calls: 5, lasts: time.Hour, replicaHeard: true, want: never},
		"few are left to call":              {calls: 2, lasts: time.Hour, want: LongPatience},
		"one captured node calls":           {calls: 1, lasts: time.Hour, want: never},
		"the standby was paused too":        {calls: 10, lasts: 70 * time.Second, pausedFor: time.Minute, want: never},
		"and the replicas do not come back": {calls: 10, lasts: time.Hour, pausedFor: time.Minute, want: time.Minute + Settling},
	} {
		v, woke := NewVigil(steady.Start, nodes), never
		for since := -from; since < 5*time.Minute && woke == never; since += time.Second {
			now := steady.Start.Add(from + since)
			if since >= 0 && since < c.pausedFor {
				continue
			}
			for place := 0; place < c.calls && since >= 0 && since < c.lasts; place++ {
				v.Call(now, place)
			}
			if c.replicaHeard {
				v.HearReplica(now)
			}
			if v.Review(now) {
				woke = since
			}
		}
		if woke != c.want {
			t.Errorf("%s: it wakes after %v, want %v", name, woke, c.want)
		}
	}
}
