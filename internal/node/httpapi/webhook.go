package httpapi

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/httpapi/admit"
	"example.com/levee/internal/node/httpapi/webhook"
)

// newWebhook returns a sender even if the network has no webhook, since it may be given one.
func (s *Server) newWebhook() (_ *webhook.Sender, err error) {
	if s.webhookAddress, err = s.newWebhookAddress(); err != nil {
		return nil, err
	}
	notices, record := s.newIncidentNotices(), s.Node.Deliveries()
	return webhook.New(webhook.Options{
		Address: s.webhookAddress.current, Secret: s.Authority.Webhook(), Stories: notices.current, Whole: notices.whole, Partial: notices.partial,
		Era: int(s.Node.Revisions.State().Era), Restores: s.restores, Began: func() api.Time { return notices.began }, Record: record, Words: record, Log: s.Log, Now: s.trueTime,
		// A record reaches the other replica by way of a storage node.
		Hold:  alarm.Gather + 500*time.Millisecond + 2*s.Plan.Deadline,
		Count: func(outcome webhook.Outcome) { s.metrics.deliveries.WithLabelValues(string(outcome)).Inc() },
	})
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

func (s *Server) webhookSecret(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.WebhookSecret{Secret: s.Authority.Webhook()})
}

// history is a shard's episodes. Events counts all that are recorded, withdrawn or not, and so says how new it is.
type history struct {
	Events   int
	Episodes []alarm.Episode
}

// shardHistory leaves out the episodes unless it has more events than the caller.
var shardHistory = shardCall[int, history]{"alarm-history", func(s *Server, _ *call, known int) (history, error) {
	h := history{Events: s.Node.AlarmEventCount()}
	if h.Events > known {
		h.Episodes = s.Node.Episodes()
	}
	return h, nil
}}

// incidentNotices keeps the notices of the incidents that touch this shard. An incident
// can span any shards, and needs them all to get the id that /v1/alarms shows.
type incidentNotices struct {
	server *Server
	// shards has the newest history heard from each shard, so that one going out of reach
	// changes no notice.
	shards []history
	// heard has the shards that have answered since the process started.
	heard []bool
	// silent has those that did not answer the last time.
	silent []bool
	// fallen has the shards that have given fewer events than before, as after the loss of a disk, so that their count hides news.
	// Until it has passed the old one, their history is replayed from the relayed events, whose number is kept here.
	fallen map[int]int
	ready  bool
	// began is as in webhook.Options, and is known once the process has been ready since started.
	began   api.Time
	started time.Time
	notices [][]api.Notice
	// written has the same notices, so that only an incident with news is written again.
	written map[alarm.Edition][]api.Notice
}

// newIncidentNotices begins with what the other shards had given before this start. If one of them is
// down, an alarm that spans both would otherwise be told as closed once this shard's part of it is.
func (s *Server) newIncidentNotices() *incidentNotices {
	shards := s.Plan.Shards()
	st := &incidentNotices{server: s, started: time.Now(), shards: make([]history, shards), heard: make([]bool, shards), silent: make([]bool, shards), fallen: map[int]int{}}
	for shard := range st.shards {
		st.shards[shard].Episodes = alarm.Replay(st.relayed(shard))
	}
	return st
}

func (st *incidentNotices) relayed(shard int) []alarm.PlacedEvent {
	return slices.Collect(maps.Values(st.server.relayedAlarms.union(st.server.Plan.ReplicasOf(shard))))
}

func (st *incidentNotices) current(ctx context.Context) [][]api.Notice {
	s, wasReady := st.server, st.ready
	if st.ready = s.Node.Ready(); !st.ready {
		return st.dangers(ctx)
	}
	if !wasReady {
		st.began = s.Node.Deliveries().Began(time.Since(st.started)).Stamp()
	}
	since := s.Node.Deliveries().Since()
	if !st.refresh(ctx) && wasReady {
		return st.notices
	}
	own := func(e alarm.Episode) bool { return s.Plan.ShardOf(e.Subregion) == s.shard }
	standing := func(e alarm.Episode) bool { return slices.ContainsFunc(e.IDs(), s.webhook.Standing) }
	return st.write(func(incident alarm.Incident) bool {
		return incident.Closed() >= since && slices.ContainsFunc(incident, own) || slices.ContainsFunc(incident, standing)
	})
}

// dangers is what a process tells before it has caught up: the open dangers that it has judged since its start.
// Any other alarm that it has may have closed long ago, in a record that is still unread.
func (st *incidentNotices) dangers(ctx context.Context) [][]api.Notice {
	if len(st.server.Node.Recorded()) == 0 || !st.refresh(ctx) {
		return st.notices
	}
	recorded := st.server.Node.Recorded()
	return st.write(func(incident alarm.Incident) bool {
		return slices.ContainsFunc(incident, func(e alarm.Episode) bool {
			return (e.Kind == api.Danger || e.Kind == alarm.LateDanger) && e.Open() && slices.Contains(recorded, e.Subregion)
		})
	})
}

// write replaces the notices with those of the incidents that are to be told.
func (st *incidentNotices) write(told func(alarm.Incident) bool) [][]api.Notice {
	var episodes []alarm.Episode
	for _, h := range st.shards {
		episodes = append(episodes, h.Episodes...)
	}
	before := st.written
	st.notices, st.written = nil, map[alarm.Edition][]api.Notice{}
	for _, incident := range alarm.Incidents(episodes) {
		if told(incident) {
			edition := incident.Edition()
			story := before[edition]
			if story == nil {
				story = incident.Notices(st.server.Plan.ID())
			}
			st.notices, st.written[edition] = append(st.notices, story), story
		}
	}
	return st.notices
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

// refresh reports whether any shard had news.
func (st *incidentNotices) refresh(ctx context.Context) (news bool) {
	s, heard := st.server, make([]history, len(st.shards))
	heard[s.shard], _ = shardHistory.run(s, nil, st.shards[s.shard].Events) // it cannot fail
	if st.heard[s.shard] = true; heard[s.shard].Events == 0 {
		return false
	}
	var others sync.WaitGroup
	for shard := range heard {
		if shard != s.shard {
			// A shard out of reach must not hold up this one's alarms.
			others.Go(func() {
				var err error
				heard[shard], err = shardHistory.remote(ctx, s.peers, admit.Client{Name: "webhook", Duty: true}, shard, s.peers.patience, st.shards[shard].Events)
				st.heard[shard], st.silent[shard] = st.heard[shard] || err == nil, err != nil
			})
		}
	}
	others.Wait()
	for shard, h := range heard {
		known := &st.shards[shard]
		replayed, fallen := st.fallen[shard]
		switch {
		case h.Events > known.Events:
			*known, news = h, true
			delete(st.fallen, shard)
		case fallen || h.Events < known.Events && !st.silent[shard]:
			if events := st.relayed(shard); len(events) != replayed {
				known.Episodes, st.fallen[shard], news = alarm.Replay(events), len(events), true
			}
		}
	}
	return news
}
