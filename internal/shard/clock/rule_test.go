package clock

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

// mishap is one way for one clock to go wrong, in one small network.
type mishap struct {
	// Of so many nodes, up answer from the outage on. That begins before the clock goes wrong, or after.
	replicas, nodes, up int
	outageFirst         bool
	// radio says that the sensors of the nodes that answer are heard.
	radio bool
	// control says that the clock is control 0's, and not node 0's. If followed, node 0 tells the same time.
	control, followed bool
	how               string
	by                time.Duration
}

const (
	// A model takes a step each beat, and its faults come at these times.
	beat                                  = 250 * time.Millisecond
	earlyOutage, goesWrong, lateOutage    = 40 * time.Second, 50 * time.Second, 60 * time.Second
	sensorsANode, stepped, stopped, crept = 30, "steps", "stops", "creeps"
	// restarted is for a wrong clock with which every control process starts anew.
	restarted = "is wrong at a start"
)

func everyMishap(yield func(mishap) bool) {
	errors := map[string][]time.Duration{
		stepped: {-time.Hour, -10 * time.Second, -4 * time.Second, 4 * time.Second, 10 * time.Second, time.Hour},
		stopped: {-10 * time.Minute, -10 * time.Second, -4 * time.Second},
		crept:   {-8 * time.Second, 8 * time.Second}, restarted: {-time.Hour, -10 * time.Second, 20 * time.Second, time.Hour},
	}
	for flags := range 1 << 5 {
		is := func(bit int) bool { return flags>>bit&1 != 0 }
		for _, nodes := range []int{2, 3, 4, 7} {
			for up := range nodes + 1 {
				for how, amounts := range errors {
					for _, by := range amounts {
						m := mishap{1 + flags&1, nodes, up, is(1), is(2), is(3), is(4), how, by}
						if (m.control || !m.followed) && (up < nodes || m.outageFirst) && !yield(m) {
							return
						}
					}
				}
			}
		}
	}
}

// model has a keeper for each replica. Nodes answer once a second, peers each beat, and each node has a report a second.
type model struct {
	mishap
	plan     *roster.Plan
	elapsed  time.Duration
	keepers  []*Keeper
	mended   bool
	reported roster.Time
}

func (m *model) Roster() int           { return m.nodes * sensorsANode }
func (m *model) Reported() roster.Time { return m.reported }
func (m *model) time() roster.Time     { return m.plan.Start.Add(time.Hour + m.elapsed) }

// offBy returns the wrong clock's error.
func (m *model) offBy() time.Duration {
	since := m.elapsed - goesWrong
	switch {
	case since < 0 || m.mended:
		return 0
	case m.how == stopped:
		return max(m.by, -since)
	case m.how == crept:
		return min(since/2, m.by.Abs()) * (m.by / m.by.Abs())
	}
	return m.by
}

func (m *model) asleep() bool {
	return m.how == stopped && m.elapsed > goesWrong && m.elapsed <= goesWrong-m.by
}

func (m *model) wrong(replica int) bool { return m.control && replica == 0 }

func (m *model) runs(replica int) bool { return !m.wrong(replica) || !m.asleep() }

func (m *model) wall(replica int) roster.Time {
	if m.wrong(replica) {
		return m.time().Add(m.offBy())
	}
	return m.time()
}

func (m *model) answering() int {
	if !m.mended && (m.elapsed >= lateOutage || m.outageFirst && m.elapsed >= earlyOutage) {
		return m.up
	}
	return m.nodes
}

func (m *model) start() {
	m.keepers = nil
	for replica := range m.replicas {
		m.keepers = append(m.keepers, NewKeeper(m.wall(replica), m.reported, m.nodes, m.nodes))
	}
}

func (m *model) step() {
	if m.elapsed += beat; m.elapsed == goesWrong && m.how == restarted {
		m.start()
	}
	for replica, k := range m.keepers {
		if m.runs(replica) {
			k.Read(m.wall(replica))
		}
	}
	// Both speak before either has heard.
	var standings []Standing
	for _, k := range m.keepers {
		standings = append(standings, Standing{k.Verdict(), k.Jumped()})
	}
	if m.radio && 2*m.answering() > m.nodes {
		m.reported = m.time().Add(-m.plan.Period / 2)
	}
	for replica, k := range m.keepers {
		if !m.runs(replica) {
			continue
		}
		if other := 1 - replica; m.replicas > 1 && m.runs(other) {
			k.ComparePeer(0, k.Now(), m.wall(other), standings[other])
		} else {
			k.ForgetPeer(0)
		}
		for node := range m.nodes {
			if (int(m.elapsed/beat)+node)%int(time.Second/beat) == 0 {
				m.answer(k, node)
			}
		}
		if m.elapsed%time.Second == 0 {
			k.Review(m.plan, m)
		}
	}
}

func (m *model) answer(k *Keeper, node int) {
	theirs := m.time()
	if node == 0 && (!m.control || m.followed) {
		theirs = theirs.Add(m.offBy())
	}
	if node >= m.answering() || node == 0 && !m.control && m.asleep() {
		k.Forget(node)
		return
	}
	k.Compare(node, k.Now(), theirs)
	if turn := int(m.elapsed / time.Second); m.radio {
		id, taken := roster.SensorID(node*sensorsANode+turn%sensorsANode), m.time().Add(-300*time.Millisecond-time.Duration(turn%3)*time.Second)
		k.Hear(id, taken)
		k.HearLive(id, taken)
	}
}

