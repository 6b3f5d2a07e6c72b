package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

const ms = time.Millisecond

// proberRun drives a rig's prober and its deadline by their own timers. Times are in
// milliseconds since it began.
type proberRun struct {
	*rig
	began steady.Time
	// times has when each probe in sent went.
	times []int
	// downAt is when the primary was last given up, or 0.
	downAt int
}

func newProberRun(t *testing.T, subregions int) *proberRun {
	r := newRig(t, func(c *roster.Config) { c.Sensors = slices.Repeat([]int{10}, subregions) })
	r.sent = nil
	return &proberRun{rig: r, began: r.steady()}
}

func (r *proberRun) until(millis int) *proberRun {
	r.t.Helper()
	due := func() steady.Time { return min(r.probes.due(), r.links.deadline.Due()) }
	for end := r.began.Add(time.Duration(millis) * ms); ; {
		for len(r.times) < len(r.sent) {
			r.times = append(r.times, int(r.steady().Sub(r.began)/ms))
		}
		if due() > end {
			r.after(end.Sub(r.steady()))
			return r
		}
		r.after(max(r.steady(), due()).Sub(r.steady()))
		wasDown := r.primary.down
		r.probes.tick()
		r.links.passDeadlines()
		if r.primary.down && !wasDown {
			r.downAt = int(r.steady().Sub(r.began) / ms)
		}
		if due() <= r.steady() {
			r.t.Fatal("the timer is due again at once")
		}
	}
}

func (r *proberRun) near() *proberRun {
	r.link(r.primary, ms)
	return r
}

func (r *proberRun) far() *proberRun {
	r.link(r.primary, 100*ms)
	return r
}

func (r *proberRun) ask(queries int) *proberRun {
	for range queries {
		r.probes.want(r.primary)
		r.probes.sendQueued()
	}
	return r
}

func (r *proberRun) beat() *proberRun {
	r.probes.beat(r.primary)
	return r
}

func (r *proberRun) cut() *proberRun {
	r.links.broken(r.primary)
	return r
}

// answer replies to the i-th probe.
func (r *proberRun) answer(i int) *proberRun {
	m := r.sent[i]
	r.links.takeStatus(r.layout.node(m.to), r.statusFor(m.Probe, message.Status{Version: 3}).Status)
	return r
}

// A near link takes 1 ms and a far one 100 ms, and the deadline is 400 ms beyond three times that.
func TestWhenProbesGoAndWhenANodeIsGivenUp(t *testing.T) {
	type run = *proberRun
	for name, tc := range map[string]struct {
		story func(run)
		// first is the times of all the probes, or of the first ones if the node is given up.
		first  []int
		downAt int
	}{
		"a near node answers":       {func(r run) { r.near().ask(1).until(1).answer(0) }, []int{0}, 0},
		"a near node is silent":     {func(r run) { r.near().ask(1) }, []int{0, 20, 40, 80, 127, 175}, 403},
		"a far node is silent":      {func(r run) { r.far().ask(1) }, []int{0, 107, 215}, 700},
		"late repeats go sooner":    {func(r run) { r.far().ask(1) }, []int{0, 107, 215, 300, 353, 407, 461}, 700},
		"the link is not yet known": {func(r run) { r.ask(1) }, []int{0, 95, 190}, 400},
		"nobody waits":              {func(r run) { r.near().beat().until(50).beat() }, []int{0, 203, 223}, 606},
		"a repeat is answered":      {func(r run) { r.near().ask(1).until(21).answer(1) }, []int{0, 20}, 0},
		"a crowd":                   {func(r run) { r.near().ask(probeBurst + 2) }, []int{0, 0, 0, 0, 0, 0, 0, 0, 20, 40}, 403},

		"only the earlier query is answered": {func(r run) { r.near().ask(1).until(5).ask(1).until(10).answer(0) }, []int{0, 5, 25}, 408},
		"the same, and the link proves near": {func(r run) { r.ask(1).until(5).ask(1).until(10).answer(0) }, []int{0, 18, 38}, 448},
		"the same, far away":                 {func(r run) { r.far().ask(1).until(10).ask(1).until(100).answer(0) }, []int{0, 107, 215}, 807},

		"only far repeats are lost":      {func(r run) { r.far().ask(1).until(110).answer(0) }, []int{0, 107, 607}, 1307},
		"a query just after a far probe": {func(r run) { r.far().beat().until(10).ask(1) }, []int{0, 107, 215}, 807},
		"a query well after one":         {func(r run) { r.far().beat().until(110).ask(1).ask(1) }, []int{0, 110, 217}, 810},

		"a node that is down gets only beats": {func(r run) { r.near().cut().ask(1).until(9).beat().until(700).ask(1).until(800).beat() }, []int{9, 800}, 0},
		"a late reply is followed up":         {func(r run) { r.near().cut().beat().until(403).answer(0) }, []int{0, 403}, 0},
		"unless a probe is on its way":        {func(r run) { r.near().cut().beat().until(300).beat().until(403).answer(0) }, []int{0, 300}, 0},
		"a timely reply revives it":           {func(r run) { r.near().cut().beat().until(402).answer(0).until(450).ask(1) }, []int{0, 450, 470}, 853},
		"a node that holds no log":            {func(r run) { r.primary.holders = nil; r.beat() }, nil, 0},
	} {
		r := newProberRun(t, 5).until(0)
		tc.story(r)
		times := r.until(2000).times
		if tc.downAt != 0 {
			times = times[:min(len(times), len(tc.first))]
		}
		if !slices.Equal(times, tc.first) || r.downAt != tc.downAt {
			t.Errorf("%s: probed at %v and given up at %d, not %v and %d", name, r.times, r.downAt, tc.first, tc.downAt)
		}
		if slices.ContainsFunc(r.sent, func(m sentMessage) bool { return m.to != 2 }) {
			t.Errorf("%s: another node is probed", name)
		}
	}
}

