package control

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

func TestBackupsAreAskedToRelayOnlyWhileThePrimaryKeepsBatchesBack(t *testing.T) {
	for name, tc := range map[string]struct {
		// from is who is first with each batch, and apart the time after each.
		from          []int
		apart, queued time.Duration
		asked         bool
	}{
		"the primary is first": {from: []int{2, 2, 2}},
		"one push is lost":     {from: []int{2, 1, 2}},
		"two are kept back":    {from: []int{1, 2, 3}, asked: true},
		"long ago":             {from: []int{1, 3, 2}, apart: relayFor / 2},
		"far apart":            {from: []int{1, 2, 2, 3}, apart: relayFor / 2},
		"its link is full":     {from: []int{1, 3}, queued: time.Second},
	} {
		r, parent := newRig(t), root
		r.link(r.primary, tc.queued)
		for _, from := range tc.from {
			b := r.child(parent)
			r.push(from, b)
			r.after(tc.apart)
			parent = b.Head
		}
		for index := range 5 {
			var want message.Neighbours
			if tc.asked && (index == 1 || index == 3) {
				want = want.With(2 - index)
			}
			if got := r.layout.node(index).relays(r.now()); got != want {
				t.Errorf("%s: storage %d is asked for %b, want %b", name, index, got, want)
			}
		}
	}
}

func TestNobodyWaitsForWhatOnlyAProvenCheatNames(t *testing.T) {
	hide := func(s *signedlog.Statement) { s.Incarnation, s.Rows = live, nil }
	for name, tc := range map[string]struct {
		honest bool
		then   func(*rig)
		waits  bool
	}{
		"a cheat":            {then: func(*rig) {}},
		"an honest primary":  {honest: true, then: func(*rig) {}, waits: true},
		"since restarted":    {then: func(r *rig) { r.primary.incarnation++ }, waits: true},
		"yet to reply":       {then: func(r *rig) { r.primary.replied-- }, waits: true},
		"a backup is down":   {then: func(r *rig) { r.layout.node(1).down = true }, waits: true},
		"a backup lags":      {then: func(r *rig) { r.sub.holders[2].lagging = true }, waits: true},
		"a backup is unread": {then: func(r *rig) { r.sub.holders[2].fresh = 0 }, waits: true},
	} {
		r, ready := newRig(t), false
		r.link(r.primary, 0)
		b := r.log(readingOf(21, 59))
		r.auditor.audit(r.sub)
		if tc.honest {
			r.answerAll()
		} else {
			r.answerAll(hide)
		}
		round := r.Begin(r.now(), r.pressure(50, 50), func() { ready = true }).round
		r.claims(0, r.child(b.Head)).node.replied = round
		r.sub.holders[1].fresh, r.sub.holders[2].fresh = round, round
		tc.then(r)
		if r.assessor.settle(r.sub); ready == tc.waits {
			t.Errorf("%s: ready is %v", name, ready)
		}
	}
}
