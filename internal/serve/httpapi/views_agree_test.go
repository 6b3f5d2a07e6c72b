package httpapi

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/export/manifest"
	"example.com/levee/internal/serve/proof"
)

var stormSeeds = flag.Uint64("storm-seeds", 3, "how many seeds TestEveryViewAgreesWithThePlainQuery plays")

// comparison holds the other views of one window against the plain query's answer, which is for all values.
type comparison struct {
	*stormy
	c         *client.Client
	q         api.Query
	plain     *api.Answer
	conflicts []string
}

func (v *comparison) equal(what string, got, want any) {
	if !reflect.DeepEqual(got, want) {
		v.conflicts = append(v.conflicts, fmt.Sprintf("%s: %.600s, and by the query %.600s", what, fmt.Sprintf("%+v", got), fmt.Sprintf("%+v", want)))
	}
}

// sameEntries compares two lists in any order.
func (v *comparison) sameEntries(what string, got, want []string) {
	surplus := map[string]int{}
	for i, entry := range slices.Concat(got, want) {
		if surplus[entry] += cmp.Compare(2*len(got), 2*i+1); surplus[entry] == 0 {
			delete(surplus, entry)
		}
	}
	v.equal(what+", surplus entries", surplus, map[string]int{})
}

func rowText(r api.Reading) string {
	return fmt.Sprint("row ", r.Subregion, r.Sensor, r.Time, r.Value, r.KM)
}

func gapText(subregion, sensor int, from api.Time, cause string) string {
	return fmt.Sprint("gap ", subregion, sensor, from, " ", cause)
}

func entriesOf(a *api.Answer) (entries []string) {
	for _, r := range a.Readings {
		entries = append(entries, rowText(r))
	}
	for _, g := range a.Gaps {
		entries = append(entries, gapText(g.Subregion, g.Sensor, g.From, string(g.Cause)))
	}
	return entries
}

// valuesIn returns those of a subregion's rows in from < time <= to, and how many are over the alarm limit.
func (v *comparison) valuesIn(s int, from, to api.Time) (values []float64, over int) {
	for _, r := range v.plain.Readings {
		if r.Subregion == s && from < r.Time && r.Time <= to {
			if values = append(values, r.Value); r.Value > 80 {
				over++
			}
		}
	}
	return values, over
}

func (v *comparison) between(from, to api.Time) *api.Answer {
	q := v.q
	q.From, q.To = from, to
	return must(v.c.Query(v.Context(), q))
}

func (v *comparison) overview() {
	o := must(v.c.Overview(v.Context(), v.q))
	v.equal("overview", []any{o.Label, o.Totals, len(o.Subregions)}, []any{v.plain.Label, v.plain.Totals, len(v.plain.Subregions)})
	for i, s := range o.Subregions {
		values, _ := v.valuesIn(s.Subregion, v.q.From, v.q.To)
		gaps := slices.DeleteFunc(slices.Clone(v.plain.Gaps), func(g api.Gap) bool { return g.Subregion != s.Subregion })
		v.equal("overview's part", []any{s.Part, s.Readings, s.Gaps}, []any{v.plain.Subregions[i], len(values), len(gaps)})
		if s.Readings > 0 && len(values) > 0 {
			v.equal("overview's extremes", []float64{*s.Lowest, *s.Highest}, []float64{slices.Min(values), slices.Max(values)})
		}
	}
}

func (v *comparison) series() {
	series := must(v.c.Series(v.Context(), api.SeriesQuery{Query: v.q, Step: time.Duration(1+v.seed%4) * time.Minute}))
	for n, first := range series.Subregions[0].Steps {
		for i, p := range v.between(first.From, first.To).Subregions {
			step, what := series.Subregions[i].Steps[n], fmt.Sprintf("series, subregion %d from %v", p.Subregion, first.From)
			values, over := v.valuesIn(p.Subregion, step.From, step.To)
			v.equal(what, []any{step.Label, step.Count, step.Over, step.Missing}, []any{p.Label, len(values), over, p.WitnessedOnly + p.Silent})
			if step.Count > 0 && len(values) > 0 {
				var sum float64
				for _, value := range values {
					sum += value
				}
				v.equal(what, []any{*step.Lowest, *step.Highest, math.Abs(*step.Mean-sum/float64(len(values))) < 0.01}, []any{slices.Min(values), slices.Max(values), true})
			}
		}
	}
}

