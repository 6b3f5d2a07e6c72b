package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
)

// A status is put together from what each shard says of its own storage nodes and control processes.
// So nobody has to watch the whole network in order to show it.

// surveyQuery names some subregions. With Brief, only their nodes that need attention are listed.
// Polled is for a screen that asks again and again. It takes what a shard has looked up within pollsShare, and waits for no replica.
type surveyQuery struct {
	Subregions    []int
	Brief, Polled bool
}

// survey is the state of some subregions' nodes, and of their shards' control processes. Requests share it, so none may change it.
type survey struct {
	// Nodes and Controls are in order.
	Nodes    []api.Node
	Controls []api.Control
	// Gateways are known only if one of them has made the survey, or none could.
	Gateways []api.Gateway `json:",omitempty"`
	// Behind says that only a process that is cut off has answered for some.
	Behind bool
}

var (
	shardSurvey       = shardCall[surveyQuery, survey]{"nodes", surveyShard}
	shardPolledSurvey = shardCall[surveyQuery, survey]{"polled-nodes", surveyShard}
)

// pollsShare is for how long one look at a shard's nodes, which takes its lock, serves all polls.
const pollsShare = 500 * time.Millisecond

// lastSurvey is the last such look.
type lastSurvey struct {
	mu sync.Mutex
	at time.Time
	survey
}

// ownSurvey returns that of the whole shard.
func (s *Server) ownSurvey(polled bool) survey {
	last := &s.lists.lastSurvey
	last.mu.Lock()
	defer last.mu.Unlock()
	if !polled || time.Since(last.at) >= pollsShare {
		last.at, last.Nodes = time.Now(), s.Node.Nodes(s.Now())
		for i := range last.Nodes {
			last.Nodes[i].Vitals = s.storageVitals(last.Nodes[i].Subregion)
		}
		last.Controls = slices.DeleteFunc(s.controlStates(), func(c api.Control) bool { return c.Shard != s.shard })
	}
	return last.survey
}

func surveyShard(s *Server, _ *call, q surveyQuery) (survey, error) {
	var nodes []api.Node
	whole := s.ownSurvey(q.Polled)
	for _, n := range whole.Nodes {
		if _, asked := slices.BinarySearch(q.Subregions, n.Subregion); asked && (!q.Brief || n.NeedsAttention(s.Plan.Subregions())) {
			nodes = append(nodes, n)
		}
	}
	return survey{Nodes: nodes, Controls: whole.Controls}, s.owns(q.Subregions...)
}

// surveyOf shares one round of the shards among the requests that wait together.
func (s *Server) surveyOf(c *call, q surveyQuery) (survey, error) {
	lanes := &s.lists.surveys
	if q.Polled {
		lanes = &s.lists.polledSurveys
	}
	question := fmt.Sprint(api.Subregions(q.Subregions), q.Brief)
	return together(c.Context(), s, lanes, c.client, question, q.Subregions, func(c *call) survey { return s.askForSurvey(c, q) })
}

func (s *Server) askForSurvey(c *call, q surveyQuery) survey {
	if !s.isGateway() && s.peers.GatewayClient() != nil && !s.isNear(q.Subregions) {
		return s.askGatewayForSurvey(c, q)
	}
	ask := shardSurvey
	if q.Polled {
		ask = shardPolledSurvey
	}
	shares, behind := ask.acrossNoting(s, c, q.Subregions, s.peers.Patience, func(some []int) surveyQuery { return surveyQuery{some, q.Brief, q.Polled} })
	all := survey{Nodes: []api.Node{}, Behind: behind != nil}
	for _, sh := range shares {
		if sh.err != nil {
			state := api.ControlIsDown
			if asProblem(sh.err) != nil {
				state = api.ControlUnknown // one of them has refused, so it runs
			}
			sh.out = s.unsurveyed(sh.ShardSplit, "no control process of its shard answered", state)
		}
		all.Nodes, all.Controls = append(all.Nodes, sh.out.Nodes...), append(all.Controls, sh.out.Controls...)
	}
	if s.isGateway() {
		all.Gateways = s.gatewayStates()
	}
	return all
}

