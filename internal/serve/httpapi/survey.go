package httpapi

import (
	"cmp"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
)

// A status is put together from what each shard says of its own storage nodes and control processes.
// So nobody has to watch the whole network in order to show it.

// surveyQuery names some subregions. With Brief, only their nodes that need attention are listed.
type surveyQuery struct {
	Subregions []int
	Brief      bool
}

// survey is the state of some subregions' nodes, and of their shards' control processes. Requests share it, so none may change it.
type survey struct {
	// Nodes and Controls are in order.
	Nodes    []api.Node
	Controls []api.Control
	// Behind says that only a process that is cut off has answered for some.
	Behind bool
}

var shardSurvey = shardCall[surveyQuery, survey]{"nodes", func(s *Server, _ *call, q surveyQuery) (survey, error) {
	nodes := slices.DeleteFunc(s.Node.Nodes(s.Now()), func(n api.Node) bool {
		_, asked := slices.BinarySearch(q.Subregions, n.Subregion)
		return !asked
	})
	for i := range nodes {
		nodes[i].Vitals = s.storageVitals(nodes[i].Subregion)
	}
	if q.Brief {
		nodes = slices.DeleteFunc(nodes, func(n api.Node) bool { return !n.NeedsAttention(s.Plan.Subregions()) })
	}
	controls := slices.DeleteFunc(s.controlStates(), func(c api.Control) bool { return c.Shard != s.shard })
	return survey{Nodes: nodes, Controls: controls}, s.owns(q.Subregions...)
}}

// surveyOf shares one round of the shards among the requests that wait together.
func (s *Server) surveyOf(c *call, q surveyQuery) (survey, error) {
	lanes := &s.lists.surveys
	if q.Brief {
		lanes = &s.lists.briefSurveys
	}
	return together(c.Context(), s, lanes, c.client, q.Subregions, func(c *call) survey { return s.askForSurvey(c, q) })
}

func (s *Server) askForSurvey(c *call, q surveyQuery) survey {
	shares, behind := shardSurvey.acrossNoting(s, c, q.Subregions, s.peers.patience, func(some []int) surveyQuery { return surveyQuery{some, q.Brief} })
	all := survey{Nodes: []api.Node{}, Behind: behind != nil}
	for _, sh := range shares {
		if sh.err != nil {
			sh.out = s.unsurveyed(sh.ShardSplit, sh.err)
		}
		all.Nodes, all.Controls = append(all.Nodes, sh.out.Nodes...), append(all.Controls, sh.out.Controls...)
	}
	return all
}

// unsurveyed stands for the survey of a shard that gave none.
func (s *Server) unsurveyed(share query.ShardSplit, failure error) (none survey) {
	for _, n := range share.Subregions {
		none.Nodes = append(none.Nodes, api.Node{Subregion: n, State: api.StateUnknown, Reason: "no control process of its shard answered"})
	}
	for _, index := range s.Plan.ReplicasOf(share.Shard) {
		state := unanswered(index)
		if refusal := asProblem(failure); refusal != nil {
			state.State, state.Reason = api.ControlUnknown, "its shard has refused to say: "+refusal.Detail
		}
		state.Shard, state.URL = share.Shard, s.peers.addressOf(index)
		none.Controls = append(none.Controls, state)
	}
	return none
}

// withOwnView returns the surveyed control processes, and those that this one watches. Its own word counts for those.
func (s *Server) withOwnView(surveyed []api.Control) []api.Control {
	byIndex := map[int]api.Control{}
	for _, c := range slices.Concat(surveyed, s.controlStates()) {
		byIndex[c.Control] = c
	}
	return slices.SortedFunc(maps.Values(byIndex), func(a, b api.Control) int { return cmp.Compare(a.Control, b.Control) })
}
