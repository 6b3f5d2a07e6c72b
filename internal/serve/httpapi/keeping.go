package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/keeper"
)

const (
	keptPath = shardPrefix + "kept"
	// mostToCut is the most entries that are listed in order to be cut to kept.MaxSize. It is ten minutes of 20,000 sensors, and their gaps.
	mostToCut = 500_000
)

func (s *Server) newKeeper() *keeper.Keeper {
	return keeper.New(keeperHost{s}, kept.Store{Disk: s.Node.Disk}, kept.Signer{Key: s.Authority.Signer(), Control: s.Index, Former: s.Authority.Former}, s.Log)
}

// keep has an answer kept with an action that is about to be recorded by some shards. A repeat gets that of its first try, since the decision was made then.
func (s *Server) keep(a, first *api.Action, shards []int, q api.Query, shown *api.ShownAnswer) {
	if first != nil {
		a.Kept = first.Kept
	} else {
		s.keeper.Keep(a, shards, q, shown)
	}
}

// exchangeKept serves another process's keeper, even before this one has caught up.
func (s *Server) exchangeKept(c *call) error {
	if s.Node.Asleep() {
		return s.refuseAsleep()
	}
	var r keeper.Request
	if err := c.readJSON(4<<20, &r); err != nil {
		return err
	}
	reply, err := s.keeper.Serve(r)
	if err != nil {
		return badRequest(err)
	}
	return c.writeJSON(http.StatusOK, reply)
}

type keeperHost struct{ s *Server }

func (h keeperHost) Now() api.Time { return h.s.Now().Stamp() }

func (h keeperHost) Put(r kept.Record, file bool) {
	h.s.Node.KeepAnswer(h.s.Now(), r, file)
	h.s.Wake()
}

func (h keeperHost) Ask(ctx context.Context, peer int, r keeper.Request) (reply keeper.Reply, err error) {
	if !slices.Contains(h.s.peers.Others(), peer) {
		return reply, problem(http.StatusNotFound, "the address of control %d is not known", peer)
	}
	err = h.s.peers.AskProcess(ctx, peer, keptPath, r, &reply)
	return reply, err
}

// circleOf pairs the shards, and puts an odd last one with the pair before it. Growth parts it from them, and it keeps what it has.
func circleOf(plan *roster.Plan, shard int) int { return min(shard/2, max(0, plan.Shards()/2-1)) }

func (h keeperHost) Circles(shards []int) (indexes []int, all bool) {
	plan := h.s.Plan
	circles := map[int]bool{circleOf(plan, h.s.shard): true}
	for _, shard := range shards {
		circles[circleOf(plan, shard)] = true
	}
	return h.fittest(h.s.peers.OthersThat(func(index int) bool { return circles[circleOf(plan, plan.Serves(index))] }))
}

func (h keeperHost) Others() (indexes []int, all bool) { return h.fittest(h.s.peers.Others()) }

func (h keeperHost) ShardsOf(id string) []int {
	at, err := kept.TimeOf(id)
	if err != nil {
		return nil
	}
	return h.s.operatorLog().ShardsKeeping(at, id)
}

// fittest puts the ready ones first. Among those the replicas come first, which stand at other sites, and then the next in turn.
func (h keeperHost) fittest(others []int) (indexes []int, all bool) {
	s := h.s
	others = slices.DeleteFunc(others, s.sleeps)
	indexes, states := s.peers.States.NotDown(others), s.peers.States.All()
	distance := func(i int) int {
		d := (i - s.Index + len(states)) % len(states)
		if s.Plan.Serves(i) != s.shard {
			d += len(states)
		}
		if states[i].State == api.ControlNotReady {
			d += 2 * len(states)
		}
		return d
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) })
	return indexes, len(indexes) == len(others)
}

// Answer is a query like any other of a client on duty, so a crowd cannot keep it out. A brief one passes even a process that is short of CPU.
func (h keeperHost) Answer(ctx context.Context, o kept.Order, use func(*api.Answer)) error {
	s := h.s
	catchingUp := !s.Node.Ready()
	if catchingUp && !s.servesSlowStart() {
		return s.notReady()
	}
	checkWindow := s.watchWindow()
	params, err := url.ParseQuery(o.Query)
	if err != nil {
		return err
	}
	q, err := s.parseQuery(params)
	if err != nil {
		return err
	}
	// If there are far too many rows, only the last two periods' are listed, or none. The rest are counted.
	who, counts := admit.Client{Name: "kept answers", Duty: true}, []roster.Time{0, q.resolved.To.Add(-2 * s.Plan.Period), q.resolved.To}
	if o.Brief {
		who, counts = admit.Client{Name: "brief kept answers", Duty: true, Essential: true}, counts[2:]
	}
	c := (&call{client: who}).detached().within(ctx)
	if c.permit, err = s.gate.Enter(c.client); err != nil {
		return err
	}
	defer c.leave()
	var a *api.Answer
	for _, counted := range counts {
		c.permit.Rest()
		q.resolved.CountUpTo = counted
		if a, err = s.answerSharing(c, q.resolved, nil, s.mostToCut); asProblem(err) == nil || asProblem(err).Type != api.TooManyProblem {
			break
		}
	}
	if err != nil {
		return err
	}
	defer recycle(a)
	if err := cmp.Or(checkWindow(), ctx.Err()); err != nil { // a shard that was given up on would pass for one that is out
		return err
	}
	if query.Conclude(s.Plan, q.Query, a); catchingUp {
		s.markCatchingUp(a)
	}
	c.permit.Rest() // packing cannot take turns, and an engineer's query must not wait for it
	use(a)
	return nil
}
