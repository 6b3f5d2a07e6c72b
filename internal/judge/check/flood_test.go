package check

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
)

// A row that has passed once is matched without its reading. That must hide nothing in a later answer.
func TestARowThatHasPassedIsHeldToEveryRuleAgain(t *testing.T) {
	const other = 8
	for name, c := range map[string]struct {
		spoil func(*world)
		want  []Rule
	}{
		"nothing":   {func(*world) {}, nil},
		"missing":   {func(w *world) { w.Answer.Readings = w.Answer.Readings[1:] }, []Rule{storedSurvives}},
		"the last":  {func(w *world) { w.Answer.Readings = w.Answer.Readings[:1] }, []Rule{storedSurvives}},
		"twice":     {func(w *world) { w.Answer.Readings = append(w.Answer.Readings, w.Answer.Readings[1]) }, []Rule{rowsBelong}},
		"swapped":   {func(w *world) { slices.Reverse(w.Answer.Readings) }, []Rule{rowsBelong}},
		"its value": {func(w *world) { w.Answer.Readings[0].Value += 0.1 }, []Rule{nothingForged, storedSurvives}},
		"its place": {func(w *world) { w.Answer.Readings[0].KM += 0.1 }, []Rule{positionsAreTrue}},
		"its bound": {func(w *world) { w.Query.Above = new(83.5) }, []Rule{rowsBelong}},
		"a gap too": {func(w *world) {
			rows := w.Answer.Readings
			w.storedAsGap()
			w.Answer.Readings = rows
		}, []Rule{gapsBelong}},
	} {
		w := newWorld()
		events := store(other, timeOf(other), 88, 1)
		events[0].KM = 0.7
		w.add(events...)
		w.Answer.Readings = slices.Insert(w.Answer.Readings, 0, api.Reading{Sensor: other, Subregion: 1, Time: timeOf(other), Value: 88, KM: 0.7})
		checker := w.checker(Options{Network: Network{Length: 500}})
		checker.Exchange(&w.Exchange)
		c.spoil(w)
		checker.Exchange(&w.Exchange)
		if got := slices.Sorted(maps.Keys(checker.Result().Broken)); !slices.Equal(got, slices.Sorted(slices.Values(c.want))) {
			t.Errorf("%s: broke %q, not %q", name, got, c.want)
		}
	}
}

// centerCall turns the world's complete answer into the reply to a call about the whole levee.
func centerCall(w *world, route loadgen.Route) *loadgen.Call {
	a, call := w.Answer, &loadgen.Call{Route: route, Due: w.Due, Sent: w.Sent, Received: w.Received}
	overview := &api.Overview{Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To}
	latest := &api.Latest{Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To}
	for s := range subregions {
		part := api.Part{Subregion: s, Label: api.Complete}
		if s == 1 {
			part = a.Subregions[1]
		}
		overview.Subregions, latest.Subregions = append(overview.Subregions, api.Summary{Part: part}), append(latest.Subregions, api.LatestPart{Part: part})
	}
	overview.Subregions[1].Readings, overview.Subregions[1].Lowest, overview.Subregions[1].Highest = 1, new(83.4), new(83.4)
	latest.Sensors = []api.LastReading{{Sensor: stored, Subregion: 1, Time: new(timeOf(stored)), Value: new(83.4)}}
	if route == loadgen.Overview {
		call.Parameters, call.Overview = "kind=pressure&above=80&last=1m", overview
	} else {
		call.Parameters, call.Latest = "kind=pressure&last=1m", latest
	}
	return call
}

