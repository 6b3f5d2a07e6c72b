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
	slices.SortStableFunc(open, gravestFirst)
	for _, a := range open[:min(len(open), cmp.Or(page, &api.Page{Limit: api.UsualGravest}).Limit)] {
		list.Alarms = append(list.Alarms, *s.showAlarm(alarmEntry{Alarm: a}))
	}
	return c.writeJSON(http.StatusOK, &list)
}

// gravestFirst puts those that want an acknowledgement first, and among equals the dangers, by level and step.
func gravestFirst(a, b *api.Alarm) int {
	before := func(is func(*api.Alarm) bool) int {
		switch {
		case is(a) == is(b):
			return 0
		case is(a):
			return -1
		}
		return 1
	}
	return cmp.Or(
		before(func(a *api.Alarm) bool { return a.Acknowledged == nil }),
		before(func(a *api.Alarm) bool { return a.Kind == api.Danger }),
		before(func(a *api.Alarm) bool { return a.Level == api.LevelAction }),
		cmp.Compare(b.Step, a.Step),
	)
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
