package httpapi

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"example.com/levee/api"
)

func TestThePagesOfManyShardsAddUpToTheWholeLists(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	c, ctx := w.viaGateway(0, operatorToken), t.Context()
	var nodes []int
	for distance := -2; distance <= 2; distance++ {
		nodes = append(nodes, w.middleOf(distance))
		w.dead[w.middleOf(distance)].Store(true)
	}
	down := func(open bool) (all []api.Alarm) {
		return slices.DeleteFunc(must(c.Alarms(ctx)).Alarms, func(a api.Alarm) bool { return a.Kind != api.NodeDown || open != (a.Closed == nil) })
	}
	w.eventually("each shard has an alarm", func() bool { return len(down(true)) == len(nodes) })
	for i, a := range down(true) {
		if i%2 == 0 {
			must(c.Acknowledge(ctx, a, api.Note{}))
		}
		if i > 0 {
			must(c.ActOnAlarm(ctx, a.ID, api.VerbClear, api.Note{}))
		}
		must(c.Note(ctx, api.PlacedNote{Note: api.Note{Comment: fmt.Sprint("patrol ", i)}, Subregions: "0-" + strconv.Itoa(nodes[i])}))
	}
	must(c.AddToken(ctx, api.TokenRequest{Name: "dana", Role: "viewer"}))

	whole := must(c.Actions(ctx)).Actions
	if len(whole) != 3+4+5+1 {
		t.Fatalf("the log is %+v", whole)
	}
	var paged []api.Action
	for page := (&api.Page{Limit: 2}); ; {
		list := must(c.FindActions(ctx, api.ActionQuery{Page: page}))
		if paged = append(list.Actions, paged...); list.More == nil {
			break
		}
		page.Before = list.More.Before
	}
	if !slices.Equal(paged, whole) {
		t.Errorf("the pages have %+v", paged)
	}

	var wanted, got []string
	for _, a := range must(c.Alarms(ctx)).Alarms {
		if a.Closed != nil {
			wanted = append(wanted, a.ID)
		}
	}
	for page := (&api.Page{Limit: 1}); ; {
		list := must(c.FindAlarms(ctx, api.AlarmQuery{Page: page}))
		for _, a := range list.Alarms {
			if a.Closed != nil {
				got = append(got, a.ID)
			}
		}
		if list.More == nil {
			break
		} else if page.Before = list.More.Before; list.More.Alarms != len(wanted)-len(got) {
			t.Errorf("after %d of %d alarms it says %+v", len(got), len(wanted), list.More)
		}
	}
	if len(wanted) < 4 || !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(wanted))) {
		t.Errorf("the pages have %v of %v", got, wanted)
	}
}

func TestAShortAlarmListCountsByDistrictAndKeepsADeadShardsAlarms(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	c, ctx := w.viaGateway(0, operatorToken), t.Context()
	west, east := w.nodesDown(w.middleOf(-2)), w.nodesDown(w.middleOf(1))
	w.eventually("the gateway remembers the first", func() bool { return w.gateways[0].lastOpen.all()[0].entries[west.ID].Alarm != nil })
	must(c.Acknowledge(ctx, west, api.Note{}))
	list := must(c.AlarmsByDistrict(ctx, 1))
	if sums := list.ByDistrict; len(list.Alarms) != 1 || list.Alarms[0].ID != east.ID || sums[0].Open != 1 || sums[0].Unacknowledged != 0 ||
		sums[1].Unacknowledged != 1 || sums[1].Kinds[api.NodeDown] != 1 || sums[1].Affected != strconv.Itoa(w.middleOf(1)) || sums[2].Open != 0 {
		t.Errorf("the list is %+v", list)
	}
	w.kill(0)
	w.kill(1)
	list = must(c.AlarmsByDistrict(ctx, 5))
	if list.ByDistrict[0].Open != 1 || !slices.Equal(list.Unreachable, w.servers[0].subregionsOf(0)) {
		t.Errorf("with the first shard dead the list is %+v", list)
	}
}
