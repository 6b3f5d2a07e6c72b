package httpapi

import (
	"cmp"
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

var shardNodes = shardCall[[]int, []api.Node]{"nodes", func(s *Server, _ *call, subregions []int) ([]api.Node, error) {
	nodes := slices.DeleteFunc(s.Node.Nodes(s.Now()), func(n api.Node) bool {
		_, asked := slices.BinarySearch(subregions, n.Subregion)
		return !asked
	})
	for i := range nodes {
		nodes[i].Vitals = s.storageVitals(nodes[i].Subregion)
	}
	return nodes, s.owns(subregions...)
}}

// nodeList is shared between requests. It is behind if only a process that is cut off has answered for some.
type nodeList struct {
	nodes  []api.Node
	behind bool
}

func (s *Server) listNodes(c *call, subregions []int) nodeList {
	nodes, unreachable, behind := collectNoting(s, c, shardNodes, subregions)
	for _, n := range unreachable {
		nodes = append(nodes, api.Node{Subregion: n, State: api.StateUnknown, Reason: "no control process of its shard answered"})
	}
	slices.SortFunc(nodes, func(a, b api.Node) int { return cmp.Compare(a.Subregion, b.Subregion) })
	return nodeList{nodes, behind != nil}
}

func (s *Server) status(c *call) error {
	subregions, err := s.onlySubregions(c)
	if err != nil {
		return err
	}
	found, err := together(c.Context(), s, &s.lists.nodes, c.client, subregions, func(c *call) nodeList { return s.listNodes(c, subregions) })
	if err != nil {
		return err
	} else if found.behind {
		c.markDoubtful(api.MayLackRecords)
	}

	now, plan := s.Now(), s.Plan
	verdict, by := s.Node.Clock(now)
	status := api.Status{
		Clock:   api.ClockStatus{State: verdict.String(), OffsetSeconds: by.Seconds(), Reason: s.Node.ClockTrouble(verdict, by)},
		Control: s.Index, Vitals: s.ownVitals(), Role: c.role.String(), TokenName: c.name, Now: now.Stamp(), Watermark: s.Node.Watermark(now).Stamp(), Start: plan.Start.Stamp(),
		Subregions: plan.Subregions(), Sensors: plan.Enrolled(), PeriodSeconds: plan.Period.Seconds(),
		Length: plan.Length, Width: plan.Width, Limits: map[string]api.Limits{}, Nodes: found.nodes, Controls: s.controlStates(),
		Stretches: append(api.Stretches{}, plan.InForce().Stretches...),
	}
	status.Unlinked, status.Linkless = s.Node.Unlinked()
	if s.webhook.Active() {
		status.Webhook = new(s.webhook.State())
	}
	for kind := range roster.Kind(roster.Kinds) {
		status.Limits[kind.String()] = plan.Scales[kind].Normal.Limits()
	}
	return c.writeJSON(http.StatusOK, &status)
}
