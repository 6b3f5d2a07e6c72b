package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"text/tabwriter"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Districts has a flood's figures by place and time, since one district's bad minute is lost in the figures of a whole run.
type Districts []*District

// District is one of the plan's, or else a twentieth of the levee, which has no Name.
type District struct {
	Name  string `json:"name,omitempty"`
	First int    `json:"first_subregion"`
	Last  int    `json:"last_subregion"`
	// Flooded says that a flood reaches any of it.
	Flooded bool `json:"flooded"`
	// Minutes are by number, from 0 at the scenario's start.
	Minutes map[int]*Minute `json:"minutes"`
}

// Minute is about the readings that were taken in it, and the staff's queries that were due in it.
type Minute struct {
	// Surface is by the watcher's stream, where the node had its link.
	Surface Spread `json:"time_to_surface_stream"`
	// Wait counts a query in the district of its middle subregion.
	Wait Spread `json:"query_wait"`
}

// WorstMinute is the district and minute with the highest p99 of a figure.
type WorstMinute struct {
	District int  `json:"district"`
	Minute   int  `json:"minute"`
	P99      Took `json:"p99_ms"`
	Count    int  `json:"count"`
}

func newDistricts(f *Flooding) (all Districts) {
	if f == nil {
		return nil
	}
	for _, span := range f.Districts {
		all = append(all, &District{Name: f.Names[span], First: span.First, Last: span.Last, Flooded: f.reaches(slices.Collect(span.All)), Minutes: map[int]*Minute{}})
	}
	return all
}

func (d *District) minute(n int) *Minute {
	if d.Minutes[n] == nil {
		d.Minutes[n] = new(Minute)
	}
	return d.Minutes[n]
}

// at returns the figures of a subregion's district in the minute of a time.
func (ds Districts) at(f *Flooding, subregion int, t api.Time) *Minute {
	i := sort.Search(len(ds)-1, func(i int) bool { return ds[i].Last >= subregion })
	return ds[i].minute(int((t - f.Began) / minute))
}

func (ds *Districts) merge(other Districts) {
	for i, o := range other {
		if i == len(*ds) {
			*ds = append(*ds, &District{Name: o.Name, First: o.First, Last: o.Last, Flooded: o.Flooded, Minutes: map[int]*Minute{}})
		}
		for n, m := range o.Minutes {
			into := (*ds)[i].minute(n)
			into.Surface.Merge(&m.Surface)
			into.Wait.Merge(&m.Wait)
		}
	}
}

func surfaceOf(m *Minute) *Spread { return &m.Surface }

func waitOf(m *Minute) *Spread { return &m.Wait }

func (ds Districts) sum(figure func(*Minute) *Spread) *Spread {
	all := new(Spread)
	for _, d := range ds {
		for _, m := range d.Minutes {
			all.Merge(figure(m))
		}
	}
	return all
}

// worst returns nil if nothing was measured. Of equals, it takes the first district and then the first minute.
func (ds Districts) worst(figure func(*Minute) *Spread) (worst *WorstMinute) {
	for i, d := range ds {
		for n, m := range d.Minutes {
			s := figure(m)
			w := WorstMinute{District: i, Minute: n, P99: Took(s.Quantile(0.99)), Count: int(s.Count())}
			if w.Count > 0 && (worst == nil || cmp.Or(cmp.Compare(worst.P99, w.P99), i-worst.District, n-worst.Minute) < 0) {
				worst = &w
			}
		}
	}
	return worst
}

// table has a row for each district or minute that was measured. Its p99s are each of the worst minute or district.
func (ds Districts) table() string {
	if ds.worst(surfaceOf) == nil && ds.worst(waitOf) == nil {
		return ""
	}
	var b strings.Builder
	out := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	row := func(name string, some Districts) {
		surface, wait := some.sum(surfaceOf), some.sum(waitOf)
		if surface.Count()+wait.Count() > 0 {
			fmt.Fprintf(out, "%s\t%d\t%s\t%s\t%s\t%d\t%s\t%s\t\n", name, surface.Count(), quantileText(surface, 0.5), some.worst(surfaceOf).p99Text(),
				quantileText(surface, 1), wait.Count(), quantileText(wait, 0.5), quantileText(wait, 0.99))
		}
	}
	const columns = "\talarming\tsurface p50\t%s\tworst\tqueries\twait p50\tp99\t\n"
	fmt.Fprintf(out, "district"+columns, "worst minute's p99")
	first, last := math.MaxInt, 0
	for i, d := range ds {
		water := "dry"
		if d.Flooded {
			water = "flooded"
		}
		row(fmt.Sprintf("%s: %v, %s", strings.TrimSpace(fmt.Sprint(i, " ", d.Name)), api.Subregions(slices.Collect(roster.Span{First: d.First, Last: d.Last}.All)), water), ds[i:i+1])
		for n := range d.Minutes {
			first, last = min(first, n), max(last, n)
		}
	}
	fmt.Fprintf(out, "minute"+columns, "worst district's p99")
	for n := first; n <= last; n++ {
		var then Districts
		for _, d := range ds {
			if m := d.Minutes[n]; m != nil {
				then = append(then, &District{Minutes: map[int]*Minute{n: m}})
			}
		}
		row(fmt.Sprint(n), then)
	}
	_ = out.Flush() // into memory
	return b.String()
}

func quantileText(s *Spread, q float64) string {
	if s.Count() == 0 {
		return "-"
	}
	return Took(s.Quantile(q)).String()
}

func (w *WorstMinute) p99Text() string {
	if w == nil {
		return "-"
	}
	return w.P99.String()
}
