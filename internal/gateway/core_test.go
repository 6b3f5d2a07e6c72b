package gateway

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/outlet"
	"example.com/levee/internal/world/agenda"
)

const (
	deadline = 400 * time.Millisecond
	patience = 3 * deadline
	// usualTrip is how long a message takes each way, and usualWork how long a reply takes to make.
	usualTrip, usualWork = time.Millisecond, 10 * time.Millisecond
)

// rig is a core, and real outlets behind it, in virtual time. Shard k has the processes 2k and 2k+1.
type rig struct {
	core      *Core
	now       steady.Time
	events    agenda.Queue[func()]
	processes []*process
}

// process is a control process that replies with a question's own body.
type process struct {
	rig   *rig
	index int
	// link is nil while there is none.
	link *link
	// A dead one refuses calls, and a hung one takes and sends nothing.
	dead, hung bool
	trip, work time.Duration
	pulse      message.Pulse
	rank       message.Rank
	refusal    *api.Problem
	// padding makes its replies longer.
	padding int
	// asked has when each question arrived, and open counts those that have yet to end.
	asked   []steady.Time
	clients []string
	open    int
}

// link is an outlet.Host. Its messages keep their order.
type link struct {
	*process
	outlet       *outlet.Outlet
	upAt, downAt steady.Time
}

func newRig(shards int) *rig {
	r := &rig{now: steady.Start}
	for index := range 2 * shards {
		r.processes = append(r.processes, &process{rig: r, index: index, trip: usualTrip, work: usualWork})
	}
	r.core = New(Options{Links: r, Deadline: deadline, Replicas: func(shard int) []int { return []int{2 * shard, 2*shard + 1} }})
	return r
}

func (r *rig) at(t steady.Time, event func()) { r.events.Add(roster.Time(t), event) }

func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); ; {
		r.now = max(r.now, min(end, steady.Time(r.events.Due()), r.core.Due()))
		switch {
		case steady.Time(r.events.Due()) <= r.now:
			_, event := r.events.Pop()
			event()
		case r.core.Due() <= r.now:
			r.core.Tick(r.now)
		default:
			return
		}
	}
}

func (r *rig) Send(control int, m *message.Down) {
	p := r.processes[control]
	if p.link == nil {
		p.link = &link{process: p}
		p.link.outlet = outlet.New(p.link)
	}
	l := p.link
	l.downAt = max(l.downAt, r.now.Add(p.trip))
	r.at(l.downAt, func() {
		switch {
		case p.link != l:
		case p.dead:
			p.breakLink()
		case !p.hung:
			l.outlet.Receive(m)
		}
	})
}

func (r *rig) HangUp(control int) {
	if p := r.processes[control]; p.link != nil {
		p.link.outlet.Close()
		p.link = nil
	}
}

func (p *process) breakLink() {
	if p.link != nil {
		p.rig.HangUp(p.index)
		p.rig.core.Disconnected(p.rig.now, p.index)
	}
}

func (l *link) Pulse() *message.Pulse { return new(l.pulse) }

func (l *link) Send(m *message.Up) {
	l.upAt = max(l.upAt, l.rig.now.Add(l.trip))
	l.rig.at(l.upAt, func() {
		if l.link == l && !l.hung {
			l.rig.core.Receive(l.rig.now, l.index, m)
		}
	})
}

func (l *link) Answer(q *message.Question) func() {
	l.asked, l.clients = append(l.asked, l.rig.now), append(l.clients, q.Client.Name)
	l.open++
	arrived := l.rig.now
	l.rig.at(arrived.Add(l.work), func() {
		if l.refusal != nil {
			l.outlet.Refuse(q.Number, l.refusal)
			return
		}
		// Subregions stands in for the time of the reply's probes.
		l.outlet.Reply(message.Head{Number: q.Number, Rank: l.rank, Subregions: int(arrived)}, slices.Concat(q.Body, make([]byte, l.padding)))
	})
	return func() { l.open-- }
}

// asking is a request, and what has come of it.
type asking struct {
	ticket       *Ticket
	began, ended steady.Time
	*Result
}

