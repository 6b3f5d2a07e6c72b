package httpapi

import (
	"cmp"
	"net/http"
	"slices"

	"example.com/levee/api"
)

// briefAlarms serves the short form of /v1/alarms.
func (s *Server) briefAlarms(c *call) error {
	params, err := c.only("subregions", "by", "limit")
	if err != nil {
		return err
	}
	if _, err := wantsBrief(params); err != nil {
		return err
	}
	page, err := api.ParsePage(params)
	if err != nil {
		return badRequest(err)
	}
	subregions, err := s.subregions(params)
	if err != nil {
		return err
	}
	found, end, err := s.findAlarms(c, listScope{subregions: subregions, page: new(api.Page), polled: true}, "")
	if err != nil {
		return err
	}
	open := make([]*api.Alarm, len(found))
	for i, entry := range found {
		open[i] = entry.described()
	}
	list := api.Alarms{Alarms: []api.Alarm{}, ByDistrict: s.alarmsByDistrict(subregions, open), Coverage: end.Coverage}
	slices.SortStableFunc(open, func(a, b *api.Alarm) int { return api.CompareUrgency(b, a) })
	for _, a := range open[:min(len(open), cmp.Or(page, &api.Page{Limit: api.UsualGravest}).Limit)] {
		shown := s.showAlarm(alarmEntry{Alarm: a})
		shown.History = nil // it grows for as long as a flood lasts
		list.Alarms = append(list.Alarms, *shown)
	}
	return c.writeJSON(http.StatusOK, &list)
}

// alarmsByDistrict counts each open alarm once, in the district of its first subregion. One about a process alone is in none.
func (s *Server) alarmsByDistrict(subregions []int, open []*api.Alarm) (sums []api.DistrictAlarms) {
	inForce, affected := s.Plan.InForce(), map[string][]int{}
	for _, district := range s.splitByDistrict(subregions) {
		sums = append(sums, api.DistrictAlarms{District: district.Name, Subregions: district.Subregions.String(), Kinds: map[api.AlarmKind]int{}})
	}
	for _, a := range open {
		name, here := "", among(a.Subregions, subregions)
		if len(here) > 0 {
			name = inForce.DistrictOf(here[0]).Name
		}
		i := slices.IndexFunc(sums, func(sum api.DistrictAlarms) bool { return sum.District == name })
		if i < 0 {
			i, sums = len(sums), append(sums, api.DistrictAlarms{Kinds: map[api.AlarmKind]int{}})
		}
		sums[i].Open++
		sums[i].Kinds[a.Kind]++
		if a.Acknowledged == nil {
			sums[i].Unacknowledged++
		}
		affected[name] = append(affected[name], here...)
	}
	for i := range sums {
		sums[i].Affected = api.Subregions(slices.Compact(slices.Sorted(slices.Values(affected[sums[i].District])))).String()
	}
	return sums
}