const surveyPath = shardPrefix + "survey"

// surveyForControl is a gateway's side of askGatewayForSurvey.
func (s *Server) surveyForControl(c *call) error {
	var q surveyQuery
	if err := c.readJSON(maxRevisions, &q); err != nil {
		return err
	}
	if _, err := query.Subregions(s.Plan, q.Subregions); err != nil || len(q.Subregions) == 0 {
		return problem(http.StatusServiceUnavailable, "%v runs under a plan that lacks some of these subregions", s.addr())
	}
	found, err := s.surveyOf(c, q)
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &found)
}

// fetchSurvey asks as Forward does, which does not wait for gateways that are known to hang.
func (s *Server) fetchSurvey(c *call, q surveyQuery) (found survey, err error) {
	ctx, cancel := context.WithTimeout(c.Context(), writePatience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, surveyPath+"?"+onBehalfOf(c.client), nil) // its parts are well formed
	request.Header.Set("Authorization", "Bearer "+s.peers.Pass())
	body, _ := json.Marshal(q) // numbers cannot fail
	resp, err := s.peers.GatewayClient().Forward(request, body, false)
	if err != nil {
		return found, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return found, fmt.Errorf("the gateway has answered %s", resp.Status)
	}
	err = json.NewDecoder(resp.Body).Decode(&found)
	return found, err
}

// askGatewayForSurvey has only the shards nearby if no gateway answers.
func (s *Server) askGatewayForSurvey(c *call, q surveyQuery) survey {
	if found, err := s.fetchSurvey(c, q); err == nil {
		return found
	}
	found := survey{Nodes: []api.Node{}}
	for _, share := range query.Split(s.Plan, q.Subregions) {
		part := s.unsurveyed(share, "no gateway answered", api.ControlUnknown)
		if s.peers.IsBeside(share.Shard) {
			part = s.askForSurvey(c, surveyQuery{share.Subregions, q.Brief, q.Polled})
		}
		found.Behind = found.Behind || part.Behind
		found.Nodes, found.Controls = append(found.Nodes, part.Nodes...), append(found.Controls, part.Controls...)
	}
	for number, address := range s.peers.Gateways() {
		found.Gateways = append(found.Gateways, api.Gateway{Gateway: number, URL: address, State: api.ControlIsDown, Reason: fmt.Sprintf("it does not answer %v", s.addr())})
	}
	return found
}

// unsurveyed stands for the survey of a shard that gave none.
func (s *Server) unsurveyed(share query.ShardSplit, reason string, controls api.ControlState) (none survey) {
	for _, n := range share.Subregions {
		none.Nodes = append(none.Nodes, api.Node{Subregion: n, State: api.StateUnknown, Reason: reason})
	}
	for _, index := range s.Plan.ProcessesOf(share.Shard) {
		none.Controls = append(none.Controls, api.Control{Control: index, Shard: share.Shard, URL: s.peers.AddressOf(index), State: controls, Reason: reason})
	}
	return none
}

// withOwnView returns the surveyed control processes, and those that this one watches. Its own word counts for those.
// A gateway's counts only for those that their shard has not heard, since a pulse says less than a shard does of itself.
func (s *Server) withOwnView(surveyed []api.Control) []api.Control {
	byIndex := map[int]api.Control{}
	for _, c := range surveyed {
		byIndex[c.Control] = c
	}
	for _, c := range s.controlStates() {
		if !s.isGateway() || byIndex[c.Control].State == api.ControlUnknown || byIndex[c.Control].State == api.ControlIsDown {
			byIndex[c.Control] = c
		}
	}
	return append([]api.Control{}, slices.SortedFunc(maps.Values(byIndex), func(a, b api.Control) int { return cmp.Compare(a.Control, b.Control) })...)
}
