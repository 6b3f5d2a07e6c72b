package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// placedPaths are the routes that take subregions, and so take district in its place. A test holds them to api/openapi.yaml.
var placedPaths = []string{
	"/v1/readings", "/v1/readings/stream", "/v1/overview", "/v1/series", "/v1/peaks", "/v1/rules/trial", "/v1/latest", "/v1/proof", "/v1/export/readings", "/v1/export/records",
	"/v1/status", "/v1/alarms", "/v1/maintenance", "/v1/sensors", "/v1/actions", "/v1/report", "/v1/map", consoleStatusPath,
	instrumentsPath, instrumentReadingsPath, instrumentStreamPath,
}

// takeDistrict turns a request's district into its subregions, so that nothing later need know of the parameter.
// They stay names, since a stream ends when those change their meaning.
func (s *Server) takeDistrict(c *call) error {
	if !strings.Contains(c.URL.RawQuery, "district") || !slices.Contains(placedPaths, c.route.path) {
		return nil
	}
	params, err := c.params()
	switch {
	case err != nil || !params.Has("district"):
		return err
	case params.Has("subregions"):
		return problem(http.StatusBadRequest, "give district or subregions, not both: subregions can name districts too")
	}
	names := strings.Join(params["district"], ",")
	for name := range strings.SplitSeq(names, ",") {
		if _, err := s.Plan.InForce().Districts.Named(name); err != nil {
			return badRequest(err)
		}
	}
	params.Del("district")
	params.Set("subregions", names)
	c.URL.RawQuery = params.Encode()
	return nil
}

// refuseOutside refuses the whole of a change, if its token is limited to a district and any of the subregions lies outside
// that. The shard that takes the change must call it, since the process that passed it on may have missed a redrawing.
func (s *Server) refuseOutside(by *revision.Bearer, subregions ...int) error {
	if by == nil || by.District.None() {
		return nil
	}
	inForce := s.Plan.InForce()
	own := inForce.SubregionsOf(by.District)
	if own == nil {
		return problem(http.StatusForbidden, "your token is limited to district %s, which has been removed: nothing was done", by.District.Name)
	}
	outside := subregionsOutside(inForce, by.District, subregions)
	if len(outside) == 0 {
		return nil
	}
	return problem(http.StatusForbidden, "your token is limited to district %s (%s), and this is about %s: nothing was done",
		by.District.Name, own.Named(nil), outside.Named(nil))
}

// subregionsOutside returns those that are not in a district, in order and once each.
func subregionsOutside(inForce *roster.Plan, district roster.DistrictID, subregions []int) api.Subregions {
	outside := slices.DeleteFunc(slices.Clone(subregions), func(n int) bool { return inForce.DistrictOf(n) == district })
	slices.Sort(outside)
	return slices.Compact(outside)
}

// refuseBeyondDistricts is refuseOutside for something that is in no district.
func refuseBeyondDistricts(by *revision.Bearer, what string) error {
	if by == nil || by.District.None() {
		return nil
	}
	return problem(http.StatusForbidden, "your token is limited to district %s, and this is about %s: nothing was done", by.District.Name, what)
}
