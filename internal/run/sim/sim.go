package sim

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// Start is when every simulated network begins, or when its past ends.
var Start = roster.TimeOf(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC))

// Defaults of Options.
const (
	DefaultFor    = 10 * time.Minute
	DefaultWarmUp = time.Minute
)

// Options is what a scenario leaves open. The zero value is fine.
type Options struct {
	// Age is how long after the network began the run does. Nothing reported before. Times still count from Start.
	Age time.Duration
	// For is how much virtual time Run covers.
	For time.Duration
	// WarmUp is left out of the figures, though not out of the promises.
	WarmUp time.Duration
	// Encode passes the messages between control processes through the wire format too, which shows
	// a field that the format drops. It is off because it is slower: each receiver then checks
	// signatures for itself. Turn it on after changing a message. The campaign does in one seed of
	// eight. Neither its gain nor its cost was measured. See journal/checking-rules.md.
	Encode bool
	// Stragglers delays a few messages, as retransmissions do, so that links overtake each other.
	// That shows code which relies on their order; how many bugs it finds was not measured. It is off
	// because its delays of up to 200 ms would enter the figures. Turn it on to search for faults, as the
	// campaign does in one seed of three. See journal/checking-rules.md.
	Stragglers bool
	// CopyRate is the bytes a second at which an empty control process gets a replica's disk. The default is
	// all that the replica will send, so a copy takes a moment. The campaign lowers it in two seeds of three: faults then
	// come during a copy, or that is given up and the logs are read. Below 0 none is offered. See journal/empty-replica.md.
	CopyRate float64
	// RememberAll lets the checker judge longer windows than the scenario's queries have. It is off
	// because the checker's memory then grows with the run, by how much was not measured. Turn it on
	// to ask about the whole run, as the campaign does. See journal/checking-rules.md.
	RememberAll bool
	// AskPoor has queries go to a poor site too, so that its answers are checked. It is off because clients
	// leave such a site, and its waits would enter the figures. Turn it on to search for faults, as the campaign
	// does. See journal/poor-replica.md.
	AskPoor bool
	// Stretch divides a network of any size into parts, with so many subregions in each part of the levee. That is another run of
	// the seed. It is for tests, and is off because a small network is faster as one part. See journal/simulating-in-parts.md.
	Stretch int
	// Cores is how many a divided network uses. The default is its share of the machine's. It changes no result.
	Cores int

	// Progress is called every ten virtual seconds, with the time covered since its last call.
	Progress func(step time.Duration)
	// These see what the checker sees. They must not change or keep it.
	Truth       truth.Sink
	Exchange    func(*loadgen.Exchange)
	Streamed    func(*loadgen.Streamed)
	Observation func(loadgen.Observation)
	// Labelled, if set, follows each label of a stream, with the answer that an ordinary query would have got in its place.
	Labelled func(stream string, plain *api.Answer)
	// Confirmed sees each operator action once the control center has confirmed it.
	Confirmed func(subregion int, a api.Action)
	// Logged sees each batch that reaches control process 0, unchecked, and some more than once.
	Logged func(now roster.Time, b *signedlog.Batch)
	// News sees what each control process would push to a stream, as its ledger learns it.
	News func([]query.News)
	// Log takes the control processes' logs.
	Log *slog.Logger
}

// Run simulates a scenario. A broken promise is part of the Result; an error
// means that the run could not go on. If ctx ended it, there is also a Result of what had run.
func Run(ctx context.Context, sc *scenario.Scenario, o Options) (*Result, error) {
	s, err := begin(ctx, sc, o)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	if err = s.RunUntil(ctx, cmp.Or(o.For, DefaultFor)); err == nil {
		err = s.callRoll(ctx)
	}
	if err != nil && (!errors.Is(err, ctx.Err()) || s.Elapsed() <= o.Age) {
		return nil, err
	}
	r := s.Result()
	r.Interrupted = err != nil
	return r, err
}

