// Package backfill measures what old data costs a cluster that was started with a past.
package backfill

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/past"
	"example.com/levee/internal/world/scenario"
)

// MinAge leaves an hour of history that is sealed, at the default age for that.
const MinAge = 6 * time.Hour

// High is the value above which the whole history is asked for, in kPa.
const High = 100.0

// Options describe one run of Bench.
type Options struct {
	Scenario *scenario.Scenario
	// Dir must not hold a cluster yet.
	Dir string
	Age time.Duration
	// Unsealed gives the cluster only original reports, as an upgrade does, and has it seal them all.
	// That times the sealing too, and has no other gain to measure. It is off because it takes 200 MB
	// for each day and subregion. Turn it on to rehearse an upgrade from 0.1.0. See journal/sealing.md.
	Unsealed bool
	// Samples is how many cold queries of each kind to make.
	Samples int
	Notify  func(message string)
}

// Report is what history costs.
type Report struct {
	Age        check.Took `json:"age_ms"`
	Subregions int        `json:"subregions"`
	Readings   int        `json:"readings"`
	// Sealing is from the first start until all that was due had been sealed.
	Sealing check.Took `json:"sealing_ms"`
	// Bytes is all disks together, for each reading. StorageBytes is for each
	// reading and copy, ControlBytes for each reading and replica.
	Bytes        float64 `json:"bytes_per_reading"`
	StorageBytes float64 `json:"storage_bytes_per_reading"`
	ControlBytes float64 `json:"control_bytes_per_reading"`
	// A control process with an empty disk answers for a recent window after
	// RebuildRecent, and for all after Rebuild. With its own disk it does after Restart.
	RebuildRecent check.Took `json:"rebuild_recent_ms"`
	Rebuild       check.Took `json:"rebuild_ms"`
	Restart       check.Took `json:"restart_ms"`
	// ControlMegabytes is its resident memory after the restart and the queries.
	ControlMegabytes float64 `json:"control_rss_mb"`
	// The waits are for every pressure reading of one subregion and one old hour.
	Samples int        `json:"samples"`
	Rows    int        `json:"rows"`
	Median  check.Took `json:"cold_p50_ms"`
	P99     check.Took `json:"cold_p99_ms"`
	Worst   check.Took `json:"cold_worst_ms"`
	// These are for the pressures above High in two subregions, over the whole history.
	WholeRows   int        `json:"whole_rows"`
	WholeFirst  check.Took `json:"whole_first_ms"`
	WholeMedian check.Took `json:"whole_p50_ms"`
	// Series is the first wait for the same history in hourly steps.
	Series check.Took `json:"series_first_ms"`
	// Tampered is the alarm's reason once a segment was altered on a storage node's disk, and Found how long that took.
	Tampered string     `json:"tampered"`
	Found    check.Took `json:"tampered_found_ms"`
}

func (r *Report) String() string {
	return fmt.Sprintf(`history     %.1f days in %d subregions: %d readings; sealing caught up after %v
on disk     %.1f B a reading in all: %.1f B in each storage copy, %.1f B in each control replica
empty disk  control answers for a recent window after %v, and for all after %v
restart     it answers after %v; %.0f MB resident
cold hour   p50 %v, p99 %v, worst %v (%d queries of about %d rows, each checked)
cold whole  %v at first, then p50 %v (pressure > %v in two subregions: %d rows, each checked)
cold series %v (the same two subregions in hourly steps)
tampering   repaired and reported after %v: %s
`, time.Duration(r.Age).Hours()/24, r.Subregions, r.Readings, r.Sealing, r.Bytes, r.StorageBytes, r.ControlBytes,
		r.RebuildRecent, r.Rebuild, r.Restart, r.ControlMegabytes, r.Median, r.P99, r.Worst, r.Samples, r.Rows,
		r.WholeFirst, r.WholeMedian, High, r.WholeRows, r.Series, r.Found, r.Tampered)
}

