package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/archive"
	"example.com/levee/internal/check"
	"example.com/levee/internal/cluster"
	"example.com/levee/internal/disk"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/scenario"
)

// MinAge leaves an hour of history that is older than the ledger keeps in memory.
const MinAge = 3 * time.Hour

// Options describe one run of Bench.
type Options struct {
	Scenario *scenario.Scenario
	// Dir must not hold a cluster yet.
	Dir string
	Age time.Duration
	// Samples is how many cold hours to ask for.
	Samples int
	// Executable is the levee binary. The default is this one.
	Executable string
	Notify     func(message string)
}

// Report is what history costs.
type Report struct {
	Age        check.Took `json:"age_ms"`
	Subregions int        `json:"subregions"`
	Readings   int        `json:"readings"`
	// StorageBytes is for each reading and copy, ControlBytes for each reading and replica.
	StorageBytes float64 `json:"storage_bytes_per_reading"`
	ControlBytes float64 `json:"control_bytes_per_reading"`
	// Rebuild is the start of a control process with an empty disk, Restart with its own.
	Rebuild check.Took `json:"rebuild_ms"`
	Restart check.Took `json:"restart_ms"`
	// ControlMegabytes is its resident memory after the restart and the queries.
	ControlMegabytes float64 `json:"control_rss_mb"`
	// The waits are for every pressure reading of one subregion and one of the oldest hours.
	Samples int        `json:"samples"`
	Rows    int        `json:"rows"`
	Median  check.Took `json:"cold_p50_ms"`
	P99     check.Took `json:"cold_p99_ms"`
	Worst   check.Took `json:"cold_worst_ms"`
	// Tampered is the reason given once one old value was changed on its primary's disk.
	Tampered string `json:"tampered"`
}

func (r *Report) String() string {
	return fmt.Sprintf(`history     %.1f days in %d subregions: %d readings
on disk     %.0f B a reading in each storage copy, %.0f B in each control replica
control     ready %v after a start with an empty disk, %v after a restart; %.0f MB resident
cold hour   p50 %v, p99 %v, worst %v (%d queries of about %d rows, each checked)
tampering   caught: %s
`, time.Duration(r.Age).Hours()/24, r.Subregions, r.Readings, r.StorageBytes, r.ControlBytes,
		r.Rebuild, r.Restart, r.ControlMegabytes, r.Median, r.P99, r.Worst, r.Samples, r.Rows, r.Tampered)
}

type run struct {
	Options
	Report  Report
	cluster *cluster.Cluster
	client  *client.Client
	// truth measures again, with no help from the cluster.
	truth filler
}

// Bench fills a cluster with history, starts it and measures. A wrong answer is an error.
func Bench(ctx context.Context, o Options) (*Report, error) {
	r := &run{Options: o, Report: Report{Age: check.Took(o.Age), Samples: o.Samples}}
	if err := r.perform(ctx, r.restart, r.askCold, r.weigh, r.tamper); err != nil {
		return nil, err
	}
	return &r.Report, nil
}

// perform takes the steps on a filled and running cluster, and then stops it.
func (r *run) perform(ctx context.Context, steps ...func(context.Context) error) (err error) {
	o := r.Options
	told := time.Now()
	r.Report.Readings, err = Create(ctx, o.Dir, o.Scenario, o.Age, func(reached network.Time) {
		if time.Since(told) > 10*time.Second {
			told = time.Now()
			o.Notify(fmt.Sprint("filled up to ", reached))
		}
	})
	if err != nil {
		return err
	}
	o.Notify("starting; the control center reads the whole history once")
	began := time.Now()
	if r.cluster, err = cluster.Start(ctx, cluster.Options{Dir: o.Dir, Listen: "127.0.0.1:0", Executable: o.Executable, Notify: o.Notify}); err != nil {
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
	r.Report.Rebuild = check.Took(time.Since(began))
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
	if r.client, err = client.New(config); err != nil {
		return err
	}
	plan := r.cluster.Plan()
	authority, err := r.cluster.Directory().Authority()
	if err != nil {
		return err
	}
	land, err := r.Scenario.Field(plan)
	if err != nil {
		return err
	}
	r.truth.plan, r.Report.Subregions = plan, plan.Subregions()
	for s := range plan.Subregions() {
		r.truth.districts = append(r.truth.districts, newDistrict(land, authority, s))
	}
	return nil
}

func (r *run) awaitUp(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		status, err := r.client.Status(ctx)
		if err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.State != "up" }) {
			break
		}
	}
	return ctx.Err()
}

func (r *run) do(what scenario.Action, role scenario.Role) error {
	return r.cluster.Apply(scenario.Fault{What: what, Who: scenario.Target{Role: role}})
}

