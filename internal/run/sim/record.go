package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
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
	if err := os.MkdirAll(filepath.Join(dir, loadgen.Folder), 0o700); err != nil {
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

	header := loadgen.Header{Subregions: sc.Layout.Subregions, Period: sc.Protocol.Period, LongestWindow: sc.Queries.LongestWindow()}
	answers, err := loadgen.NewRecorder(filepath.Join(dir, loadgen.Folder, "sim"+loadgen.ExchangesSuffix), header)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, answers.Close()) }()
	alarms, err := loadgen.NewRecorder(filepath.Join(dir, loadgen.Folder, "sim"+loadgen.ObservationsSuffix), header)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, alarms.Close()) }()

	var failure error
	o.Truth = events
	o.Exchange = func(x *loadgen.Exchange) { failure = cmp.Or(failure, answers.Write(loadgen.Entry{Exchange: x})) }
	o.Streamed = func(e *loadgen.Streamed) { failure = cmp.Or(failure, answers.Write(loadgen.Entry{Streamed: e})) }
	o.Observation = func(seen loadgen.Observation) {
		failure = cmp.Or(failure, alarms.Write(loadgen.Entry{Observation: &seen}))
	}
	result, err = Run(ctx, sc, o)
	return result, errors.Join(err, failure)
}
