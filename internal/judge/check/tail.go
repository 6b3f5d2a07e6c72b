package check

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Tail says when half, 90% and the last of the districts had their readings and answers, and what the slowest queries had in common.
func (r *Result) Tail() string {
	return r.Districts.tailLine("surface p99", surfaceOf) + r.Districts.tailLine("wait p99", waitOf) + r.slowestLine()
}

func (ds Districts) tailLine(name string, figure func(*Minute) *Spread) string {
	var p99s []Took
	for _, d := range ds {
		if all := (Districts{d}).sum(figure); all.Count() > 0 {
			p99s = append(p99s, Took(all.Quantile(0.99)))
		}
	}
	if len(p99s) == 0 {
		return ""
	}
	slices.Sort(p99s)
	return Line(name, "of half the districts %v, of 90%% %v, of the last %v", Quantile(p99s, 0.5), Quantile(p99s, 0.9), Quantile(p99s, 1))
}

// slowestLine compares the staff's slowest 1% of queries with all of them.
func (r *Result) slowestLine() string {
	all := &r.Waits.All
	p99 := all.Quantile(0.99)
	var causes []string
	for _, cause := range []struct {
		what  string
		waits *Spread
	}{{"asked a slow node", &r.Waits.Starved}, {"were flooded", &r.Askers.Flooded.All}, {"met the crowd", &r.Askers.StaffInCrowd}} {
		if cause.waits.Count() > 0 {
			causes = append(causes, fmt.Sprintf("%.0f%% %s (%.0f%% of all)",
				100*float64(cause.waits.atLeast(p99))/float64(all.atLeast(p99)), cause.what, 100*float64(cause.waits.Count())/float64(all.Count())))
		}
	}
	if len(causes) == 0 {
		return ""
	}
	return Line("slowest 1%", "%s", strings.Join(causes, "; "))
}

// atLeast counts the durations that are no shorter than d, to within 1%.
func (s *Spread) atLeast(d time.Duration) int64 {
	n := s.never
	if s.finite != nil && d != Infinite {
		for _, bar := range s.finite.Distribution() {
			if bar.To >= d.Microseconds() {
				n += bar.Count
			}
		}
	}
	return n
}