func (a *asking) took() time.Duration { return a.ended.Sub(a.began) }

func requestFor(shards ...int) *Request {
	r := &Request{Kind: "echo", Patience: patience}
	for _, shard := range shards {
		r.Shares = append(r.Shares, Share{shard, []byte{byte(shard)}})
	}
	return r
}

func (r *rig) begin(request *Request) *asking {
	a := &asking{began: r.now}
	a.ticket = r.core.Begin(r.now, request, func(result *Result) {
		if a.Result != nil {
			panic("a result is delivered twice")
		}
		a.Result, a.ended = result, r.now
	})
	return a
}

// ask returns the first shard's reply to a request of its own.
func (r *rig) ask() (Reply, time.Duration) {
	a := r.begin(requestFor(0))
	for a.Result == nil {
		r.run(time.Millisecond)
	}
	return a.Replies[0], a.took()
}

// warmRig has one shard, whose pulses have been coming for a while.
func warmRig() *rig {
	r := newRig(1)
	r.core.Watch(r.now, 0)
	r.run(5*time.Second + time.Second/2)
	return r
}

var (
	overload = &api.Problem{Type: api.OverloadProblem, Status: http.StatusServiceUnavailable}
	misdated = &api.Problem{Status: http.StatusUnprocessableEntity}
)