type run struct {
	Options
	Report  Report
	cluster *cluster.Cluster
	client  *client.Client
	// truth measures again, with no help from the cluster.
	truth     *past.Past
	plan      *roster.Plan
	authority keys.Authority
	// began is when the cluster was started.
	began time.Time
}

// Bench fills a cluster with history, starts it and measures. A wrong answer is an error.
func Bench(ctx context.Context, o Options) (*Report, error) {
	r := &run{Options: o, Report: Report{Age: check.Took(o.Age), Samples: o.Samples}}
	if err := r.perform(ctx, r.awaitSealing, r.rebuild, r.restart, r.askWhole, r.askSeries, r.askCold, r.prove, r.weigh, r.tamper); err != nil {
		return nil, err
	}
	return &r.Report, nil
}

// perform takes the steps on a filled and running cluster, and then stops it.
func (r *run) perform(ctx context.Context, steps ...func(context.Context) error) (err error) {
	o := r.Options
	o.Scenario.Past = scenario.CalmPast(o.Age)
	// The control center is left one interval to seal, which is the most that it ever has.
	if o.Scenario.Past.Originals = o.Scenario.Protocol.SealAfter * 5 / 4; o.Unsealed {
		o.Scenario.Past.Originals = o.Age
	}
	r.cluster, err = cluster.Start(ctx, cluster.Options{Dir: o.Dir, Scenario: o.Scenario, Listen: "127.0.0.1:0", Notify: o.Notify})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	if err := r.connect(); err != nil {
		return err
	}
	defer r.client.Close()
	if err := r.awaitUp(ctx); err != nil {
		return err
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) connect() error {
	config, err := client.ReadConfig(r.Dir)
	if err != nil {
		return err
	}
	config.Servers = config.Servers[:1] // control 0 is the one measured
	r.client, err = client.New(config)
	if err != nil {
		return err
	}
	r.plan, r.began = r.cluster.Plan(), r.cluster.Present().UTC()
	r.Report.Subregions, r.Report.Readings = r.plan.Subregions(), r.plan.Enrolled()*int(r.plan.PeriodAt(r.cluster.Present()))
	if r.authority, err = r.cluster.Directory().Authority(); err != nil {
		return err
	}
	r.truth, err = past.New(r.Scenario, r.plan)
	return err
}

func (r *run) awaitUp(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		status, err := r.client.Status(ctx)
		if err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.State != api.StateUp }) {
			break
		}
	}
	return ctx.Err()
}

func (r *run) do(what scenario.Action, role scenario.Role) error {
	return r.cluster.Apply(scenario.Fault{What: what, Who: scenario.Target{Role: role}})
}

func (r *run) weigh(context.Context) error {
	plan, bytes := r.plan, map[message.Role]float64{}
	for _, p := range r.cluster.Info().Processes {
		err := eachFile(r.cluster.Directory().DataDir(message.Addr{Role: p.Role, Index: p.Index}), func(_ string, size int64) error {
			bytes[p.Role] += float64(size)
			return nil
		})
		if err != nil {
			return err
		}
		if process, err := procfs.NewProc(p.PID); err == nil && p.Role == message.Control && p.Index == 0 {
			stat, _ := process.Stat() // zero without /proc
			r.Report.ControlMegabytes = float64(stat.ResidentMemory()) / 1e6
		}
	}
	r.Report.Bytes = (bytes[message.Storage] + bytes[message.Control]) / float64(r.Report.Readings)
	r.Report.StorageBytes = bytes[message.Storage] / float64(r.Report.Readings*len(plan.Holders(0)))
	r.Report.ControlBytes = bytes[message.Control] / float64(r.Report.Readings*plan.Replicas)
	return nil
}

// eachFile visits the files under dir. A store may remove one meanwhile.
func eachFile(dir string, visit func(path string, size int64) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && entry.Type().IsRegular() {
			if info, err = entry.Info(); err == nil {
				err = visit(path, info.Size())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
