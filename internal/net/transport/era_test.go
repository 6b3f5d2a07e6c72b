package transport

import (
	"testing"

	"example.com/levee/internal/proto/message"
)

func inEra(era int) func(*Options) {
	return func(o *Options) { o.Era = func(message.Role) int { return era } }
}

func TestOnlyACallerOfTheSameEraIsLetIn(t *testing.T) {
	const present = 5000
	for _, tc := range []struct {
		who      message.Addr
		era      int
		admitted bool
	}{{storage0, present, true}, {storage0, 0, false}, {storage0, present - 1, false}, {storage0, present + 1, false}, {control1, present, true}, {control1, 0, false}, {control1, present + 1, false}} {
		ca := must(NewCA())
		callee := start(t, ca, control0, inEra(present))
		callee.Start()
		// A copy's later certificate must not lock the real process out.
		caller := start(t, ca, tc.who, inEra(tc.era), func(o *Options) { o.Identity = must(ca.Reissue(tc.who, 7)) })
		caller.target.Store(new(callee.address()))
		c, err := caller.call(t.Context(), control0)
		if err == nil {
			c.Close()
		}
		if (err == nil) != tc.admitted {
			t.Errorf("%v of era %d: %v", tc.who, tc.era, err)
		} else if !tc.admitted {
			join(t, ca, tc.who, callee, callee.address(), inEra(present))
		}
	}
}