func TestWhichReplicaAnswersAndHowSoon(t *testing.T) {
	const soon = 20 * time.Millisecond
	for name, tc := range map[string]struct {
		// first is done to the preferred replica, and second to the other. The core has known of it for so long.
		first, second func(*process)
		known         time.Duration
		want          Outcome
		control       int
		within        time.Duration
		// asked is how many questions the two get.
		asked int
	}{
		"both are well":            {want: Answered, within: soon, asked: 1},
		"the first has just died":  {first: func(p *process) { p.dead = true }, want: Answered, control: 1, within: soon, asked: 1},
		"the first has just hung":  {first: func(p *process) { p.hung = true }, want: Answered, control: 1, within: 4 * soon, asked: 1},
		"the first has long hung":  {first: func(p *process) { p.hung = true }, known: time.Minute, want: Answered, control: 1, within: soon, asked: 1},
		"the first is far":         {first: func(p *process) { p.trip = 40 * time.Millisecond }, known: 3 * time.Second, want: Answered, control: 1, within: soon, asked: 1},
		"the first is backlogged":  {first: func(p *process) { p.pulse.Backlog = time.Second }, known: time.Second, want: Answered, control: 1, within: soon, asked: 1},
		"the first just got so":    {first: func(p *process) { p.pulse.Backlog, p.work = time.Second, time.Minute }, want: Answered, control: 1, within: 2 * soon, asked: 2},
		"the first is stuck":       {first: func(p *process) { p.work = time.Minute }, want: Answered, control: 1, within: deadline + 3*soon, asked: 2},
		"the first is slow":        {first: func(p *process) { p.pulse.Rank = message.Slow }, known: time.Second, want: Answered, control: 1, within: soon, asked: 1},
		"the first is busy":        {first: func(p *process) { p.pulse.Load = message.Busy }, known: time.Second, want: Answered, control: 1, within: soon, asked: 1},
		"the first refuses":        {first: func(p *process) { p.refusal = overload }, want: Answered, control: 1, within: 2 * soon, asked: 2},
		"the first doubts":         {first: func(p *process) { p.rank = message.Behind }, want: Answered, control: 1, within: 2 * soon, asked: 2},
		"the second doubts more":   {first: func(p *process) { p.rank = message.Behind }, second: func(p *process) { p.rank = message.CutOff }, want: Answered, within: 2 * soon, asked: 2},
		"the second opinion hangs": {first: func(p *process) { p.rank = message.Behind }, second: func(p *process) { p.work = time.Minute }, want: Answered, within: deadline + 3*soon, asked: 2},
		"the second is at a poor site": {first: func(p *process) { p.rank, p.pulse.Rank = message.Behind, message.CutOff },
			second: func(p *process) { p.trip, p.work, p.pulse.RoundTrip = 250*time.Millisecond, time.Second, time.Second }, known: 20 * time.Second, want: Answered, within: deadline + 3*soon, asked: 2},
		"the first is of no use": {first: func(p *process) { p.rank = message.CutOff }, second: func(p *process) { p.work = time.Second }, want: Answered, control: 1, within: patience, asked: 2},
		"both are cut off": {first: func(p *process) { p.rank, p.pulse.Rank = message.CutOff, message.CutOff },
			second: func(p *process) { p.work, p.pulse.Rank = time.Minute, message.CutOff }, known: time.Second, want: Answered, within: deadline + 3*soon, asked: 2},
		"the second sleeps": {first: func(p *process) { p.dead = true }, second: func(p *process) { p.pulse.Rank = message.Asleep }, known: time.Second,
			want: Unreached, within: soon},
		"both wait for a dead node": {first: func(p *process) { p.work = deadline }, second: func(p *process) { p.work = deadline }, want: Answered, within: deadline + soon, asked: 1},
		"both are behind a satellite": {first: func(p *process) { p.work, p.pulse.RoundTrip = 3*time.Second, time.Second }, second: func(p *process) { p.dead = true },
			want: Answered, within: 3*time.Second + soon, asked: 1},
		"both are dead":         {first: func(p *process) { p.dead = true }, second: func(p *process) { p.dead = true }, want: Unreached, within: soon},
		"both have long hung":   {first: func(p *process) { p.hung = true }, second: func(p *process) { p.hung = true }, known: 3 * time.Second, want: Unreached},
		"both are stuck":        {first: func(p *process) { p.work = time.Minute }, second: func(p *process) { p.work = time.Minute }, want: Late, within: patience + soon, asked: 2},
		"one is overloaded":     {first: func(p *process) { p.refusal = overload }, second: func(p *process) { p.dead = true }, want: Refused, within: soon, asked: 1},
		"one finds it misdated": {first: func(p *process) { p.refusal = misdated }, second: func(p *process) { p.dead = true }, want: Refused, within: soon, asked: 1},
		"one reads it too late": {first: func(p *process) { p.refusal, p.work = misdated, 1100*time.Millisecond }, second: func(p *process) { p.dead = true }, want: Late, within: patience, asked: 1},
		"the question is wrong": {first: func(p *process) { p.refusal = &api.Problem{Status: http.StatusBadRequest} }, want: Refused, within: soon, asked: 1},
	} {
		r := warmRig()
		for i, change := range []func(*process){tc.first, tc.second} {
			if change != nil {
				change(r.processes[i])
			}
		}
		r.run(tc.known)
		reply, took := r.ask()
		if asked := len(r.processes[0].asked) + len(r.processes[1].asked); reply.Outcome != tc.want || reply.Control != tc.control || took > tc.within || asked != tc.asked {
			t.Errorf("%s: the outcome is %d, from control %d after %v and %d questions", name, reply.Outcome, reply.Control, took, asked)
		}
	}
}

func TestAShardThatHasHungIsAskedAgainSoonAfterItWakes(t *testing.T) {
	r := warmRig()
	r.processes[0].hung, r.processes[1].hung = true, true
	if reply, took := r.ask(); reply.Outcome == Answered || took > patience+2*beat {
		t.Errorf("the outcome is %d after %v", reply.Outcome, took)
	}
	r.run(time.Minute)
	r.processes[1].hung = false
	r.run(patience + steady.Lapse + steady.Moment)
	if reply, _ := r.ask(); reply.Outcome != Answered || r.core.Reach(r.now).States[0].Rank != message.Silent || r.core.Reach(r.now).States[1].Rank != message.Fit {
		t.Errorf("the outcome is %d, and the states are %+v", reply.Outcome, r.core.Reach(r.now).States)
	}
}

func TestAProcessThatHasJustRestartedIsAskedAtOnce(t *testing.T) {
	r := warmRig()
	r.processes[0].dead, r.processes[1].dead = true, true
	r.ask()
	r.processes[1].dead = false
	if reply, _ := r.ask(); reply.Outcome != Answered {
		t.Errorf("the outcome is %d", reply.Outcome)
	}
}

