package httpapi

import (
	"net/http"
	"net/url"

	"example.com/levee/api"
)

// briefQueryOf is queryOf for a path that also has a short form.
func (s *Server) briefQueryOf(c *call) (q asked, brief bool, err error) {
	params, err := c.params()
	if err != nil {
		return q, false, err
	}
	if brief, err = wantsBrief(params); err != nil {
		return q, false, err
	}
	params.Del("by")
	q, err = s.parseQuery(params)
	return q, brief, err
}

func (s *Server) briefOverview(o *api.Overview) *api.BriefOverview {
	brief := &api.BriefOverview{Label: o.Label, Watermark: o.Watermark, From: o.From, To: o.To, Started: o.Started, Heading: o.Heading, ByDistrict: []api.DistrictSummary{}}
	inForce, parts := s.Plan.InForce(), map[string][]api.Summary{}
	var names []string
	for _, part := range o.Subregions {
		name := inForce.DistrictOf(part.Subregion).Name
		if parts[name] == nil {
			names = append(names, name)
		}
		parts[name] = append(parts[name], part)
	}
	for _, name := range names {
		brief.ByDistrict = append(brief.ByDistrict, api.Summarise(name, parts[name]))
	}
	return brief
}

// takeNoParts removes the parameter "parts" of /v1/latest, and reports whether the list of subregions is to be left empty.
func takeNoParts(params url.Values) (bool, error) {
	given := params["parts"]
	delete(params, "parts")
	if given != nil && (len(given) > 1 || given[0] != "none" || params.Has("format")) {
		return false, problem(http.StatusBadRequest, "give parts=none once, and with no format, or leave it out")
	}
	return given != nil, nil
}
