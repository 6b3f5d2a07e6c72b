package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/serve/admit"
)

// newWebhook returns a sender even if the network has no webhook, since it may be given one.
func (s *Server) newWebhook() (_ *webhook.Sender, err error) {
	if s.webhookAddress, err = s.newWebhookAddress(); err != nil {
		return nil, err
	}
	notices, record := s.newIncidentNotices(), s.Node.Deliveries()
	return webhook.New(webhook.Options{
		Address: s.webhookAddress.current, Secret: s.Authority.Webhook(), Stories: notices.current, Told: notices.told, Whole: notices.whole, Partial: notices.partial,
		Era: int(s.Node.Revisions.State().Era), Restores: s.restores, Began: func() api.Time { return notices.began }, Record: record, Words: record, Log: s.Log, Now: s.trueTime, NowInDoubt: s.Node.ClockOutvotedByOne,
		Hold:  s.webhookHold(),
		Count: func(outcome webhook.Outcome) { s.metrics.deliveries.WithLabelValues(string(outcome)).Inc() },
	})
}

// webhookHold allows for a record to reach the other replica by way of a storage node.
func (s *Server) webhookHold() time.Duration {
	return alarm.Gather + 500*time.Millisecond + 2*s.Plan.Deadline
}

func (s *Server) restores() (all []webhook.Restore) {
	eras, began := s.Node.Eras()
	for i, era := range eras {
		all = append(all, webhook.Restore{Era: int(era), At: began[i].Stamp()})
	}
	return all
}

// trueTime returns the time by the other clocks, if they show this machine's to be wrong.
func (s *Server) trueTime() time.Time {
	now := s.Now()
	if verdict, by := s.Node.Clock(now); verdict.Wrong() {
		return now.Add(-by).Stamp().UTC()
	}
	return time.Now()
}

// incidentNotices keeps the notices of the incidents that touch this shard, until they are over and told. An incident
// can span any shards, and needs them all to get the id that /v1/alarms shows. A shard that goes
// out of reach changes no notice, since its mirror stays.
type incidentNotices struct {
	server *Server
	// heard has the shards that have answered since the process started.
	heard []bool
	// silent has those that did not answer the last time.
	silent []bool
	ready  bool
	// began is as in webhook.Options, and is known once the process has been ready since started.
	began   api.Time
	started time.Time
	// stirred is when the process last had a new entry, of which it has so many, or an incident of its own last changed.
	stirred time.Time
	entries int
	// turn is how far the index has been read. past has closed incidents that may have yet to be told, the newest last.
	turn int
	past []*alarm.Listed
	// telling has the incidents of the last stories, in their order, and tellers what has written those, by their first events.
	telling []*alarm.Listed
	tellers map[*alarm.Event]*alarm.Teller
}

func (s *Server) newIncidentNotices() *incidentNotices {
	return &incidentNotices{server: s, started: time.Now(), heard: make([]bool, s.Plan.Shards()), silent: make([]bool, s.Plan.Shards())}
}

func (st *incidentNotices) current(ctx context.Context) [][]api.Notice {
	const pastAtOnce = 200 // so that years of them do not hold up a flood's notice after a start
	s, wasReady := st.server, st.ready
	if s.disowned() {
		st.ready = false
		return nil
	}
	if st.ready = s.Node.Ready(); !st.ready {
		return st.dangers(ctx)
	}
	if !wasReady {
		st.began, st.turn, st.past, st.telling = s.Node.Deliveries().Began(time.Since(st.started)).Stamp(), 0, nil, nil
	}
	since := s.Node.Deliveries().Since()
	st.refresh(ctx)
	own := func(e alarm.Episode) bool { return s.Plan.Owned(s.Index).Contains(e.Subregion) }
	standing := func(e alarm.Episode) bool { return slices.ContainsFunc(e.IDs(), s.webhook.Owes) }
	news, turn := s.alarmIndex().Since(st.turn)
	for _, l := range news {
		if slices.ContainsFunc(l.Incident, own) {
			st.stirred = time.Now()
		}
		switch ours := l.Incident.Closed() >= since && slices.ContainsFunc(l.Incident, own); {
		case ours && l.Open() || slices.ContainsFunc(l.Incident, standing):
			st.telling = append(st.telling, l)
		case ours:
			st.past = append(st.past, l)
		}
	}
	rest := max(0, len(st.past)-pastAtOnce)
	st.turn, st.telling, st.past = turn, append(st.telling, st.past[rest:]...), st.past[:rest]
	st.telling = slices.DeleteFunc(st.telling, func(l *alarm.Listed) bool { return l == nil || l.ReplacedBy(turn) })
	return st.write()
}