func TestAReplicaThatLeavesThePlanIsForgottenOnceNoRequestMayAskIt(t *testing.T) {
	r := warmRig()
	r.processes[0].hung, r.processes[1].work = true, time.Minute
	a := r.begin(requestFor(0))
	r.core.Replicas = func(int) []int { return []int{1} }
	r.run(deadline)
	r.processes[0].hung = false
	if r.run(time.Minute); a.Result == nil || r.processes[0].link != nil || len(r.core.Reach(r.now).States) != 1 {
		t.Errorf("the result is %+v, and the core knows %+v", a.Result, r.core.Reach(r.now))
	}
}

func TestAGatewayThatWasPausedBlamesNoShard(t *testing.T) {
	r := warmRig()
	a := r.begin(requestFor(0))
	r.now = r.now.Add(10 * time.Second)
	r.core.Tick(r.now) // before it has read its links
	if r.run(time.Second); a.Replies[0].Outcome != Answered || len(r.processes[1].asked) > 0 {
		t.Errorf("the outcome is %d, and the twin got %d questions", a.Replies[0].Outcome, len(r.processes[1].asked))
	}
}

func TestAShortReplyPassesLongOnes(t *testing.T) {
	r := warmRig()
	p := r.processes[0]
	r.processes[1].dead, p.trip, p.padding = true, 50*time.Millisecond, 40*message.Window
	long := r.begin(requestFor(0))
	r.run(time.Second)
	p.padding = 3 * message.PieceSize
	if _, took := r.ask(); took > 5*p.trip || long.Result != nil {
		t.Errorf("the short one took %v", took)
	}
	// The long one has outlasted its patience by now, but it is arriving.
	if r.run(time.Minute); long.took() < 2*patience || len(long.Replies[0].Body) != 1+40*message.Window || p.open != 0 {
		t.Errorf("the long one has %d bytes after %v, and %d questions are open", len(long.Replies[0].Body), long.took(), p.open)
	}
}

func TestAReplyThatIsCutOffCountsAsOverloadOnlyIfItsShardSaysSo(t *testing.T) {
	for want, cutOff := range map[Outcome]func(*process){
		Refused:   func(p *process) { p.link.outlet.Refuse(p.rig.core.lastNumber, overload) },
		Unreached: (*process).breakLink,
	} {
		r := warmRig()
		p := r.processes[0]
		r.processes[1].dead, p.padding = true, 100*message.Window
		a := r.begin(requestFor(0))
		r.run(2 * usualWork)
		cutOff(p)
		if r.run(time.Second); a.Replies[0].Outcome != want || a.Replies[0].Body != nil {
			t.Errorf("the outcome is %d, and not %d", a.Replies[0].Outcome, want)
		}
	}
}

func TestALateReplySaysWhetherItsShardIsOverloaded(t *testing.T) {
	for _, load := range []message.Load{message.Busy, message.Overloaded} {
		r := warmRig()
		r.processes[0].work, r.processes[0].pulse.Load, r.processes[1].dead = time.Minute, load, true
		if reply, _ := r.ask(); reply.Outcome != Late || reply.Overloaded != (load == message.Overloaded) {
			t.Errorf("with the load %d it gives %+v", load, reply)
		}
	}
}

func TestRequestsOfOneShapeThatWaitTogetherLeaveAsTheLatest(t *testing.T) {
	r := newRig(25)
	begin := func(name string, duty bool, dated time.Duration) *asking {
		request := requestFor(api.Span(0, 24)...)
		request.Shape, request.Client, request.Dated, request.Terms = "all", message.Client{Name: name, Duty: duty}, roster.Time(dated), dated
		return r.begin(request)
	}
	first := begin("ann", false, 0)
	early, late, gone := begin("ann", false, 1), begin("ben", false, 3), begin("ann", false, 2)
	onDuty := begin("cy", true, 4)
	r.core.Cancel(r.now, gone.ticket)
	r.run(time.Second)
	if first.Terms != time.Duration(0) || early.Result != late.Result || late.Terms != time.Duration(3) || gone.Result != nil || onDuty.ended != first.ended {
		t.Errorf("they have the terms %v, %v and %v", first.Terms, early.Terms, late.Terms)
	}
	if got := r.processes[0].clients; !slices.Equal(got, []string{"ann", "cy", message.SeveralClients}) {
		t.Errorf("the shard was asked for %q", got)
	}

	begin("ann", false, 0)
	right, ahead := begin("ann", false, 1), begin("ann", false, time.Minute)
	if r.run(time.Second); right.Terms != time.Duration(1) || ahead.Terms != time.Minute {
		t.Errorf("beside a clock that is ahead, a request has the terms %v", right.Terms)
	}
}

