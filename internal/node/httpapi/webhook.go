package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/httpapi/admit"
	"example.com/levee/internal/node/httpapi/webhook"
)

// newWebhook returns nil if the network has no webhook.
func (s *Server) newWebhook() (*webhook.Sender, error) {
	given := s.Webhook
	if sealed := s.Plan.Webhook(); sealed != nil && !s.Muted {
		var err error
		if given, err = s.Authority.OpenWebhook(sealed); err != nil {
			return nil, fmt.Errorf("the webhook in the revisions: %w", err)
		}
	}
	address := s.Node.Deliveries().Address(given)
	if address == "" || address == webhook.None {
		return nil, nil
	}
	notices := &incidentNotices{server: s, shards: make([]history, s.Plan.Shards())}
	return webhook.New(webhook.Options{
		URL: address, Secret: s.Authority.Webhook(), Stories: notices.current, Record: s.Node.Deliveries(), Log: s.Log,
		// A record reaches the other replica by way of a storage node.
		Hold:  alarm.Gather + 500*time.Millisecond + 2*s.Plan.Deadline,
		Count: func(outcome webhook.Outcome) { s.metrics.deliveries.WithLabelValues(string(outcome)).Inc() },
	})
}

func (s *Server) webhookSecret(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.WebhookSecret{Secret: s.Authority.Webhook()})
}

// history is a shard's episodes. Events are only ever added, so their number says how new it is.
type history struct {
	Events   int
	Episodes []alarm.Episode
}

// shardHistory leaves out the episodes unless it has more events than the caller.
var shardHistory = shardCall[int, history]{"alarm-history", func(s *Server, _ *call, known int) (history, error) {
	h := history{Episodes: s.Node.Episodes()}
	for i := range h.Episodes {
		h.Events += len(h.Episodes[i].Events)
	}
	if h.Events <= known {
		h.Episodes = nil
	}
	return h, nil
}}

// incidentNotices keeps the notices of the incidents that touch this shard. An incident
// can span any shards, and needs them all to get the id that /v1/alarms shows.
type incidentNotices struct {
	server *Server
	// shards has the newest history heard from each shard, so that one going out of reach
	// changes no notice.
	shards  []history
	notices [][]api.Notice
	// written has the same notices, so that only an incident with news is written again.
	written map[alarm.Edition][]api.Notice
}

func (st *incidentNotices) current(ctx context.Context) [][]api.Notice {
	s := st.server
	if !s.Node.Ready() {
		return nil
	}
	since := s.Node.Deliveries().Since()
	if !st.refresh(ctx) {
		return st.notices
	}
	var episodes []alarm.Episode
	for _, h := range st.shards {
		episodes = append(episodes, h.Episodes...)
	}
	own := func(e alarm.Episode) bool { return s.Plan.ShardOf(e.Subregion) == s.shard }
	before := st.written
	st.notices, st.written = nil, map[alarm.Edition][]api.Notice{}
	for _, incident := range alarm.Incidents(episodes) {
		if incident.Closed() >= since && slices.ContainsFunc(incident, own) {
			edition := incident.Edition()
			story := before[edition]
			if story == nil {
				story = incident.Notices(s.Plan.ID())
			}
			st.notices, st.written[edition] = append(st.notices, story), story
		}
	}
	return st.notices
}

// refresh reports whether any shard had news.
func (st *incidentNotices) refresh(ctx context.Context) (news bool) {
	s, heard := st.server, make([]history, len(st.shards))
	heard[s.shard], _ = shardHistory.run(s, nil, st.shards[s.shard].Events) // it cannot fail
	if heard[s.shard].Events == 0 {
		return false
	}
	var others sync.WaitGroup
	for shard := range heard {
		if shard != s.shard {
			// A shard out of reach must not hold up this one's alarms.
			others.Go(func() {
				heard[shard], _ = shardHistory.remote(ctx, s.peers, admit.Client{Name: "webhook", Duty: true}, shard, s.peers.patience, st.shards[shard].Events)
			})
		}
	}
	others.Wait()
	for shard, h := range heard {
		if h.Events > st.shards[shard].Events {
			st.shards[shard], news = h, true
		}
	}
	return news
}