// Simulation is a run in progress. It is not safe for concurrent use, but any
// number of them can run side by side.
type Simulation struct {
	// part is the conductor.
	*part
	// parts has the others, if the network is divided. The first have so long a stretch of the levee each.
	parts   []*part
	stretch int
	// windowIsOpen is set while they run.
	windowIsOpen bool

	// Plan is the last that the network will have, which the field has from the start. signed is the root's, so far.
	Plan, signed *roster.Plan
	// notices has those of the steps of growth whose sensors have keys. It is nil if the roster never grows.
	notices *keys.Notices

	scenario *scenario.Scenario
	options  Options
	root     root
	public   *keys.Public
	checker  *check.Checker
	// judging is set while the checker runs behind.
	judging *judging

	// putOff is how much later than written the scenario's faults come.
	putOff time.Duration

	processes map[message.Role][]*process
	sensors   []*sensorsHost
	storage   []*storageHost
	controls  []*controlHost
	gateways  []*gatewayHost
	streams   []*streamClient
	// plains is for Options.Labelled: see notePlain.
	plains map[string]*api.Answer
	// turn spreads queries over the replicas.
	turn int
	// actionCounts counts the operator's actions on each subject.
	actionCounts map[actionSubject]int
	alarmLists   map[int]alarmList
	// memory is that of a check.Story.
	memory map[string][]float64
}

// New starts every process of a scenario, at time zero.
func New(sc *scenario.Scenario, o Options) (*Simulation, error) {
	return begin(context.Background(), sc, o)
}

// begin is New, but gives up making a long past when ctx ends.
func begin(ctx context.Context, sc *scenario.Scenario, o Options) (*Simulation, error) {
	plan, err := sc.LastPlan(Start.Add(-sc.Past.Length()))
	if err != nil {
		return nil, err
	}
	codec.RememberSignatures()
	collectLessOften()
	keep := sc.Queries.LongestWindow()
	if o.RememberAll {
		keep = 0
	}
	s := &Simulation{
		Plan: plan, signed: plan.Origin(), scenario: sc, options: o, stretch: stretchFor(sc, plan, o),
		actionCounts: map[actionSubject]int{}, alarmLists: map[int]alarmList{}, plains: map[string]*api.Answer{},
	}
	// The keys follow from the seed because tags steer the run: a report's ID is their hash.
	s.part = s.makePart(Start.Add(o.Age), keys.Authority{Secret: sha256.Sum256(fmt.Append(nil, "simulated authority ", sc.Seed))}.Cached(), "")
	s.checker = check.New(check.Options{
		Subregions: plan.Subregions(), Period: plan.Period, Keep: keep,
		Network: check.NetworkOf(sc, plan), Merges: s.observedAs, Owns: s.owns, Since: s.now.Add(cmp.Or(o.WarmUp, DefaultWarmUp)),
	})
	s.root, err = newRoot(s.authority)
	if err != nil {
		return nil, err
	}
	s.public = s.root.Public(s.authority, roster.Span{Last: plan.Subregions() - 1})
	if err := s.layField(); err != nil {
		return nil, err
	}
	s.placeProcesses()
	if err := s.givePast(ctx); err != nil {
		return nil, err
	}
	s.scheduleChanges()
	if sc.Lasts > 0 {
		s.scheduleWeighing()
	}
	for _, f := range sc.Timeline(plan) {
		among := len(s.processes[f.Who.Role])
		if err := f.CheckAmong(plan, among); err != nil && f.CheckAmong(plan.Origin(), among) != nil {
			return nil, err
		}
		s.onSchedule(f.At, func() { s.apply(f) })
	}
	s.at(Start, func() {
		for _, p := range s.targets(scenario.Target{Role: scenario.Cluster}) {
			p.start()
		}
		s.startLoad()
		s.observe()
	})
	return s, nil
}

// Close ends the queries that are under way, and frees the storage engines, which a scenario has only if it corrupts a store.
func (s *Simulation) Close() {
	for _, h := range s.controls {
		h.closeCore()
	}
	for _, h := range s.gateways {
		h.closeCore()
	}
	for _, p := range s.targets(scenario.Target{Role: scenario.Cluster}) {
		if p.engine != nil {
			p.engine.close()
		}
	}
}

// Authority returns the run's keys, for reading the batches that Options.Logged sees.
// They are for the run's goroutine only.
func (s *Simulation) Authority() keys.Authority { return s.authority }

// RunUntil advances to so long after the network began.
func (s *Simulation) RunUntil(ctx context.Context, elapsed time.Duration) error {
	const stride = 10 * time.Second
	for s.failure == nil && s.Elapsed() < elapsed {
		if err := ctx.Err(); err != nil {
			return err
		}
		from := s.Elapsed()
		s.advance(Start.Add(min(elapsed, from.Truncate(stride)+stride)))
		if s.options.Progress != nil {
			s.options.Progress(s.Elapsed() - from)
		}
	}
	return s.failure
}