func TestItLinksOnlyToTheShardsThatItIsAskedAbout(t *testing.T) {
	r := newRig(64)
	r.begin(requestFor(7, 8))
	r.run(time.Minute)
	for _, p := range r.processes {
		if linked := p.link != nil; linked != (p.index/2 == 7 || p.index/2 == 8) {
			t.Errorf("control %d has a link: %v", p.index, linked)
		}
	}
}

// This holds the package's invariants against any mixture of requests and faults.
func TestEveryRequestEndsWithRepliesThatAreLaterThanItself(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(3)
		var all []*asking
		cancelled := map[*asking]bool{}
		some := func(t *rapid.T) *process { return rapid.SampledFrom(r.processes).Draw(t, "process") }
		upTo := func(t *rapid.T, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(most)).Draw(t, "time"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"ask": func(t *rapid.T) {
				request := requestFor(api.Span(0, rapid.IntRange(0, 2).Draw(t, "last shard"))...)
				if rapid.Bool().Draw(t, "shared") {
					request.Shape = string(rune('a' + len(request.Shares)))
				}
				all = append(all, r.begin(request))
			},
			"cancel": func(t *rapid.T) {
				if len(all) > 0 {
					a := rapid.SampledFrom(all).Draw(t, "request")
					cancelled[a] = true
					r.core.Cancel(r.now, a.ticket)
				}
			},
			"wait":  func(t *rapid.T) { r.run(upTo(t, 2*time.Second)) },
			"break": func(t *rapid.T) { some(t).breakLink() },
			"die":   func(t *rapid.T) { some(t).dead = rapid.Bool().Draw(t, "dead") },
			"hang": func(t *rapid.T) {
				p := some(t)
				if p.hung = !p.hung; !p.hung {
					p.breakLink() // it has lost messages
				}
			},
			"change": func(t *rapid.T) {
				p := some(t)
				p.trip, p.work, p.padding = upTo(t, 100*time.Millisecond), upTo(t, 2*time.Second), rapid.IntRange(0, 2*message.Window).Draw(t, "padding")
				p.rank, p.pulse.Rank = message.Rank(rapid.IntRange(0, 3).Draw(t, "rank")), message.Rank(rapid.IntRange(0, 5).Draw(t, "rank"))
				p.refusal = rapid.SampledFrom([]*api.Problem{nil, nil, overload}).Draw(t, "refusal")
			},
		})
		r.run(time.Minute)
		for _, a := range all {
			if a.Result == nil && !cancelled[a] {
				t.Fatalf("the request of %v has not ended", a.began)
			}
			for i := 0; a.Result != nil && i < len(a.Replies); i++ {
				reply := &a.Replies[i]
				if reply.Outcome == Answered && (steady.Time(reply.Head.Subregions) < a.began || len(reply.Body) != reply.Head.Size || !bytes.HasPrefix(reply.Body, []byte{byte(i)})) {
					t.Fatalf("the request of %v has %+v", a.began, reply.Head)
				}
			}
		}
		if c := r.core; len(c.flights)+len(c.attempts)+len(c.lanes.byShape)+len(c.lanes.waiting) > 0 {
			t.Fatalf("the core keeps %d flights, %d attempts and %d lanes", len(c.flights), len(c.attempts), len(c.lanes.byShape))
		}
		for _, p := range r.processes {
			if p.open != 0 {
				t.Fatalf("control %d keeps %d questions", p.index, p.open)
			}
		}
	})
}