// noticeable reports whether control 0 has a way to know that its clock is wrong.
func (m *model) noticeable() bool {
	honest := m.answering()
	if m.followed {
		honest--
	}
	// The sensors cannot tell a fast clock from a slow radio, within overdueAfter.
	sensors := m.radio && m.answering() > 0 && (m.by < 0 || m.by > overdueAfter)
	return honest > 0 || sensors || m.replicas > 1 && !m.followed
}

// decidable reports whether a right clock has a way to know that it is right, with one clock wrong.
func (m *model) decidable() bool {
	switch {
	case m.followed, m.control && m.replicas == 1:
		return false
	case m.answering() == 0:
		return m.how != restarted && (m.how != crept || !m.control)
	}
	return m.radio || m.control || m.answering() > 2 || m.replicas > 1 && (m.how != restarted || m.answering() > 1)
}

// play returns what first goes against the rule's promises.
func (m *model) play() string {
	const passes = 3 * time.Second
	toNotice, toSettle := 1500*time.Millisecond, 5*time.Second
	// Where one node is all that answers, it takes the sensors to contradict it: a few of them to vouch for a clock, and most to find one wrong.
	switch {
	case m.up != 1:
	case m.followed && (m.replicas == 1 || m.how == crept):
		toNotice = m.plan.Period
	case m.followed:
		toNotice = toSettle
	case m.replicas == 1 && m.how == crept && m.by < 0:
		toSettle += 2 * m.by.Abs()
	}
	m.reported = m.time()
	m.start()
	done, wrongFor, refusedFor := goesWrong+90*time.Second, time.Duration(0), time.Duration(0)
	if m.how == stopped {
		done -= m.by
	}
	for m.elapsed < done {
		asked := m.keepers[0].Now() + 1
		m.step()
		answers := false
		for replica, k := range m.keepers {
			inStep, off := k.Verdict() == InStep, m.wall(replica).Sub(m.time()).Abs()
			switch {
			case !m.runs(replica):
			case !m.wrong(replica):
				answers = answers || inStep
				if m.how != restarted && m.elapsed > earlyOutage && m.decidable() && k.Date().Sub(m.time()).Abs() > 2*passes {
					return fmt.Sprintf("the right clock's date is %v off", k.Date().Sub(m.time()))
				}
			case off <= passes:
				answers = answers || inStep
			case !m.followed && k.MayDate(asked):
				return fmt.Sprintf("it would date a change %v off", off)
			case inStep && m.noticeable():
				if wrongFor += beat; wrongFor > toNotice {
					return fmt.Sprintf("it is in step, %v off", off)
				}
			}
		}
		if !answers && m.elapsed > earlyOutage && m.decidable() {
			if refusedFor += beat; refusedFor > toSettle {
				return "no replica is in step"
			}
		}
	}
	for replica, k := range m.keepers {
		// Danger is judged as of the date, so even a wrong clock's must keep up with the sensors that are heard.
		if late := m.time().Sub(k.Date()); m.radio && m.up > 0 && !m.followed && late.Abs() > 2*passes {
			return fmt.Sprintf("the date of control %d, which is %v, is %v late", replica, k.Verdict(), late)
		}
	}
	m.mended = true
	for end := m.elapsed + 2*m.plan.Period + 2*promptWithin; m.elapsed < end; {
		m.step()
	}
	for replica, k := range m.keepers {
		if k.Verdict() != InStep || k.Date().Sub(m.time()).Abs() > Tolerance {
			return fmt.Sprintf("with all mended, control %d is %v, and its date %v off", replica, k.Verdict(), k.Date().Sub(m.time()))
		}
	}
	return ""
}

func TestTheRuleHoldsForEveryWrongClockInEverySmallNetwork(t *testing.T) {
	plan := &roster.Plan{Config: roster.Config{Start: 1.8e18, Period: sensorsANode * time.Second}}
	played, failed := 0, 0
	for one := range everyMishap {
		m := &model{mishap: one, plan: plan}
		if played++; failed < 20 {
			if trouble := m.play(); trouble != "" {
				failed++
				t.Errorf("%+v: at %v %s", one, m.elapsed, trouble)
			}
		}
	}
	t.Logf("%d mishaps", played)
}

func TestInAnOutageReportsDoNotVouchForAClockThatAllServersFindSlightlyFast(t *testing.T) {
	const fastBy = 2500 * time.Millisecond
	m := &model{mishap: mishap{nodes: 5}, plan: &roster.Plan{Config: roster.Config{Start: 1.8e18, Period: sensorsANode * time.Second}}}
	m.reported = m.time()
	k := NewKeeper(m.time().Add(fastBy), m.reported, m.nodes, m.nodes)
	for id := range roster.SensorID(2 * sensorsANode) {
		m.elapsed += beat
		k.Read(m.time().Add(fastBy))
		k.ComparePeer(0, k.Now(), m.time(), Standing{Verdict: InStep})
		k.Compare(0, k.Now(), m.time())
		k.Compare(1, k.Now(), m.time())
		k.Hear(id, m.time().Add(-beat))
		if k.Review(m.plan, m); k.Verdict() == InStep {
			t.Fatalf("after %v it is in step", m.elapsed)
		}
	}
}