func TestOnlyTheLatestProbesAreRemembered(t *testing.T) {
	r := newProberRun(t, 5).cut()
	const remembered = 128 // by a fresh.Probes
	for range remembered + 1 {
		r.beat()
	}
	if !r.answer(0).primary.down || r.answer(1).primary.down {
		t.Error("the reply to the oldest counts, or that to the next does not")
	}
}

func TestWhatAProbeTellsTheNode(t *testing.T) {
	r := newProberRun(t, 5)
	r.primary.version = 3
	for i, step := range []struct {
		before       func()
		whole, timed bool
	}{
		{func() {}, true, true},
		{func() {}, false, false},
		{func() { r.after(heartbeat) }, false, true},
		{func() { r.doubtClock(r.now().Add(steady.Seldom)) }, true, false},
	} {
		step.before()
		r.probes.probe(r.primary)
		if p := r.sent[i].Probe; (p.Version == 0) != step.whole || (p.Now == r.now()) != step.timed || !step.timed && p.Now != 0 {
			t.Errorf("probe %d is %+v", i, p)
		}
	}
}

func TestProbesSweepAlongTheLeveeAsFastAsTheyAreAnswered(t *testing.T) {
	const nodes = 7 * probeBurst
	r, swamped := newProberRun(t, nodes).until(0), false
	r.probes.pace.swamped = func() bool { return swamped }
	want := func(first, end int) {
		for i := end - 1; i >= first; i-- {
			r.probes.want(r.layout.node(i))
		}
		r.probes.sendQueued()
	}
	answer := func(first, end int) {
		for i := first; i < end; i++ {
			r.answer(i)
		}
	}
	for _, step := range []struct {
		name string
		do   func()
		sent int
	}{
		{"three bursts go at once", func() { want(0, nodes) }, 3 * probeBurst},
		{"too few have answered", func() { answer(1, probeBurst) }, 3 * probeBurst},
		{"a slow node holds up nothing", func() { answer(probeBurst, probeBurst+1) }, 4 * probeBurst},
		{"answers wait for a core", func() { swamped = true; answer(probeBurst+1, 4*probeBurst); want(1, 3) }, 4 * probeBurst},
		{"but only for so long", func() { r.until(2) }, 5 * probeBurst},
		{"nor do silent nodes stop it", func() { swamped = false; r.until(6) }, nodes + 2},
	} {
		if step.do(); len(r.sent) != step.sent {
			t.Fatalf("%s: %d probes have gone", step.name, len(r.sent))
		}
	}
	for i, m := range r.sent[:nodes] {
		if m.to != i {
			t.Fatalf("probe %d went to node %d, though those behind the sweep must wait for the next", i, m.to)
		}
	}
}

func TestASweepPassesOverANodeWhoseLinkHasBrokenAndThenBeginsAgain(t *testing.T) {
	const nodes, broken = 4 * probeBurst, 4*probeBurst - 2
	r := newProberRun(t, nodes).until(0)
	ask := func(end int) {
		for i := end - 1; i >= 0; i-- {
			r.probes.want(r.layout.node(i))
		}
		r.probes.sendQueued()
	}
	ask(nodes)
	r.answer(0).answer(1)
	ask(2) // these are behind the sweep
	r.links.broken(r.layout.node(broken))
	var to, want []int
	for _, m := range r.until(10).sent {
		to = append(to, m.to)
	}
	for i := range nodes + 2 {
		if i != broken {
			want = append(want, i%nodes)
		}
	}
	if !slices.Equal(to, want) {
		t.Errorf("it probes %v", to)
	}
}

func TestAProcessIsIsolatedOnlyFromMostOfTheNodesThatItNeeds(t *testing.T) {
	r := newRig(t)
	r.layout.node(4).holders = nil
	for i, index := range []int{4, 0, 1, 2} {
		if r.links.broken(r.layout.node(index)); r.Isolated() != (i == 3) {
			t.Errorf("after node %d, isolated is %v", index, r.Isolated())
		}
	}
}