func TestOnlyAWatchedShardKeepsItsLinksOnceNobodyAsksIt(t *testing.T) {
	r := newRig(2)
	r.core.Watch(r.now, 1)
	r.ask()
	r.run(unwantedAfter + 2*watchIdleEvery)
	if r.processes[0].link != nil || r.processes[1].link != nil || r.processes[2].link == nil || r.processes[3].link == nil {
		t.Errorf("the states are %+v", r.core.Reach(r.now).States)
	}
	if reply, _ := r.ask(); reply.Outcome != Answered {
		t.Errorf("asked again, the outcome is %d", reply.Outcome)
	}
}

func TestARequestWithALimitEndsByThenWithTheRepliesThatHaveCome(t *testing.T) {
	const limit = time.Second
	for name, spoil := range map[string]func(*process){
		"slow to answer":  func(p *process) { p.work = time.Minute },
		"slow to send it": func(p *process) { p.padding, p.trip = 100*message.Window, 50*time.Millisecond },
	} {
		r := newRig(2)
		spoil(r.processes[2])
		spoil(r.processes[3])
		request := requestFor(0, 1)
		request.Patience, request.Limit = time.Hour, limit
		a := r.begin(request)
		r.run(limit + beat)
		if a.Result == nil || a.Replies[0].Outcome != Answered || a.Replies[1].Outcome != Late {
			t.Errorf("%s: the result is %+v", name, a.Result)
		}
	}
}

func TestAStreamsSourceIsLeftOnlyForABetterOne(t *testing.T) {
	slow := func(p *process) { p.pulse.Backlog = 2 * time.Second }
	well := func(*process) {}
	for name, tc := range map[string]struct {
		source, twin func(*process)
		leaves       bool
	}{
		"both are well":       {well, well, false},
		"both are overloaded": {slow, slow, false},
		"it is overloaded":    {slow, well, true},
		"it hangs":            {func(p *process) { p.hung = true }, well, true},
		"it is cut off":       {func(p *process) { p.pulse.Rank = message.CutOff }, slow, true},
		"the twin is dead":    {slow, func(p *process) { p.dead = true }, false},
		"the twin sleeps":     {slow, func(p *process) { p.pulse.Rank = message.Asleep }, false},
	} {
		r := warmRig()
		tc.source(r.processes[0])
		tc.twin(r.processes[1])
		r.run(3 * time.Second)
		if r.core.HasBetterSource(r.now, 0, 0) != tc.leaves || (r.core.Source(r.now, 0, -1) == 1) != tc.leaves {
			t.Errorf("%s: the source is %d", name, r.core.Source(r.now, 0, -1))
		}
	}
	if r := warmRig(); r.core.Source(r.now, 0, 0) != 1 || r.core.Source(r.now, 0, 1) != 0 {
		t.Error("after a break it goes back to the same replica")
	}
}

// askWide asks all of four shards every 100 ms, for some time. It returns how long each request took.
func (r *rig) askWide(length time.Duration) (took []time.Duration) {
	var all []*asking
	for range length / (100 * time.Millisecond) {
		all = append(all, r.begin(requestFor(0, 1, 2, 3)))
		r.run(100 * time.Millisecond)
	}
	r.run(patience)
	for _, a := range all {
		took = append(took, a.took())
	}
	return took
}

func TestAWideRequestDoesNotWaitForASlowReplicaWhoseTwinIsQuick(t *testing.T) {
	r := newRig(4)
	r.processes[2].work = 300 * time.Millisecond // and its pulses are prompt
	took := r.askWide(5 * time.Second)
	if slices.Max(took) > 100*time.Millisecond || slices.Max(took[1:]) > 2*usualWork || len(r.processes[2].asked) != 1 {
		t.Errorf("they took %v, and the slow one was asked %d times", took, len(r.processes[2].asked))
	}
}

func TestReplicasThatAreSlowAlikeAreSeldomBothAsked(t *testing.T) {
	const length = 10 * time.Second
	r := newRig(4)
	r.processes[2].work, r.processes[3].work = 300*time.Millisecond, 300*time.Millisecond
	requests := len(r.askWide(length))
	if extra := len(r.processes[2].asked) + len(r.processes[3].asked) - requests; extra > int(length/raceEvery)+1 {
		t.Errorf("%d requests had %d questions more", requests, extra)
	}
}

