package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/export"
)

const minute = api.Time(60_000)

// copied is every pressure reading of some time.
type copied struct {
	from, to    api.Time
	bySubregion [][]api.Reading
	// values are theirs, in falling order.
	values []float64
}

// copyLast copies so long a time, which ended so long ago.
func copyLast(ctx context.Context, c *client.Client, ago, length time.Duration) (*copied, error) {
	present, err := c.Overview(ctx, api.Query{Kind: "pressure", Last: time.Minute})
	if err != nil {
		return nil, err
	}
	rows := &copied{from: present.To - api.Time((ago + length).Milliseconds()), to: present.To - api.Time(ago.Milliseconds())}
	if rows.from < present.Started {
		return nil, fmt.Errorf("the network has run for under %v: give it a past", ago+length)
	}
	for s := range present.Subregions {
		a, err := c.Query(ctx, api.Query{Kind: "pressure", Subregions: []int{s}, From: rows.from, To: rows.to})
		if err != nil {
			return nil, err
		}
		rows.bySubregion = append(rows.bySubregion, a.Readings)
		for _, r := range a.Readings {
			rows.values = append(rows.values, r.Value)
		}
	}
	slices.Sort(rows.values)
	slices.Reverse(rows.values)
	return rows, nil
}

func (c *copied) subregions() int { return len(c.bySubregion) }

// shape draws ten minutes of so many subregions, with a bound that about a share of the readings pass.
func (c *copied) shape(width int, share float64) shape {
	width = min(width, c.subregions())
	return func(random *rand.Rand) api.Query {
		first, to := random.IntN(c.subregions()-width+1), c.to-api.Time(random.Int64N(int64(minute)))
		above := c.values[int(float64(len(c.values)-1)*share*(0.96+0.08*random.Float64()))]
		return api.Query{Kind: "pressure", Above: &above, Subregions: api.Span(first, first+width-1), From: to - 10*minute, To: to}
	}
}

// ofSensors narrows a shape to the sensors between those of two of its rows, and ofKM to the length between them.
func (c *copied) ofSensors(draw shape) shape {
	return c.narrowed(draw, func(q *api.Query, a, b api.Reading) {
		q.Sensors = api.SensorSet{{min(a.Sensor, b.Sensor), max(a.Sensor, b.Sensor)}}
	})
}

func (c *copied) ofKM(draw shape) shape {
	return c.narrowed(draw, func(q *api.Query, a, b api.Reading) { q.KM = &api.KMRange{From: min(a.KM, b.KM), To: max(a.KM, b.KM)} })
}

func (c *copied) narrowed(draw shape, narrow func(q *api.Query, a, b api.Reading)) shape {
	return func(random *rand.Rand) api.Query {
		q := draw(random)
		rows := c.matching(q)
		narrow(&q, rows[random.IntN(len(rows))], rows[random.IntN(len(rows))])
		return q
	}
}

func (c *copied) matching(q api.Query) []api.Reading {
	rows := []api.Reading{}
	for _, s := range q.Subregions {
		for _, r := range c.bySubregion[s] {
			if q.From < r.Time && r.Time <= q.To && q.Matches(r.Value) && (q.KM == nil || q.KM.Contains(r.KM)) && (q.Sensors == nil || q.Sensors.Contains(r.Sensor)) {
				rows = append(rows, r)
			}
		}
	}
	return rows
}

func (q *request) checkBody(body []byte) error   { return q.checkText(body, q.format) }
func (q *request) checkOutput(text []byte) error { return q.checkText(text, q.printed) }

// checkText only counts the rows of CSV, and of a table.
func (q *request) checkText(text []byte, format string) (err error) {
	if q.want == nil {
		return nil
	}
	reply := q.blank()
	switch format {
	case "json":
		err = json.Unmarshal(text, reply)
	case "arrow":
		err = export.ReadArrow(text, reply.(*api.Answer))
	case "csv":
		return q.checkCount(bytes.Count(text, []byte("\nreading,")))
	default:
		_, table, _ := bytes.Cut(text, []byte("VALUE"))
		return q.checkCount(bytes.Count(table, []byte(" kPa ")))
	}
	return errors.Join(err, q.checkReply(reply))
}

func (q *request) checkCount(rows int) error {
	if rows != len(q.want) {
		return fmt.Errorf("%d rows, not %d", rows, len(q.want))
	}
	return nil
}

// sum is what an overview or a series says of some rows.
type sum struct {
	count           int
	lowest, highest float64
}

func sumOf(count int, lowest, highest *float64) sum {
	if count == 0 {
		return sum{}
	}
	return sum{count, *lowest, *highest}
}

func (s *sum) add(value float64) {
	if s.count == 0 {
		s.lowest, s.highest = value, value
	}
	*s = sum{s.count + 1, min(s.lowest, value), max(s.highest, value)}
}

func (q *request) checkSum(subregion int, from, to api.Time, count int, lowest, highest *float64) error {
	got, want := sumOf(count, lowest, highest), sum{}
	firstOf := func(subregion int) int {
		i, _ := slices.BinarySearchFunc(q.want, subregion, func(r api.Reading, s int) int { return r.Subregion - s })
		return i
	}
	for _, r := range q.want[firstOf(subregion):firstOf(subregion+1)] {
		if from < r.Time && r.Time <= to {
			want.add(r.Value)
		}
	}
	if got != want {
		return fmt.Errorf("subregion %d has %+v up to %v, not %+v", subregion, got, to, want)
	}
	return nil
}

func (q *request) checkReply(reply any) (err error) {
	if q.want == nil {
		return nil
	}
	rows := 0
	switch reply := reply.(type) {
	case *api.Answer:
		if rows = len(reply.Readings); !slices.Equal(reply.Readings, q.want) {
			err = errors.New("the rows differ from the copy's")
		}
	case *api.Overview:
		for _, s := range reply.Subregions {
			rows, err = rows+s.Readings, errors.Join(err, q.checkSum(s.Subregion, reply.From, reply.To, s.Readings, s.Lowest, s.Highest))
		}
	case *api.Series:
		for _, t := range reply.Subregions {
			for _, s := range t.Steps {
				rows, err = rows+s.Count, errors.Join(err, q.checkSum(t.Subregion, s.From, s.To, s.Count, s.Lowest, s.Highest))
			}
		}
	}
	return errors.Join(err, q.checkCount(rows))
}
