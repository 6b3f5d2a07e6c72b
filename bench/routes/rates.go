package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	gojson "github.com/goccy/go-json"
	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
)

// alarmLimit is that of pressure, in kPa.
const alarmLimit = 80

// summary is a question about the whole levee, which many clients ask at once.
type summary struct {
	name, path string
	// oneIn of the clients ask it. More of one token's would be refused for the memory of their answers.
	oneIn int
	check func(all *copied, body []byte) error
}

var summaries = []summary{
	{"latest by place", "/v1/latest?kind=pressure&by=place", 1, (*copied).checkLatest},
	{"series of an hour by the minute", "/v1/series?kind=pressure&last=1h&step=1m", 4, (*copied).checkSeries},
}

// measureRates asks the first control process for each summary, as fast as it answers. It keeps every answer, and checks them all afterwards.
func (b *bench) measureRates(ctx context.Context, clients int, each time.Duration) error {
	bodies := make([][][]byte, len(summaries))
	rates := make([]float64, len(summaries))
	for i, s := range summaries {
		if _, err := b.askFor(ctx, s.path, max(1, clients/s.oneIn), each/4); err != nil { // the first to ask leave their work for the others
			return err
		}
		began := time.Now()
		got, err := b.askFor(ctx, s.path, max(1, clients/s.oneIn), each)
		if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		bodies[i], rates[i] = got, float64(len(got))/time.Since(began).Seconds()
	}
	time.Sleep(settling)
	all, err := copyLast(ctx, b.client, 0, time.Hour+2*time.Minute)
	if err != nil {
		return err
	}
	for i, s := range summaries {
		var checks errgroup.Group
		checks.SetLimit(runtime.GOMAXPROCS(0))
		for _, body := range bodies[i] {
			checks.Go(func() error { return s.check(all, body) })
		}
		if err := checks.Wait(); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		fmt.Printf("%s: %.0f a second, of %d kB. None of %d is wrong.\n", s.name, rates[i], len(bodies[i][0])/1000, len(bodies[i]))
	}
	return nil
}

// settling is time enough for every reading that an answer can have had to be in the copy.
const settling = 3 * time.Second

func (b *bench) askFor(ctx context.Context, path string, clients int, length time.Duration) (bodies [][]byte, _ error) {
	var asking errgroup.Group
	var mu sync.Mutex
	end := time.Now().Add(length)
	for range clients {
		own := &bench{config: b.config, http: b.http}
		asking.Go(func() error {
			for time.Now().Before(end) {
				if _, err := own.get(ctx, path, "identity"); err != nil {
					return err
				}
				body := bytes.Clone(own.body.Bytes())
				mu.Lock()
				bodies = append(bodies, body)
				mu.Unlock()
			}
			return nil
		})
	}
	err := asking.Wait()
	return bodies, err
}

// between returns a subregion's rows of from < time <= to.
func (c *copied) between(subregion int, from, to api.Time) []api.Reading {
	rows := c.bySubregion[subregion]
	upTo := func(t api.Time) int { return sort.Search(len(rows), func(i int) bool { return rows[i].Time > t }) }
	return rows[upTo(from):upTo(max(from, to))]
}

// checkSeries holds each step against the copy. A reading that a step has as missing may have come since.
func (c *copied) checkSeries(body []byte) error {
	var series api.Series
	if err := gojson.Unmarshal(body, &series); err != nil || len(series.Subregions) != c.subregions() {
		return errors.Join(err, errors.New("it lacks subregions"))
	}
	for _, trend := range series.Subregions {
		for _, step := range trend.Steps {
			var want sum
			for _, r := range c.between(trend.Subregion, step.From, min(step.To, series.Watermark)) {
				want.add(r.Value)
			}
			got := sumOf(step.Count, step.Lowest, step.Highest)
			if got != want && (got.count >= want.count || got.count+step.Missing < want.count) || step.Label == api.Unavailable {
				return fmt.Errorf("subregion %d is %s with %+v up to %v, not %+v", trend.Subregion, step.Label, got, step.To, want)
			}
		}
	}
	return nil
}

// checkLatest holds the census and each place's highest value against the copy. Each sensor's newest reading is
// either its last by the watermark or a later one, since those may or may not have arrived.
func (c *copied) checkLatest(body []byte) error {
	var latest api.Latest
	if err := gojson.Unmarshal(body, &latest); err != nil || latest.Label == api.Unavailable {
		return errors.Join(err, errors.New("it is no answer"))
	}
	// over has, for each sensor, whether its possible values are above the limit.
	over, from := map[int][]bool{}, latest.Watermark-minute/2
	for s := range c.subregions() {
		for _, r := range c.between(s, from, latest.To) {
			over[r.Sensor] = append(over[r.Sensor], r.Value > alarmLimit)
		}
	}
	var least, most int
	for _, possible := range over {
		if !slices.Contains(possible, false) {
			least++
		}
		if slices.Contains(possible, true) {
			most++
		}
	}
	census, unsure := latest.Census, len(latest.Gaps)+len(latest.Pending)
	if census.Over < least-unsure || census.Over > most+unsure || max(census.Reporting-len(over), len(over)-census.Reporting) > unsure {
		return fmt.Errorf("its census is %+v, where %d sensors report and %d to %d are over", census, len(over), least, most)
	}
	if len(latest.Places) < c.subregions() {
		return fmt.Errorf("it has only %d places", len(latest.Places))
	}
	for _, p := range latest.Places {
		measured := func(r api.Reading) bool { return r.Value == *p.Highest && p.KM.Contains(r.KM) }
		banded := slices.ContainsFunc(latest.Gaps, func(g api.Gap) bool { return g.Subregion == p.Subregion }) ||
			slices.ContainsFunc(latest.Pending, func(e api.Pending) bool { return e.Subregion == p.Subregion })
		if p.Highest != nil && !banded && !slices.ContainsFunc(c.between(p.Subregion, from, latest.To), measured) {
			return fmt.Errorf("no sensor in km %v has lately measured %v", p.KM, *p.Highest)
		}
	}
	return nil
}
