package httpapi

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/admit"
)

// shedAll has a shard's replicas refuse every query and round that they may.
func (w *nation) shedAll(shard int) {
	for _, control := range w.plan.ReplicasOf(shard) {
		shedder := &w.servers[control].shedder
		for range 100 {
			shedder.Observe(time.Second)
			for i := range 400 {
				_, _ = shedder.Admit(admit.Client{Name: strconv.Itoa(i), Duty: i&1 != 0, Round: i&2 != 0})
			}
		}
	}
}

func TestShardsThatShedEverythingElseStillServeTheNationsStream(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	w.hurry.Store(int64(2 * time.Millisecond))
	for shard := range 3 {
		w.shedAll(shard)
	}
	if _, text := w.requestGateway(0, http.MethodGet, "/v1/readings?"+firstMinute().Values().Encode(), operatorToken, ""); !strings.Contains(text, api.OverloadProblem) {
		t.Fatalf("a query on duty is not refused: %.300s", text)
	}
	q := api.StreamQuery{Query: api.Query{Kind: "pressure", Last: time.Minute}}
	isShedding := func(subregion int) bool { return w.plan.ShardOf(subregion) < 3 }

	onDuty := w.follow(w.viaGateway(0, operatorToken), q)
	onDuty("a label with every shard's parts", func(u client.Update) bool {
		return labelled(u) && !slices.ContainsFunc(u.Answer.Subregions, query.Unanswered)
	})
	w.eventually("a shard that sheds has the relay", func() bool { return w.servers[0].feeds.Streams()+w.servers[1].feeds.Streams() == 1 })
	onDuty("news of such a shard", func(u client.Update) bool {
		return u.Event.Change != nil && slices.ContainsFunc(u.Event.Change.Readings, func(r api.Reading) bool { return isShedding(r.Subregion) })
	})

	w.follow(w.viaGateway(1, viewerToken), q)("a viewer's label with the other shards' parts", func(u client.Update) bool {
		return labelled(u) && !slices.ContainsFunc(u.Answer.Subregions, func(p api.Part) bool { return query.Unanswered(p) != isShedding(p.Subregion) })
	})
}

func TestOthersAnswersTakeNoMemoryFromTheNationsStream(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	w.hurry.Store(int64(2 * time.Millisecond))
	q := api.StreamQuery{Query: api.Query{Kind: "pressure", Last: time.Minute}}
	standing := w.follow(w.viaGateway(0, operatorToken), q)
	standing("a label", labelled)

	for i := range w.gateways {
		g := &w.gateways[i]
		full := must(g.gate.Enter(admit.Client{Name: "other", Duty: true}))
		defer full.Leave()
		if err := full.Stand(g.Limits.Bytes); err != nil {
			t.Fatal(err)
		}
	}
	filled := w.gateways[0].Now().Stamp()
	if _, text := w.requestGateway(0, http.MethodGet, "/v1/readings?"+firstMinute().Values().Encode(), operatorToken, ""); !strings.Contains(text, api.OverloadProblem) {
		t.Fatalf("a query on duty is not refused: %.300s", text)
	}
	standing("a label since", func(u client.Update) bool { return labelled(u) && u.Event.Label.Asked > filled })
	q.Last *= 2
	w.follow(w.viaGateway(1, operatorToken), q)("a new stream's label", labelled)
}