// disowned reports whether the process has been replaced or removed while it was away. It hears nobody, so
// it cannot read that in the revisions. Its alarms would be in no other's records, and nothing would end them.
func (s *Server) disowned() bool { return s.webhookAddress.refused.Load() && s.Node.Alone() }

// told takes the place, among the last stories, of one that is over and needs nothing more.
func (st *incidentNotices) told(story int) { st.telling[story] = nil }

// dangers is what a process tells before it has caught up: the open dangers that it has judged since its start.
// Any other alarm that it has may have closed long ago, in a record that is still unread.
func (st *incidentNotices) dangers(ctx context.Context) [][]api.Notice {
	recorded := st.server.Node.Recorded()
	if len(recorded) == 0 {
		return nil
	}
	st.refresh(ctx)
	st.telling = slices.DeleteFunc(st.server.alarmIndex().Open(), func(l *alarm.Listed) bool {
		return !slices.ContainsFunc(l.Incident, func(e alarm.Episode) bool {
			return (e.Kind == api.Danger || e.Kind == alarm.LateDanger) && e.Open() && slices.Contains(recorded, e.Subregion)
		})
	})
	return st.write()
}

// write returns the stories. Only an incident's news is written.
func (st *incidentNotices) write() (stories [][]api.Notice) {
	before := st.tellers
	st.tellers = map[*alarm.Event]*alarm.Teller{}
	for _, l := range st.telling {
		first := l.Incident[0].Events[0]
		if st.tellers[first] = before[first]; st.tellers[first] == nil {
			st.tellers[first] = new(alarm.Teller)
		}
		stories = append(stories, st.tellers[first].Story(l, st.server.Plan.ID()))
	}
	return stories
}

// whole reports whether an alarm that the notices lack is in no shard.
func (st *incidentNotices) whole() bool { return st.ready && !slices.Contains(st.heard, false) }

// partial reports whether an alarm may go on in a shard that did not answer. It can do so at any distance, as a machine's
// trouble does, but far from the border only a replica that reaches both shards can have told of the two parts as one.
func (st *incidentNotices) partial(a *api.Alarm) bool {
	s := st.server
	for _, n := range a.Affected {
		for near := max(0, n-alarm.Reach); near <= min(n+alarm.Reach, s.Plan.Subregions()-1); near++ {
			if st.silent[s.Plan.ShardOf(near)] {
				return true
			}
		}
	}
	return slices.ContainsFunc(s.severed(), func(shard int) bool { return st.silent[shard] })
}

// refresh asks the other shards for their news. Unless a notice may be about to go, it leaves out the far ones.
func (st *incidentNotices) refresh(ctx context.Context) {
	s := st.server
	st.heard[s.shard] = true
	if own, _ := s.Node.Entries(); len(own) == 0 {
		return
	} else if len(own) != st.entries {
		st.entries, st.stirred = len(own), time.Now()
	}
	var others sync.WaitGroup
	for shard := range s.records.mirrors {
		if !s.peers.isBeside(shard) && st.heard[shard] && time.Since(st.stirred) > 2*s.webhookHold() && !st.silent[shard] {
			continue
		}
		// A shard out of reach must not hold up this one's alarms.
		others.Go(func() {
			_, err := s.readShard(ctx, shardNews, admit.Client{Name: "webhook", Duty: true}, shard)
			st.heard[shard], st.silent[shard] = st.heard[shard] || err == nil, err != nil
		})
	}
	others.Wait()
}