func (v *comparison) latest() {
	l := must(v.c.Latest(v.Context(), api.LatestQuery{Query: v.q}))
	v.equal("latest", []any{l.Label, l.Totals, l.Gaps}, []any{v.plain.Label, v.plain.Totals, v.plain.Gaps})
	for i, p := range v.plain.Subregions {
		v.equal("latest's part", l.Subregions[i].Part, p)
	}
	counted := must(v.c.Latest(v.Context(), api.LatestQuery{Query: v.q, CountGaps: true}))
	v.equal("latest with its gaps counted", []any{counted.Label, counted.Totals, counted.Subregions}, []any{l.Label, l.Totals, l.Subregions})
	newest, listed := map[int]api.LastReading{}, map[int]api.LastReading{}
	note := func(r api.LastReading) {
		if known, found := newest[r.Sensor]; !found || *r.Time > *known.Time {
			newest[r.Sensor] = r
		}
	}
	for _, r := range v.plain.Readings {
		note(api.LastReading{Sensor: r.Sensor, Subregion: r.Subregion, Time: &r.Time, Value: &r.Value})
	}
	for _, g := range v.plain.Gaps {
		if g.Band != nil {
			note(api.LastReading{Sensor: g.Sensor, Subregion: g.Subregion, Time: &g.To, Band: g.Band})
		}
	}
	for _, r := range slices.Concat(l.Sensors, l.Silent) {
		listed[r.Sensor] = api.LastReading{Sensor: r.Sensor, Subregion: r.Subregion, Time: r.Time, Value: r.Value, Band: r.Band}
	}
	excused := l.Census.Retired
	for id, want := range newest {
		if got, found := listed[id]; found || excused == 0 {
			v.equal(fmt.Sprintf("latest of sensor %d, at %v", id, *want.Time), got, want)
		} else {
			excused--
		}
	}
	var census api.Census
	for _, p := range must(v.c.Latest(v.Context(), api.LatestQuery{Query: v.q, ByPlace: true})).Places {
		if !p.PlaceUnknown { // whose sensors the other places have counted
			census.Add(p.Census)
		}
		v.equal("a place's label", p.Label, v.plain.Subregions[p.Subregion].Label)
	}
	// A place counts apart the reporting sensors whose newest reading is a band that may be from elsewhere, and does not say how many of those are over.
	alarmingBands := 0
	for _, r := range l.Sensors {
		if r.Band != nil && r.Band[0] != nil && *r.Band[0] >= *l.Limits.High {
			alarmingBands++
		}
	}
	calmBands := len(slices.DeleteFunc(slices.Clone(l.Sensors), func(r api.LastReading) bool { return r.Band == nil })) - alarmingBands
	over := l.Census.Over - census.Over
	v.equal("the unlocated sensors are among those with bands", 0 <= over && over <= min(census.Unlocated, alarmingBands) && census.Unlocated-over <= calmBands, true)
	census.Reporting, census.Over, census.Unlocated = census.Reporting+census.Unlocated, census.Over+over, 0
	v.equal("the places' census", census, l.Census)
}

// export goes piece by piece, since it is cut at the retention's edge.
func (v *comparison) export() {
	dir := v.TempDir()
	must(v.c.SaveExport(v.Context(), dir, client.ExportRequest{Window: api.Window{From: v.q.From, To: v.q.To}}))
	m := must(manifest.Verify(dir, authorityKey))
	var got, want []string
	for _, piece := range m.Pieces {
		if piece.Kind == v.q.Kind {
			a := v.between(piece.From, piece.To)
			want = append(want, entriesOf(a)...)
			for _, p := range a.Subregions {
				want = append(want, fmt.Sprint(p.Subregion, piece.From, p.Label))
			}
		}
	}
	for table, text := range map[string]func(exportedRow) string{
		"readings": func(r exportedRow) string {
			return rowText(api.Reading{Sensor: int(r.Sensor), Subregion: int(r.Subregion), Time: api.Time(r.Time), Value: r.Value, KM: r.KM})
		},
		"gaps":   func(r exportedRow) string { return gapText(int(r.Subregion), int(r.Sensor), api.Time(r.From), r.Cause) },
		"labels": func(r exportedRow) string { return fmt.Sprint(r.Subregion, api.Time(r.From), r.Label) },
	} {
		for _, r := range exported(dir, table) {
			if r.Kind == v.q.Kind {
				got = append(got, text(r))
			}
		}
	}
	v.sameEntries("export", got, want)
	v.equal("export's label", m.Label, m.Label.Worse(v.plain.Label))
}

