// Package backfill gives a new cluster a past, so that old data can be tested
// without waiting for it. The reports are the ones that the scenario's sensors
// would have sealed, with their witness records, in batches signed by the
// storage nodes; or, where those would be gone, the segments that stand in for
// them. Only the radio is left out: every report arrives.
package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/node/sensor"
	"example.com/levee/internal/node/storage"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
)

const (
	// overlap is how far past the present the logs are filled, which covers the
	// cluster's start. The sensors then send the same readings again.
	overlap = 75 * time.Second
	// batchSpan is about how long a running storage node gathers reports.
	batchSpan = time.Second
	// past is the incarnation that is said to have written it all.
	past signedlog.Incarnation = 1
	// stepReadings is about how many readings are in memory at once.
	stepReadings = 50_000
)

// High is the value above which Create lists the pressure readings, in kPa.
const High = 100.0

// Past is what a cluster has been given.
type Past struct {
	Readings int
	// High are the pressure readings above High, in no order.
	High []api.Reading
}

// Create makes a cluster's directory for a network that began Age ago, and fills
// its storage nodes' disks. Start the cluster at once. It tells progress how far it has come.
func Create(ctx context.Context, o Options, progress func(reached roster.Time)) (_ *Past, err error) {
	sc := o.Scenario
	if len(sc.Faults) > 0 || len(sc.Attackers) > 0 {
		return nil, errors.New("a scenario with faults or attackers cannot be given a history: their times count from the network's start")
	}
	dir, err := cluster.Create(o.Dir, sc, deploy.Options{Start: time.Now().Add(-o.Age)})
	if err != nil {
		return nil, err
	}
	f := &filler{plan: dir.Plan}
	defer func() {
		for _, d := range f.disks {
			d.Sync(1)
			err = errors.Join(err, d.Close())
		}
	}()
	if err := f.open(dir, sc); err != nil {
		return nil, err
	}
	// The control center is left one span to seal, which is the most that it ever has.
	sealed := segment.IntervalAt(f.plan, 0, max(0, f.plan.PeriodAt(f.plan.Start.Add(o.Age-f.plan.SealAfter))-f.plan.IntervalPeriods())).First
	if o.Unsealed {
		sealed = 0
	}
	if err := f.seal(ctx, sealed, progress); err != nil {
		return nil, err
	}
	ahead := overlap
	if o.onlyPast {
		ahead = -f.plan.Period
	}
	step := roster.Period(max(1, stepReadings/f.plan.Enrolled()))
	for first := sealed; ctx.Err() == nil; first += step {
		last := min(first+step-1, f.plan.PeriodAt(roster.TimeOf(time.Now().Add(ahead))))
		f.inParallel(func(d *subregionLog) { d.measure(first, last) })
		f.inParallel(f.log)
		for _, d := range f.logs {
			for _, r := range d.measured {
				f.note(r.Subregion, segment.Reading{Slot: r.Slot, Value: r.Value, X: r.X})
			}
		}
		progress(f.plan.PeriodStart(last))
		if last < first+step-1 {
			break
		}
	}
	return &f.past, ctx.Err()
}

func (f *filler) note(s int, r segment.Reading) {
	f.past.Readings++
	if f.plan.Kind(r.Sensor) == roster.Pressure && r.Value.Float() > High {
		f.past.High = append(f.past.High, rowOf(f.plan, s, r))
	}
}

func rowOf(plan *roster.Plan, s int, r segment.Reading) api.Reading {
	return api.Reading{Sensor: int(r.Sensor), Subregion: s, Time: plan.TimeOf(r.Slot).Stamp(), Value: r.Value.Float(), KM: plan.KM(s, r.X)}
}

type filler struct {
	plan      *roster.Plan
	authority keys.Authority
	land      *field.Field
	past      Past
	disks     []*pebbledisk.Disk
	logs      []*subregionLog
}

// subregionLog is one subregion: the sensors whose home it is, and its log.
type subregionLog struct {
	plan    *roster.Plan
	index   int
	sensors []instruments
	ring    *keys.Ring
	// measured is its own sensors' readings in this step, wherever they took them.
	measured []reading

	keys keys.Storage
	// copies and offices are in the order of Plan.Holders.
	copies, offices []*signedlog.Archive
}

type instruments struct {
	id roster.SensorID
	*field.Sensor
}

type reading struct {
	report.Header
	taken  roster.Time
	digest report.Digest
}

