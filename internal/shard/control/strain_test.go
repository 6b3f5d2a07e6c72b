package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// The rig is control 1, and follows control 0 for storage 2 until that one's words come a second late.
func TestAReplicaTakesTheLeadOnlyFromOneThatIsWorseOff(t *testing.T) {
	const short = 3 * time.Second
	for name, tc := range map[string]struct {
		own, ownBefore, theirs time.Duration
		takesOver              bool
	}{
		"the leader's link is slow":             {takesOver: true},
		"the leader is short of CPU":            {theirs: short, takesOver: true},
		"both are":                              {own: short, theirs: short},
		"only the follower is":                  {own: short},
		"the follower was too, while it led":    {ownBefore: short, theirs: short},
		"it was, but the leader's link is slow": {ownBefore: short, takesOver: true},
	} {
		r := newRig(t, func(c *roster.Config) { c.Replicas = 2 })
		o := r.Options
		o.Index, o.Revisions = 1, nil
		r.open(o)
		r.probes.deadline.Slack = tc.ownBefore / 4
		r.peers.announce()
		r.probes.deadline.Slack = tc.own / 4
		for _, late := range []time.Duration{0, time.Second, time.Second, time.Second, time.Second} {
			r.after(time.Second)
			word := message.Leading{Ready: true, Nodes: []byte{4}, Grace: tc.theirs}
			word.Clock.Echo, word.Clock.Now = r.steady().Add(-late), r.now()
			if r.Receive(r.now(), message.ControlAddr(0), &message.Message{Leading: &word}); late == 0 && r.primary.leader == nil {
				t.Fatalf("%s: it does not follow at first", name)
			}
		}
		if (r.primary.leader == nil) != tc.takesOver {
			t.Errorf("%s: it takes over: %v", name, r.primary.leader == nil)
		}
	}
}

func TestAProcessWhoseBeatsAreFewStillProbesEachNodeWithinALapse(t *testing.T) {
	r := newRig(t)
	r.probes.deadline.Grace = func() time.Duration { return steady.Lapse }
	probedAt := r.steady()
	for range 3 * beats {
		r.after(heartbeat)
		r.sent = nil
		r.Tick(r.now())
		for _, m := range slices.Clone(r.sent) {
			if m.Probe != nil {
				r.tell(m.to, message.Message{Status: &message.Status{Serial: m.Probe.Serial, Now: r.now(), Trouble: message.Well}})
			}
			if m.Probe != nil && m.to == 2 {
				probedAt = r.steady()
			}
		}
		if r.steady().Sub(probedAt) >= steady.Lapse {
			t.Fatal("storage 2 would count itself cut off")
		}
	}
}
