package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
)

// stormSQL works out a window's peaks from an export, by the manual's definitions alone.
// Times are in milliseconds, values in tenths, and levels in hundredths.
const stormSQL = `
with r as (
  select subregion, sensor, epoch_ms(time) as ms, round(value * 10)::int as value, round(km * 1000)::int as metre,
    (epoch_ms(time) - {start}) // {period} as period, floor((km * 1000 / {length} - subregion) * 256)::int * {cells} // 256 as cell
  from {readings}
), peaks as (
  select subregion, count(*) as readings, arg_max([value, ms, sensor, metre], (value, -ms, -sensor)) as peak from r group by all
), periods as (
  select subregion, cell, period from r group by all having 4 * count(*) filter (value > {limit}) >= count(*)
), overs as (
  select subregion, max(periods) as periods from (select subregion, cell, count(*) as periods from periods group by all) group by all
), levels as (
  select subregion, cell, period // {step} as step, floor(10 * sum(value) / count(*))::int as level from r group by all having count(*) >= 5
), rises as (
  select subregion, max(rise) as rise
  from (select subregion, level - min(level) over (partition by subregion, cell order by step) as rise from levels) group by all
)
select subregion, readings, peak[1], peak[2], peak[3], peak[4], least(coalesce(periods, 0) * {period}, {to} - {from}), coalesce(rise, 0)
from peaks left join overs using (subregion) left join rises using (subregion) order by subregion`

// calendarSQL sums up each day, week or month of a zone. A step has the times after its beginning, up to and including its end.
const calendarSQL = `
select subregion, least({to}, epoch_ms(timezone('{zone}', date_trunc('{unit}', timezone('{zone}', time - interval 1 millisecond)) + interval 1 {unit}))) as ms,
  count(*), round(min(value) * 10)::int, round(max(value) * 10)::int, count(*) filter (round(value * 10) > {limit})
from {readings} group by all order by all`

const readingsSQL = `read_parquet('{export}/readings*.parquet')
  where kind = '{kind}' and epoch_ms(time) > {from} and epoch_ms(time) <= {to} and subregion between {first} and {last} {km}`

// storm compares questions about a storm, on a network and on an export of it.
type storm struct {
	options
	*levee
	status *api.Status
}

// compareStorms asks about all of the export's window, and then about random parts of it. The network must have the default period and sealing.
func compareStorms(ctx context.Context, l *levee, o options) error {
	var manifest api.ExportPiece
	text, err := os.ReadFile(filepath.Join(o.export, "manifest.json"))
	if err == nil {
		err = json.Unmarshal(text, &manifest)
	}
	if err != nil {
		return err
	}
	s := storm{options: o, levee: l}
	if s.status, err = l.Status(ctx); err != nil {
		return err
	}
	all := api.Query{Kind: "pressure", From: manifest.From, To: manifest.To, Above: new(80.0)}
	if all.Subregions, err = api.ParseSubregions(manifest.Subregions); err != nil {
		return err
	}
	fmt.Printf("seed %d\n\n| Question | Days | Subregions | Rows | Levee, ms | worst | DuckDB, ms |\n|---|--:|--:|--:|--:|--:|--:|\n", o.seed)
	random := rand.New(rand.NewPCG(o.seed, 0))
	for q, left := all, o.random; left >= 0; q, left = s.drawPart(random, all), left-1 {
		zones := []string{"Europe/Amsterdam", "Asia/Kathmandu", "America/Santiago", "Pacific/Chatham", "UTC"}
		units := []string{"day", "week", "month"}
		if err := s.comparePeaks(ctx, q); err != nil {
			return err
		}
		if err := s.compareCalendar(ctx, q, zones[(o.random-left)%len(zones)], units[(o.random-left)%len(units)]); err != nil {
			return err
		}
	}
	fmt.Println("\nNo answer is wrong.")
	return nil
}

func (s *storm) drawPart(random *rand.Rand, all api.Query) api.Query {
	length := api.Time(float64(all.To-all.From) * math.Pow(random.Float64(), 3))
	q := api.Query{Kind: "pressure", From: all.From + api.Time(random.Int64N(int64(all.To-all.From-length))), Above: new(float64(400+random.IntN(500)) / 10)}
	first := random.IntN(len(all.Subregions))
	q.To, q.Subregions = q.From+length+1, all.Subregions[first:first+1+random.IntN(len(all.Subregions)-first)]
	switch random.IntN(4) {
	case 0:
		q.Kind, *q.Above = "moisture", math.Round(*q.Above*6)/10
	case 1:
		from := math.Round((float64(q.Subregions[0])+random.Float64())*s.status.Length) / 1000
		q.KM, q.Subregions = &api.KMRange{From: from, To: math.Round(from*1000+300) / 1000}, q.Subregions[:1]
	}
	return q
}

