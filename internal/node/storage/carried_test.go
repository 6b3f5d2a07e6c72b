package storage_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
)

func TestCarriedDigestsCrossTheLinkOnceAndStandbysCannotCrowdThemOut(t *testing.T) {
	r := newRig(t)
	r.lead()
	first := report.Carried{1}
	for i := range 5000 {
		r.node.Carry(r.now, []report.Carried{report.Carried{2, byte(i), byte(i >> 8)}.Marked(true)})
	}
	r.node.Carry(r.now, []report.Carried{first, first, first.Marked(true)})
	r.sent, r.now = nil, r.now.Add(300*time.Millisecond)
	r.node.Tick(r.now)
	standbys, firsts := 0, 0
	for _, s := range r.sent {
		for _, c := range s.Carried {
			if c.Marked(false) == first {
				firsts++
			} else {
				standbys++
			}
		}
	}
	if firsts != 1 || standbys == 0 || standbys > 200 {
		t.Errorf("the digest went %d times, with %d standbys", firsts, standbys)
	}
}