func TestSlowShardsAreAskedLessOftenForLikeRequests(t *testing.T) {
	questions := func(work time.Duration) int {
		r := newRig(25)
		for _, p := range r.processes {
			p.work = work
		}
		for range 200 {
			request := requestFor(api.Span(0, 24)...)
			request.Shape = "the same"
			r.begin(request)
			r.run(10 * time.Millisecond)
		}
		return len(r.processes[0].asked)
	}
	if quick, slow := questions(40*time.Millisecond), questions(400*time.Millisecond); quick > 50 || 3*slow > quick {
		t.Errorf("200 requests are %d questions to a quick shard, and %d to a slow one", quick, slow)
	}
}

func TestAWideRequestLosesLittleToAReplicaThatHasJustHung(t *testing.T) {
	r := newRig(4)
	r.askWide(2 * time.Second)
	r.processes[2].hung = true
	if took := r.askWide(5 * time.Second); slices.Max(took) > 100*time.Millisecond || slices.Max(took[1:]) > 2*usualWork {
		t.Errorf("they took %v", took)
	}
}

// askPatiently asks all of four shards 30 times a second, with the patience of a nation's `latest`.
func (r *rig) askPatiently(length time.Duration, before func()) (all []*asking) {
	const every, patience = time.Second / 30, 3500 * time.Millisecond
	for range length / every {
		before()
		request := requestFor(0, 1, 2, 3)
		request.Patience = patience
		all = append(all, r.begin(request))
		r.run(every)
	}
	r.run(patience + time.Second)
	return all
}

func TestReplicasThatAreOverloadedAlikeAreNotBothAskedEverything(t *testing.T) {
	r, random := newRig(4), rand.New(rand.NewPCG(1, 2))
	all := r.askPatiently(time.Minute, func() {
		for _, p := range r.processes[2:4] {
			p.work = time.Second + time.Duration(random.Int64N(int64(time.Second/2)))
		}
	})
	questions := len(r.processes[2].asked) + len(r.processes[3].asked)
	t.Logf("%d requests were %d questions", len(all), questions)
	if questions > len(all)*5/4 || slices.ContainsFunc(all, func(a *asking) bool { return a.Replies[1].Outcome != Answered }) {
		t.Errorf("%d requests were %d questions, or one had no reply", len(all), questions)
	}
}

func TestAReplicaThatSticksJustAfterARaceCostsNoReply(t *testing.T) {
	for stuckAt := time.Second; stuckAt < 5*time.Second; stuckAt += 130 * time.Millisecond {
		r := newRig(4)
		began := r.now
		all := r.askPatiently(8*time.Second, func() {
			r.processes[2].work, r.processes[3].work = 600*time.Millisecond, 600*time.Millisecond
			if r.now.Sub(began) >= stuckAt {
				r.processes[2].work = time.Hour
			}
		})
		if i := slices.IndexFunc(all, func(a *asking) bool { return a.Replies[1].Outcome != Answered }); i >= 0 {
			t.Errorf("stuck from %v, request %d has %+v", stuckAt, i, all[i].Replies[1])
		}
	}
}

func TestASlowSecondOpinionSendsAWideRequestElsewhereOnlyIfTheLinkMayBeToBlame(t *testing.T) {
	for _, tc := range []struct {
		shards []int
		trip   time.Duration
		missed bool
	}{{[]int{0, 1, 2, 3}, usualTrip, false}, {[]int{0, 1, 2, 3}, deadline / 2, true}, {[]int{0, 1}, usualTrip, true}} {
		r := newRig(4)
		r.processes[0].rank, r.processes[1].work, r.processes[1].trip = message.Behind, time.Minute, tc.trip
		r.core.Watch(r.now, 0)
		r.run(time.Minute)
		a := r.begin(requestFor(tc.shards...))
		if r.run(2 * patience); a.Replies[0].Outcome != Answered || a.Replies[0].MissedReplica != tc.missed {
			t.Errorf("of shards %v, with a twin %v away, the reply is %+v", tc.shards, tc.trip, a.Replies[0])
		}
	}
}