func (v *comparison) report() {
	page, over := string(must(v.c.Report(v.Context(), api.Window{From: v.q.From, To: v.q.To}))), 0
	for s := range subregions {
		_, n := v.valuesIn(s, v.q.From, v.q.To)
		over += n
	}
	bands := len(slices.DeleteFunc(slices.Clone(v.plain.Gaps), func(g api.Gap) bool { return g.Recovered || g.Band == nil || *g.Band[0] < 80 }))
	figures := regexp.MustCompile(`<b>\d+</b>readings above 80 kPa, of \d+`).FindString(page)
	v.equal("report", figures, fmt.Sprintf("<b>%d</b>readings above 80 kPa, of %d", over+bands, len(v.plain.Readings)+bands))
	if v.plain.Label == api.Unavailable || v.plain.Label == api.Suspect {
		v.equal("report is calm", strings.Contains(page, `"verdict calm"`), false)
	}
}

func (v *comparison) proof() {
	reply, err := v.c.Proof(v.Context(), v.q)
	if err != nil && strings.Contains(err.Error(), "have expired") {
		v.equal("the label of a window that is too old for a proof", api.Unavailable, v.plain.Label)
	} else if err != nil {
		v.Errorf("no proof of %v to %v: %v", v.q.From, v.q.To, err)
	} else if verdict, err := proof.Verify(reply.Body, authorityKey, &authority); err != nil {
		v.Errorf("the proof of %v to %v: %v", v.q.From, v.q.To, err)
	} else {
		v.equal("proof", []any{verdict.Label, verdict.Readings, verdict.Gaps}, []any{v.plain.Label, len(v.plain.Readings), len(v.plain.Gaps)})
	}
}

// stream has a window of its own. Its entries count up to the earlier watermark.
func (v *comparison) stream() {
	for u, err := range v.c.Stream(v.Context(), api.StreamQuery{Query: api.Query{Kind: v.q.Kind, Last: 2 * time.Minute}, AllParts: true}) {
		if err != nil {
			v.Fatal(err)
		}
		if len(u.Answer.Subregions) == 0 {
			continue
		}
		streamed, plain := *u.Answer, v.between(u.Answer.From, u.Answer.Watermark)
		streamed.Readings = slices.DeleteFunc(slices.Clone(streamed.Readings), func(r api.Reading) bool { return r.Time > streamed.Watermark })
		v.sameEntries("stream", entriesOf(&streamed), entriesOf(plain))
		v.equal("stream's parts", streamed.Subregions, plain.Subregions)
		return
	}
}

// compareViews takes a window that has ended. The network runs on, so a gap may get its cause or a period expire
// meanwhile. A view is judged only if the query about all the past says the same before and after it,
// and no node has come or gone in between.
func (w *stormy) compareViews(event string) {
	end := w.now().Add(-w.plan.Lag - time.Second).Stamp()
	at := func(share float64) api.Time { return start.Stamp() + api.Time(share*float64(end-start.Stamp())) }
	from := 0.9 * w.random.Float64()
	to := min(1, max(0.4, from+w.random.Float64()))
	v := &comparison{stormy: w, c: w.client(w.random.IntN(len(w.controls))), q: api.Query{Kind: "pressure", From: min(at(from), at(to)-60_000), To: at(to)}}
	for _, view := range []func(){v.overview, v.series, v.latest, v.stream, v.report, v.proof, v.export} {
		w.eventually("the past stands still", func() bool {
			flips := w.flips.Load()
			before := v.between(start.Stamp(), end)
			v.plain, v.conflicts = v.between(v.q.From, v.q.To), nil
			view()
			after := v.between(start.Stamp(), end)
			return w.flips.Load() == flips && slices.Equal(before.Subregions, after.Subregions) && slices.Equal(entriesOf(before), entriesOf(after))
		})
		for _, conflict := range v.conflicts[:min(3, len(v.conflicts))] {
			w.Errorf("after the %s, at %v, from %v to %v: %s", event, w.now(), v.q.From, v.q.To, conflict)
		}
	}
}

func TestEveryViewAgreesWithThePlainQuery(t *testing.T) {
	t.Parallel()
	for seed := range *stormSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newStormy(t, seed)
			w.play(w.compareViews)
		})
	}
}