func (s *storm) comparePeaks(ctx context.Context, q api.Query) error {
	return s.compare(ctx, "Peaks", q, stormSQL, func() (rows []string, _ error) {
		peaks, err := s.Peaks(ctx, api.PeaksQuery{Query: q})
		if err != nil {
			return nil, err
		}
		slices.SortFunc(peaks.Places, func(a, b api.PeakPlace) int { return a.Subregion - b.Subregion })
		for _, p := range peaks.Places {
			var over, rise float64
			if p.Over != nil {
				over = math.Round(p.Over.Seconds * 1000)
			}
			if p.Rise != nil {
				rise = math.Round(p.Rise.Amount * 100)
			}
			if r := p.Peak; r != nil {
				rows = append(rows, fmt.Sprint(p.Subregion, p.Delivered, tenths(r.Value), int64(r.Time), r.Sensor, metres(r.KM), int64(over), int64(rise)))
			}
		}
		return rows, nil
	})
}

func (s *storm) compareCalendar(ctx context.Context, q api.Query, zone, unit string) error {
	asked := map[string]api.SeriesQuery{"day": {Step: api.Day}, "week": {Step: api.Week}, "month": {Months: 1}}[unit]
	asked.Query, asked.Zone = q, zone
	sql := strings.NewReplacer("{zone}", zone, "{unit}", unit).Replace(calendarSQL)
	return s.compare(ctx, fmt.Sprintf("Each %s in %s", unit, zone), q, sql, func() (rows []string, _ error) {
		series, err := s.Series(ctx, asked)
		if err != nil {
			return nil, err
		}
		for _, trend := range series.Subregions {
			for _, step := range trend.Steps {
				if step.Count > 0 {
					rows = append(rows, fmt.Sprint(trend.Subregion, int64(step.To), step.Count, tenths(*step.Lowest), tenths(*step.Highest), step.Over))
				}
			}
		}
		return rows, nil
	})
}

// compare prints a line of the table. DuckDB is timed once, in a new process, and Levee through the Go client.
func (s *storm) compare(ctx context.Context, name string, q api.Query, sql string, ask func() ([]string, error)) error {
	began := time.Now()
	duck := exec.CommandContext(ctx, s.duckdb, "-bail", "-list", "-noheader", "-separator", " ", "-c", s.fillIn(sql, q))
	duck.Stderr = os.Stderr
	text, err := duck.Output()
	if err != nil {
		return err
	}
	theirs, want := time.Since(began), strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
	var ours []float64
	for range s.rounds {
		began := time.Now()
		got, err := ask()
		if err != nil {
			return err
		}
		if ours = append(ours, 1000*time.Since(began).Seconds()); !slices.Equal(got, want) {
			return fmt.Errorf("%s of %s:\nLevee  %q\nDuckDB %q", name, q.Values().Encode(), got, want)
		}
	}
	slices.Sort(ours)
	fmt.Printf("| %s, %s above %v %v | %.2f | %d | %d | %.1f | %.1f | %d |\n", name, q.Kind, *q.Above, q.KM,
		float64(q.To-q.From)/float64(day), len(q.Subregions), len(want), ours[len(ours)/2], ours[len(ours)-1], theirs.Milliseconds())
	return nil
}

func (s *storm) fillIn(sql string, q api.Query) string {
	km := ""
	if q.KM != nil {
		km = fmt.Sprintf("and km between %v and %v", q.KM.From, q.KM.To)
	}
	sql = strings.ReplaceAll(sql, "{readings}", readingsSQL)
	for name, value := range map[string]any{
		"export": strings.ReplaceAll(s.options.export, "'", "''"), "kind": q.Kind, "from": int64(q.From), "to": int64(q.To), "limit": tenths(*q.Above), "km": km,
		"first": q.Subregions[0], "last": q.Subregions[len(q.Subregions)-1], "start": int64(s.status.Start), "period": int64(s.status.PeriodSeconds * 1000),
		"length": s.status.Length, "cells": math.Round(s.status.Length / 100), "step": 4,
	} {
		sql = strings.ReplaceAll(sql, "{"+name+"}", fmt.Sprint(value))
	}
	return sql
}
