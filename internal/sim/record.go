package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/levee/internal/load"
	"example.com/levee/internal/scenario"
	"example.com/levee/internal/truth"
)

// Record is Run, and writes what the checker sees into a new or empty
// directory, as a recorded cluster and its load do. It sets o's hooks.
func Record(ctx context.Context, sc *scenario.Scenario, o Options, dir string) (result *Result, err error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: a recording needs a new directory", dir)
	}
	text, err := sc.WithoutSecrets().YAML()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, load.Folder), 0o700); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(dir, "scenario.yaml"), text, 0o600); err != nil {
		return nil, err
	}
	events, err := truth.Create(filepath.Join(dir, "truth"), "sim")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, events.Close()) }()

	header := load.Header{Subregions: sc.Layout.Subregions, Period: sc.Protocol.Period, LongestWindow: sc.Queries.LongestWindow()}
	answers, err := load.NewRecorder(filepath.Join(dir, load.Folder, "sim"+load.ExchangesSuffix), header)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, answers.Close()) }()
	alarms, err := load.NewRecorder(filepath.Join(dir, load.Folder, "sim"+load.ObservationsSuffix), header)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, alarms.Close()) }()

	var failure error
	o.Truth = events
	o.Exchange = func(x *load.Exchange) { failure = cmp.Or(failure, answers.Write(load.Entry{Exchange: x})) }
	o.Streamed = func(e *load.Streamed) { failure = cmp.Or(failure, answers.Write(load.Entry{Streamed: e})) }
	o.Observation = func(seen load.Observation) { failure = cmp.Or(failure, alarms.Write(load.Entry{Observation: &seen})) }
	result, err = Run(ctx, sc, o)
	return result, errors.Join(err, failure)
}