func TestTheCentersRepliesAreChecked(t *testing.T) {
	for name, c := range map[string]struct {
		route loadgen.Route
		spoil func(*world, *loadgen.Call)
		want  Rule
	}{
		"a true overview": {loadgen.Overview, func(*world, *loadgen.Call) {}, ""},
		"true values":     {loadgen.Latest, func(*world, *loadgen.Call) {}, ""},
		"a reading more":  {loadgen.Overview, func(_ *world, c *loadgen.Call) { c.Overview.Subregions[1].Readings++ }, nothingForged},
		"too high":        {loadgen.Overview, func(_ *world, c *loadgen.Call) { *c.Overview.Subregions[1].Highest++ }, nothingForged},
		"a reading less": {loadgen.Overview, func(_ *world, c *loadgen.Call) {
			c.Overview.Subregions[1] = api.Summary{Part: c.Overview.Subregions[1].Part}
		}, completeIsWhole},
		"a subregion less":  {loadgen.Overview, func(_ *world, c *loadgen.Call) { c.Overview.Subregions = c.Overview.Subregions[:7] }, answersTheQuery},
		"a dead node":       {loadgen.Overview, func(w *world, _ *loadgen.Call) { w.fault("kill", "storage 5", 5, start) }, downUnavailable},
		"a forged value":    {loadgen.Latest, func(_ *world, c *loadgen.Call) { *c.Latest.Sensors[0].Value++ }, nothingForged},
		"the label is best": {loadgen.Latest, func(_ *world, c *loadgen.Call) { c.Latest.Subregions[3].Label = api.Suspect }, oneLabel},
		"an old value": {loadgen.Latest, func(w *world, c *loadgen.Call) {
			w.add(store(stored, timeOf(stored)+30*second, 90, 1)...)
			c.Latest.Subregions[1].Expected++
		}, completeIsWhole},
	} {
		w := newWorld()
		w.completed()
		call := centerCall(w, c.route)
		c.spoil(w, call)
		checker := w.checker(Options{})
		checker.Call(call)
		r := checker.Result()
		if r.Broken[c.want] != count(c.want != "") || r.BrokenPromises != r.Broken[c.want] || r.Askers.Center[string(c.route)].Wait.Count() != 1 {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

func TestAnOverviewByDistrictIsChecked(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*world, *api.DistrictSummary)
		want  Rule
	}{
		"a true one":       {func(*world, *api.DistrictSummary) {}, ""},
		"a match less":     {func(_ *world, d *api.DistrictSummary) { d.Matches-- }, completeIsWhole},
		"too low":          {func(_ *world, d *api.DistrictSummary) { *d.Highest-- }, completeIsWhole},
		"a subregion less": {func(_ *world, d *api.DistrictSummary) { d.Subregions = "0-2" }, answersTheQuery},
		"a hidden label":   {func(_ *world, d *api.DistrictSummary) { d.Labels = map[api.Label]string{api.Suspect: "2"} }, answersTheQuery},
		"a dead node":      {func(w *world, _ *api.DistrictSummary) { w.fault("kill", "storage 5", 5, start) }, downUnavailable},
	} {
		w := newWorld()
		w.completed()
		a := w.Answer
		brief := &api.BriefOverview{Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To, ByDistrict: []api.DistrictSummary{
			{District: "West", Subregions: "0-3", Label: api.Complete, Matches: 1, Highest: new(83.4)},
			{District: "East", Subregions: "4-7", Label: api.Complete},
		}}
		c.spoil(w, &brief.ByDistrict[0])
		checker := w.checker(Options{})
		checker.Call(&loadgen.Call{
			Route: loadgen.Overview, Parameters: "kind=pressure&above=80&last=1m&by=district", Due: w.Due, Sent: w.Sent, Received: w.Received, Brief: brief,
		})
		if r := checker.Result(); r.Broken[c.want] != count(c.want != "") || r.BrokenPromises != r.Broken[c.want] {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

var flooding = &Flooding{Began: start, Districts: []roster.Span{{Last: 3}, {First: 4, Last: 7}}, Flooded: []int{5}, Surge: true}

// watchSilently has the watcher's stream show one reading, and then nothing until it is closed five minutes on.
func watchSilently(c *Checker, row api.Reading, after api.Time) {
	stream := loadgen.Stream{Name: "watch", Query: loadgen.Query{Class: loadgen.Watch, Query: api.Query{Kind: "pressure", Above: new(80.0), Last: time.Hour}}}
	c.Streamed(&loadgen.Streamed{Stream: stream, Received: nanos(start), Event: api.Event{Answer: &api.Answer{Subregions: []api.Part{}}}})
	c.Streamed(&loadgen.Streamed{Stream: stream, Received: nanos(row.Time + after), Event: api.Event{Change: &api.Change{Entries: api.Entries{Readings: []api.Reading{row}}}}})
	c.Streamed(&loadgen.Streamed{Stream: stream, Received: nanos(start + 5*minute), Closed: true})
}

func TestTheWorstDistrictAndMinuteAreNamed(t *testing.T) {
	w := newWorld()
	w.completed()
	w.add(store(20, start+2*minute+second, 99, 5)...)
	c := w.checker(Options{Network: Network{Flooding: flooding}})
	watchSilently(c, w.Answer.Readings[0], 700)
	r := c.Result()
	if want := (WorstMinute{District: 1, Minute: 2, P99: Took(Infinite), Count: 1}); r.WorstSurface == nil || *r.WorstSurface != want || !r.Districts[1].Flooded || r.Districts[0].Flooded {
		t.Errorf("the worst is %+v:\n%s", r.WorstSurface, r)
	}
	if took := r.Districts[0].Minutes[0].Surface.Quantile(1); took.Round(10*time.Millisecond) != 700*time.Millisecond {
		t.Errorf("the dry district's reading took %v", took)
	}
	var back Result
	if text, err := json.Marshal(r); err != nil || json.Unmarshal(text, &back) != nil || !reflect.DeepEqual(Merged(&back).WorstSurface, r.WorstSurface) {
		t.Errorf("merged from JSON, the worst is %+v; %v", back.WorstSurface, err)
	}

	lost := *flooding
	lost.lost, lost.lostFor = &roster.Span{First: 4, Last: 7}, interval{start + 2*minute, start + 3*minute}
	c = w.checker(Options{Network: Network{Flooding: &lost}})
	if watchSilently(c, w.Answer.Readings[0], 700); c.Result().WorstSurface.District != 0 {
		t.Errorf("a lost shard is not excused:\n%s", c.Result())
	}
}

func TestEachAskersWaitsAreKeptApart(t *testing.T) {
	c := newWorld().checker(Options{Network: Network{Flooding: flooding}})
	for i, q := range []loadgen.Query{
		{Query: api.Query{Subregions: api.Span(0, 4)}},
		{Query: api.Query{Subregions: api.Span(4, 5)}, Crowded: true},
		{Query: api.Query{Subregions: api.Span(4, 5)}, Crowded: true, Asker: loadgen.Viewers},
		{Asker: loadgen.Center},
	} {
		for range 1 << i {
			c.Exchange(&loadgen.Exchange{Query: q, Due: nanos(start), Sent: nanos(start), Received: nanos(start), Error: "refused"})
		}
	}
	r := c.Result()
	a := &r.Askers
	got := []int64{r.Waits.All.Count(), a.Dry.All.Count(), a.Flooded.All.Count(), a.StaffInCrowd.Count(), a.Viewers.Count(), a.Center["answer"].Wait.Count()}
	if want := []int64{3, 1, 2, 2, 4, 8}; !slices.Equal(got, want) || a.StaffInCrowd.Quantile(0.5) != Infinite {
		t.Errorf("the counts are %v, not %v", got, want)
	}
}

func TestASurgeBoundsTheWatermarksLag(t *testing.T) {
	for lag, want := range map[api.Time][]string{4 * second: nil, 6 * second: {"watermark within 5 s"}, 13 * second: {"watermark within 5 s", "watermark within 12 s"}} {
		w := newWorld()
		w.completed()
		w.Answer.Watermark = w.Answer.To - lag
		if got := w.check(Options{Network: Network{Flooding: flooding}}).MissedGuards(); !slices.Equal(got, want) {
			t.Errorf("a lag of %d ms misses %q", lag, got)
		}
	}
}

func TestAStreamsSumRefusesWhatNoAnswerCouldHold(t *testing.T) {
	rows := func(subregions ...int) (e api.Entries) {
		for _, s := range subregions {
			e.Readings = append(e.Readings, api.Reading{Subregion: s})
		}
		return e
	}
	for name, c := range map[string]struct {
		change        api.Change
		fails, strays bool
	}{
		"in order":     {change: api.Change{Entries: rows(0, 2), Gone: rows(1)}},
		"out of order": {change: api.Change{Entries: rows(2, 0)}, fails: true},
		"again":        {change: api.Change{Entries: rows(1)}, fails: true},
		"never there":  {change: api.Change{Gone: rows(2)}, fails: true},
		"in no part":   {change: api.Change{Entries: rows(3)}, strays: true},
	} {
		var sum streamSum
		if sum.apply(api.Event{Change: &api.Change{}}) == nil {
			t.Fatal("a change came before any answer")
		}
		err := sum.apply(api.Event{Answer: &api.Answer{Subregions: []api.Part{{}, {Subregion: 1}, {Subregion: 2}}, Readings: rows(1).Readings}})
		if err == nil {
			err = sum.apply(api.Event{Change: &c.change})
		}
		if (err != nil) != c.fails || (len(sum.stray().Readings) > 0) != c.strays {
			t.Errorf("%s: %v, with the strays %v", name, err, sum.stray())
		}
	}
}

func TestAllCoresGiveTheSameVerdict(t *testing.T) {
	w := newWorld()
	w.events, w.Query.Subregions, w.Answer.Subregions, w.Answer.Gaps, w.Answer.Readings = nil, api.Span(0, subregions-1), nil, nil, nil
	w.Answer.Label = api.Complete
	const each = worthSharing / 2
	for s := range subregions {
		w.Answer.Subregions = append(w.Answer.Subregions, api.Part{Subregion: s, Label: api.Complete, Expected: each, Delivered: each})
		for n := range each {
			row := api.Reading{Sensor: s*each + n, Subregion: s, Time: start + second + api.Time(n), Value: 90}
			if w.add(store(row.Sensor, row.Time, row.Value, s)...); n == 7*s {
				row.Value++
			}
			w.Answer.Readings = append(w.Answer.Readings, row)
		}
	}
	one, all := w.check(Options{}), w.check(Options{AllCores: true})
	if one.Broken[nothingForged] != subregions || one.Broken[completeIsWhole] != subregions || !reflect.DeepEqual(one.Verdict, all.Verdict) {
		t.Errorf("one core finds\n%s\nand all find\n%s", one.Details(), all.Details())
	}
}
