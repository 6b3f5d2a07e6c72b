package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// levee asks a network's first control process.
type levee struct {
	*client.Client
	config client.Config
	http   http.Client
	body   bytes.Buffer
}

func openLevee(dir string) (*levee, error) {
	config, err := client.ReadConfig(dir)
	if err != nil {
		return nil, err
	}
	c, err := client.New(config)
	return &levee{Client: c, config: config, http: http.Client{Transport: &http.Transport{DisableCompression: true}}}, err
}

var errUnavailable = errors.New("the answer is unavailable: wait until the network has read its past")

// export writes the rows of an answer as CSV.
func (l *levee) export(ctx context.Context, w io.Writer, q api.Query) error {
	a, err := l.Query(ctx, q)
	if err != nil {
		return err
	}
	if a.Label == api.Unavailable {
		return errUnavailable
	}
	var text []byte
	for _, r := range a.Readings {
		for _, cell := range [...]int64{int64(r.Subregion), int64(r.Time), int64(r.Sensor), tenths(r.Value), metres(r.KM)} {
			text = append(strconv.AppendInt(text, cell, 10), ',')
		}
		text[len(text)-1] = '\n'
	}
	_, err = w.Write(text)
	return err
}

type result struct {
	took  time.Duration
	label api.Label
	rows  []row
	gaps  int
}

// get reads a whole reply into l.body.
func (l *levee) get(ctx context.Context, path string, params url.Values) (api.Label, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.config.Servers[0]+"/v1/"+path+"?"+params.Encode(), nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+l.config.Token)
	l.body.Reset()
	response, err := l.http.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	_, err = l.body.ReadFrom(response.Body)
	label := api.Label(response.Header.Get(api.LabelHeader))
	switch {
	case err != nil:
	case response.StatusCode != http.StatusOK:
		err = fmt.Errorf("%s: %.300s", response.Status, l.body.Bytes())
	case label == api.Unavailable:
		err = errUnavailable
	}
	return label, err
}

func (l *levee) ask(ctx context.Context, q question) (result, error) {
	params := q.Values()
	if q.path == "readings" {
		params.Set("format", "csv")
	}
	began := time.Now()
	label, err := l.get(ctx, q.path, params)
	r := result{took: time.Since(began), label: label}
	switch {
	case err != nil:
	case q.path == "overview":
		err = r.readOverview(l.body.Bytes())
	case q.path == "series":
		err = r.readSeries(l.body.Bytes(), q)
	default:
		err = r.readCSV(&l.body)
	}
	return r, err
}

func (r *result) readOverview(body []byte) error {
	var o api.Overview
	err := json.Unmarshal(body, &o)
	for _, s := range o.Subregions {
		if r.gaps += s.Gaps; s.Readings > 0 {
			r.rows = append(r.rows, row{int64(s.Subregion), int64(s.Readings), tenths(*s.Lowest), tenths(*s.Highest), int64(*s.Newest)})
		}
	}
	return err
}

func (r *result) readSeries(body []byte, q question) error {
	var series api.Series
	err := json.Unmarshal(body, &series)
	for _, trend := range series.Subregions {
		for _, s := range trend.Steps {
			if r.gaps += s.Missing; s.Count > 0 {
				r.rows = append(r.rows, row{int64(trend.Subregion), int64(s.To-q.started) / q.Step.Milliseconds(), int64(s.Count),
					tenths(*s.Lowest), int64(math.Round(100 * *s.Mean)), tenths(*s.Highest), int64(s.Over)})
			}
		}
	}
	return err
}

// readCSV reads a cell that is no number as 0, which the comparison then finds.
func (r *result) readCSV(body io.Reader) error {
	table := csv.NewReader(body)
	header, err := table.Read()
	table.ReuseRecord = true
	subregion, taken, sensor := slices.Index(header, "subregion"), slices.Index(header, "time"), slices.Index(header, "sensor")
	value, km := slices.Index(header, "value"), slices.Index(header, "km")
	for record := header; err == nil; record, err = table.Read() {
		number := func(column int) float64 {
			x, _ := strconv.ParseFloat(record[column], 64)
			return x
		}
		switch record[0] {
		case "gap":
			r.gaps++
		case "reading":
			at, _ := time.Parse(time.RFC3339, record[taken])
			r.rows = append(r.rows, row{int64(number(subregion)), at.UnixMilli(), int64(number(sensor)), tenths(number(value)), metres(number(km))})
		case "end":
			return nil
		}
	}
	return fmt.Errorf("the answer has no end: %w", err)
}
