package httpapi

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

func (s *Server) status(c *call) error {
	params, err := c.only("subregions", "by", "only")
	if err != nil {
		return err
	}
	brief, err := wantsBrief(params)
	if err != nil {
		return err
	}
	subregions, err := s.subregions(params)
	if err != nil {
		return err
	}
	if subregions, err = s.narrowStatus(params, subregions); err != nil {
		return err
	}
	found, err := s.surveyOf(c, surveyQuery{subregions, brief, brief || params.Has("only")})
	if err != nil {
		return err
	} else if found.Behind {
		c.markDoubtful(api.MayLackRecords)
	}

	now, plan := s.Now(), s.Plan
	status := api.Status{
		Vitals: s.own.vitals(), Role: c.role.String(), TokenName: c.name, Now: now.Stamp(), Watermark: view.WatermarkAt(plan, now).Stamp(), Start: plan.Start.Stamp(),
		Subregions: plan.Subregions(), Sensors: plan.Enrolled(), PeriodSeconds: plan.Period.Seconds(),
		Length: plan.Length, Width: plan.Width, Limits: map[string]api.Limits{}, Nodes: found.Nodes, Controls: s.withOwnView(found.Controls), Gateways: found.Gateways,
		Stretches: append(api.Stretches{}, plan.InForce().Stretches...),
		Districts: append(api.Districts{}, plan.InForce().Districts...), TokenDistrict: c.district.Name, TokenExpires: c.expires,
	}
	s.own.describe(&status)
	for kind := range roster.Kind(roster.Kinds) {
		status.Limits[kind.String()] = plan.Scales[kind].Normal.Limits()
	}
	s.describeStandbys(&status)
	if status.Edition = plan.InForce().Edition(); brief || params.Has("only") {
		status.Stretches, status.Districts = api.Stretches{}, api.Districts{}
	}
	if brief {
		s.shorten(&status, subregions)
	}
	return c.writeJSON(http.StatusOK, &status)
}

// shorten gives the short form to a status whose nodes are those that need attention.
func (s *Server) shorten(status *api.Status, subregions []int) {
	for _, district := range s.splitByDistrict(subregions) {
		sum := api.DistrictStatus{District: district.Name, Subregions: district.Subregions.String(), Nodes: map[string]int{}}
		var unwell api.Subregions
		for _, subregion := range district.Subregions {
			i, listed := slices.BinarySearchFunc(status.Nodes, subregion, func(n api.Node, subregion int) int { return cmp.Compare(n.Subregion, subregion) })
			state := api.StateUp
			if listed {
				state, unwell = status.Nodes[i].State, append(unwell, subregion)
			}
			sum.Nodes[state]++
		}
		sum.Unwell = unwell.String()
		status.ByDistrict = append(status.ByDistrict, sum)
	}
	status.ControlStates = map[api.ControlState]int{}
	for _, control := range status.Controls {
		status.ControlStates[control.State]++
	}
	status.Controls = slices.DeleteFunc(status.Controls, func(c api.Control) bool { return !c.NeedsAttention() })
	status.Nodes = status.Nodes[:min(len(status.Nodes), api.MostUnwell)]
}

// narrowStatus reads the parameter "only", by which a page that asks twice a second leaves out the names of a
// country's places. With only=own it asks about one subregion of this process's shard, so no other can delay it. A gateway has none.
func (s *Server) narrowStatus(params url.Values, subregions []int) ([]int, error) {
	switch only := params.Get("only"); {
	case !params.Has("only"), only == "nodes":
		return subregions, nil
	case only == "own" && s.isGateway():
		return nil, nil
	case only == "own":
		return []int{s.Plan.Owned(s.Index).First}, nil
	}
	return nil, problem(http.StatusBadRequest, "only=%s: use nodes or own, or leave it out", params.Get("only"))
}
