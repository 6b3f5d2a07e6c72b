package storage_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// The link is ordered, so a lost packet holds up all behind it until it is sent again.
func TestASlowLossyLinkIsNoCutFromTheBackups(t *testing.T) {
	const trip, resend, loss, step = 600 * time.Millisecond, 900 * time.Millisecond, 0.06, 50 * time.Millisecond
	type pong struct {
		due, ping roster.Time
	}
	r, dice := newRig(t), rand.New(rand.NewPCG(1, 2))
	links := map[message.Addr][]pong{}
	run := func(d time.Duration, cut bool) (troubled int) {
		for end := r.now.Add(d); r.now < end; {
			r.sent = nil
			r.node.Hear(r.now, nil) // the radio is well
			r.wait(step, center)
			for _, s := range r.sent {
				due := r.now.Add(trip)
				for wait := resend; dice.Float64() < loss; wait *= 2 {
					due = due.Add(wait)
				}
				if s.Ping != 0 && !cut {
					links[s.to] = append(links[s.to], pong{due, s.Ping})
				}
			}
			for backup, queue := range links {
				for ; len(queue) > 0 && queue[0].due <= r.now; queue = queue[1:] {
					r.tell(backup, message.Message{Pong: queue[0].ping})
				}
				links[backup] = queue
			}
			if r.status().Trouble != message.Well {
				troubled++
			}
		}
		return troubled
	}
	run(5*time.Second, false)
	if troubled := run(time.Hour, false); troubled*1000 > int(time.Hour/step) {
		t.Errorf("it was in trouble for %v of an hour", time.Duration(troubled)*step)
	}
	run(3*time.Second+2*trip, true)
	r.tell(store(2), message.Message{Pong: r.now.Add(time.Hour)})
	if trouble := r.status().Trouble; trouble != message.NoBackup {
		t.Errorf("after the cut its trouble is %v", trouble)
	}
}

func TestNoOneClockMakesANodeRefuseAReport(t *testing.T) {
	r := newRig(t)
	r.tell(center, message.Message{Probe: &message.Probe{Now: r.now.Add(-5 * time.Hour)}})
	if r.log(r.reading(self, 0)) == nil {
		t.Error("it refused a report on a slow control process's word")
	}
}

func TestAStepBackMayHideAPause(t *testing.T) {
	r := newRig(t)
	r.confirm(r.log(r.reading(self, 0)))
	if trouble := r.status().Trouble; trouble != message.Well {
		t.Fatalf("before the step its trouble is %v", trouble)
	}
	r.now = r.now.Add(-time.Hour)
	if r.status().Trouble == message.Well {
		t.Error("it still trusts contacts of unknown age")
	}
}