func openDisk(dir *deploy.Directory, n int) (*pebbledisk.Disk, error) {
	return pebbledisk.Open(dir.DataDir(message.Addr{Role: message.Storage, Index: n}), pebbledisk.Options{
		Synced: func(uint64) {}, Fail: func(err error) { panic(fmt.Errorf("the disk of storage %d: %w", n, err)) },
	})
}

func (f *filler) open(dir *deploy.Directory, sc *scenario.Scenario) error {
	authority, err := dir.Authority()
	if err != nil {
		return err
	}
	land, err := sc.Field(f.plan)
	if err != nil {
		return err
	}
	f.authority, f.land = authority, land
	first, public, err := dir.FirstKeys()
	if err != nil {
		return err
	}
	for n := range f.plan.Subregions() {
		disk, err := openDisk(dir, n)
		if err != nil {
			return err
		}
		f.disks = append(f.disks, disk)
		// A node marks its disk as its own when it first opens it.
		if _, err := storage.Open(f.plan.Start, storage.Options{Plan: f.plan, Index: n, Keys: first[n], Public: public, Disk: disk}); err != nil {
			return err
		}
	}
	for s := range f.plan.Subregions() {
		d := newSubregionLog(land, authority, first[s], s)
		for _, n := range f.plan.Holders(s) {
			log, err := signedlog.Open(f.plan, public, f.disks[n], signedlog.Log{Subregion: s})
			if err != nil {
				return err
			}
			office, err := signedlog.Open(f.plan, public, f.disks[n], signedlog.Log{Subregion: s, Office: true})
			if err != nil {
				return err
			}
			d.copies, d.offices = append(d.copies, log), append(d.offices, office)
		}
		f.logs = append(f.logs, d)
	}
	return nil
}

func newSubregionLog(land *field.Field, authority keys.Authority, own keys.Storage, s int) *subregionLog {
	plan := land.Plan()
	d := &subregionLog{plan: plan, index: s, ring: authority.Ring(), keys: own}
	for _, id := range plan.Members(s)[:plan.Sensors[s]] {
		d.sensors = append(d.sensors, instruments{id, land.Sensor(id)})
	}
	return d
}

func (f *filler) inParallel(work func(*subregionLog)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, d := range f.logs {
		group.Go(func() error {
			work(d)
			return nil
		})
	}
	_ = group.Wait()
}

func (d *subregionLog) measure(first, last roster.Period) {
	d.measured = d.measured[:0]
	for _, s := range d.sensors {
		for period := first; period <= last; period++ {
			slot := roster.Slot{Sensor: s.id, Period: period}
			r := reading{taken: d.plan.TimeOf(slot)}
			r.Header = sensor.HeaderAt(d.plan, slot, s.Locate(r.taken))
			r.Value, r.HasReading = s.Measure(period)
			if r.HasReading {
				r.digest = r.Claim(d.plan).Digest(d.ring.For(s.id))
				d.measured = append(d.measured, r)
			}
		}
	}
}

// takenIn returns the measured readings of subregion s, in order of time.
func (f *filler) takenIn(s int) (here []*reading) {
	for home := range f.plan.Around(s).All {
		for i := range f.logs[home].measured {
			if r := &f.logs[home].measured[i]; r.Subregion == s {
				here = append(here, r)
			}
		}
	}
	slices.SortFunc(here, func(a, b *reading) int { return cmp.Or(cmp.Compare(a.taken, b.taken), cmp.Compare(a.Sensor, b.Sensor)) })
	return here
}

// log appends the step's reports to each copy of a subregion's log. Each
// report witnesses those just before it.
func (f *filler) log(d *subregionLog) {
	here := f.takenIn(d.index)
	var entries [][]byte
	var opened roster.Time
	for i, r := range here {
		sealed := report.Report{Header: r.Header}
		for _, earlier := range here[max(0, i-f.plan.Witnesses):i] {
			if f.plan.Encoding == roster.EncodingPlain || !sealed.Block.Aggregate(f.plan, &r.Header, earlier.digest) {
				sealed.Block.Plain = append(sealed.Block.Plain, earlier.digest)
			}
		}
		if len(entries) == 0 {
			opened = r.taken
		}
		entries = append(entries, sealed.Encode(f.plan, d.ring.For(r.Sensor)))
		if i+1 == len(here) || here[i+1].taken.Sub(opened) > batchSpan || len(entries) == signedlog.MaxEntries {
			// Signatures are deterministic, and signing again is cheaper than checking.
			for _, log := range d.copies {
				log.Append(d.keys.Signer, past, entries)
			}
			entries = nil
		}
	}
}
