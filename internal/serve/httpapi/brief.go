package httpapi

import (
	"net/http"
	"net/url"

	"example.com/levee/api"
)

// wantsBrief reads the parameter "by" of a path that has a short form.
func wantsBrief(params url.Values) (bool, error) {
	if params.Has("by") && params.Get("by") != api.ByDistrict {
		return false, problem(http.StatusBadRequest, "by=%s: use by=%s for the short form, or leave it out", params.Get("by"), api.ByDistrict)
	}
	return params.Has("by"), nil
}

// splitByDistrict groups ascending subregions, in the order of each district's first. Those that are in none share an entry with no name.
func (s *Server) splitByDistrict(subregions []int) (all api.Districts) {
	inForce, places := s.Plan.InForce(), map[string]int{}
	for _, n := range subregions {
		name := inForce.DistrictOf(n).Name
		i, seen := places[name]
		if !seen {
			i, places[name] = len(all), len(all)
			all = append(all, api.District{Name: name})
		}
		all[i].Subregions = append(all[i].Subregions, n)
	}
	return all
}