// restart kills control 0 and starts it with nothing cached. It first lets a
// checkpoint pass, or the restart would repeat the end of the rebuild.
func (r *run) restart(ctx context.Context) error {
	select {
	case <-time.After(45 * time.Second):
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := errors.Join(r.do(scenario.Kill, scenario.Control), evict(r.Dir)); err != nil {
		return err
	}
	began := time.Now()
	if err := r.do(scenario.Restart, scenario.Control); err != nil {
		return err
	}
	err := r.awaitUp(ctx)
	r.Report.Restart = check.Took(time.Since(began))
	return err
}

// hour returns a query for one subregion's hour, and the rows that it must give.
func (r *run) hour(s int, after time.Duration) (api.Query, []api.Reading) {
	plan := r.truth.plan
	from := plan.Start.Add(after.Truncate(time.Millisecond))
	to := from.Add(time.Hour)
	for home := range plan.Around(s).All {
		r.truth.districts[home].measure(plan.PeriodAt(from), plan.PeriodAt(to))
	}
	var rows []api.Reading
	for _, x := range r.truth.takenIn(s) {
		if plan.Kind(x.Sensor) == network.Pressure && from < x.taken && x.taken <= to {
			rows = append(rows, api.Reading{Sensor: int(x.Sensor), Subregion: s, Time: x.taken.Stamp(), Value: x.Value.Float(), KM: plan.KM(s, x.X)})
		}
	}
	return api.Query{Kind: "pressure", Subregions: api.Span(s, s), From: from.Stamp(), To: to.Stamp()}, rows
}

// askCold draws hours from the oldest day, and empties the page cache before each.
func (r *run) askCold(ctx context.Context) error {
	dice := rand.New(rand.NewPCG(r.Scenario.Seed, 0))
	var waits []time.Duration
	for range r.Samples {
		q, want := r.hour(dice.IntN(r.truth.plan.Subregions()), time.Duration(dice.Int64N(int64(min(24*time.Hour, r.Age-MinAge+time.Minute)))))
		if err := evict(r.Dir); err != nil {
			return err
		}
		began := time.Now()
		a, err := r.client.Query(ctx, q)
		if waits = append(waits, time.Since(began)); err != nil {
			return err
		}
		if a.Label != api.Complete || !slices.Equal(a.Readings, want) {
			return fmt.Errorf("%s gave %d rows for the %d taken, and %+v", q.Values().Encode(), len(a.Readings), len(want), a.Subregions)
		}
		r.Report.Rows = len(want)
	}
	slices.Sort(waits)
	r.Report.Median, r.Report.P99, r.Report.Worst = check.Took(check.Quantile(waits, 0.5)), check.Took(check.Quantile(waits, 0.99)), check.Took(check.Quantile(waits, 1))
	return nil
}

func (r *run) weigh(context.Context) error {
	plan, bytes := r.truth.plan, map[peer.Role]float64{}
	for _, p := range r.cluster.Info().Processes {
		err := eachFile(r.cluster.Directory().DataDir(peer.Addr{Role: p.Role, Index: p.Index}), func(_ string, size int64) error {
			bytes[p.Role] += float64(size)
			return nil
		})
		if err != nil {
			return err
		}
		if process, err := procfs.NewProc(p.PID); err == nil && p.Role == peer.Control && p.Index == 0 {
			stat, _ := process.Stat() // zero without /proc
			r.Report.ControlMegabytes = float64(stat.ResidentMemory()) / 1e6
		}
	}
	r.Report.StorageBytes = bytes[peer.Storage] / float64(r.Report.Readings*len(plan.Holders(0)))
	r.Report.ControlBytes = bytes[peer.Control] / float64(r.Report.Readings*plan.Replicas)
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

// tamper lowers the highest value of an old hour on its primary's disk, and asks again.
func (r *run) tamper(ctx context.Context) error {
	q, want := r.hour(0, 0)
	top := slices.MaxFunc(want, func(a, b api.Reading) int { return int(network.ValueOf(a.Value) - network.ValueOf(b.Value)) })
	id := network.SensorID(top.Sensor)
	row := archive.Row{Slot: network.Slot{Sensor: id, Period: r.truth.plan.LastDue(id, network.Time(top.Time)*1e6)}, Value: network.ValueOf(top.Value)}
	if err := r.do(scenario.Kill, scenario.Storage); err != nil {
		return err
	}
	if err := errors.Join(rewrite(r.cluster.Directory(), row), r.do(scenario.Restart, scenario.Storage)); err != nil {
		return err
	}
	if err := r.awaitUp(ctx); err != nil {
		return err
	}
	a, err := r.client.Query(ctx, q)
	if err != nil {
		return err
	}
	if a.Label != api.Suspect || !slices.Equal(a.Readings, want) ||
		!slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == top.Sensor && g.From == top.Time && g.Cause == api.Withheld }) {
		return fmt.Errorf("storage 0 changed the reading %+v, and the answer was %+v with gaps %+v", top, a.Subregions, a.Gaps)
	}
	r.Report.Tampered = a.Subregions[0].Reason
	return nil
}

// rewrite finds a row on the disk of storage 0, which is stopped, and halves its value.
func rewrite(dir *cluster.Directory, row archive.Row) error {
	d, err := openDisk(dir, 0)
	if err != nil {
		return err
	}
	before, _ := archive.Rows{row}.MarshalBinary() // packing cannot fail
	row.Value /= 2
	after, _ := archive.Rows{row}.MarshalBinary()
	var change disk.Change
	d.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		if bytes.Contains(value, before) {
			change = disk.Change{Key: bytes.Clone(key), Value: bytes.Replace(value, before, after, 1)}
		}
		return change.Key == nil
	})
	if change.Key == nil {
		return errors.Join(errors.New("the row to tamper with is not on the disk"), d.Close())
	}
	d.Write(change)
	d.Sync(1)
	return d.Close()
}
