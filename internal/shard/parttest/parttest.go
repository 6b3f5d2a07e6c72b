// Package parttest stands in for a control process in the tests of its parts. It has a real ledger, logs
// and office, and storage nodes that are always well. Tests that need the whole process are in package control.
package parttest

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// Chain is the one that every storage node writes.
const Chain signedlog.Incarnation = 7

// Process has caught up, ten minutes into a network of five subregions with a 10 s period.
type Process struct {
	view.Env
	Authority keys.Authority
	Office    *office.Office
	// Sub is subregion 2, whose sensors are 20 to 29.
	Sub *view.Subregion
	// Sent is what has gone to storage nodes.
	Sent []Sent
	// Apply, if set, is given each record after the office.
	Apply func(*view.Subregion, signedlog.Head, office.Record)

	t       testing.TB
	clock   setClock
	ring    *keys.Ring
	signers []ed25519.PrivateKey
}

// Sent is a message to a storage node.
type Sent struct {
	To int
	*message.Message
}

// New returns a process with an empty disk.
func New(t testing.TB, adjust ...func(*roster.Config)) *Process {
	c := roster.DefaultConfig(1.8e18, 5)
	c.Period, c.Sensors = 10*time.Second, slices.Repeat([]int{10}, 5)
	for _, f := range adjust {
		f(&c)
	}
	plan, err := roster.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	p := &Process{t: t, Authority: keys.Authority{Secret: keys.Secret{1}}, clock: setClock{steady: steady.Start.Add(60 * plan.Period)}}
	p.ring = p.Authority.Ring()
	p.Env = view.Env{Plan: plan, Clock: &p.clock, Process: caughtUp{}, Revisions: revision.NewBook(revision.Signers{Authority: p.Authority.Key()}),
		Public: p.Authority.Public(plan.Followed(0)), Signer: p.Authority.Signer(), Disk: disk.NewMemory(), Out: p, Log: slog.New(slog.DiscardHandler)}
	for s := range plan.Subregions() {
		p.signers = append(p.signers, p.Authority.Storage(s).Signer)
	}
	p.At(plan.PeriodStart(60))
	p.open()
	return p
}

// Restart saves the ledger and opens the disk again. The caller then makes its part anew.
func (p *Process) Restart() {
	p.Ledger.Checkpoint(p.Now())
	p.open()
}

// Crash is Restart with no checkpoint.
func (p *Process) Crash() { p.open() }

func (p *Process) open() {
	var err error
	if p.Ledger, err = ledger.Open(p.Plan.Start, p.Plan, p.Disk, p.Authority, p.Plan.Owned(0)); err != nil {
		p.t.Fatal(err)
	}
	open := func(log signedlog.Log) *signedlog.Archive {
		a, err := signedlog.Open(p.Plan, p.Public, p.Disk, log)
		if err != nil {
			p.t.Fatal(err)
		}
		return a
	}
	p.Incarnation += 1 << 40
	p.Layout = &view.Layout{Owned: p.Plan.Owned(0), Followed: p.Plan.Followed(0)}
	for s := range p.Layout.Followed.All {
		sub := &view.Subregion{Index: s, Data: open(signedlog.Log{Subregion: s}), Office: open(signedlog.Log{Subregion: s, Office: true}), Alarms: alarm.NewLog(s)}
		for _, index := range p.Plan.Holders(s) {
			sub.Holders = append(sub.Holders, holder{index: index})
		}
		p.Layout.Subregions = append(p.Layout.Subregions, sub)
	}
	p.Sub, p.Office = p.Layout.Subregion(2), office.New(p.Env, nil, alone{p: p})
	for _, sub := range p.Layout.Subregions {
		for b := range sub.Office.Since(nil) {
			alone{p: p}.ReadRecords(sub, b)
		}
	}
}

// Send implements message.Sender.
func (p *Process) Send(to message.Addr, m *message.Message) {
	p.Sent = append(p.Sent, Sent{to.Index, m})
}

// Now returns what the clock was last set to.
func (p *Process) Now() roster.Time { return p.clock.Now() }

// After lets time pass.
func (p *Process) After(d time.Duration) { p.At(p.Now().Add(d)) }

// At sets the clock, and has every storage node and a sensor agree with it.
func (p *Process) At(now roster.Time) {
	p.DoubtClock(now)
	for node := range p.Plan.Subregions() {
		p.clock.Compare(node, now, now)
	}
	p.clock.Hear(0, now+1)
}

// DoubtClock sets the clock, and leaves it unchecked.
func (p *Process) DoubtClock(now roster.Time) {
	if p.clock.Keeper != nil {
		p.clock.steady = p.clock.steady.Add(max(0, now.Sub(p.Now())))
	}
	p.clock.Keeper = clock.NewKeeper(now, now, p.Plan.Subregions(), p.Plan.Subregions())
}

// Reading returns a report of 83.4 kPa from a sensor at its home.
func Reading(id roster.SensorID, p roster.Period) *report.Report {
	return &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: p}, Subregion: int(id / 10), HasReading: true, Value: 834}}
}

// Entries encodes reports under their sensors' keys.
func (p *Process) Entries(reports ...*report.Report) (entries [][]byte) {
	for _, r := range reports {
		entries = append(entries, r.Encode(p.Plan, p.ring.For(r.Sensor)))
	}
	return entries
}

// LogIn has a primary log a batch, and the ledger read it.
func (p *Process) LogIn(s int, entries ...[]byte) *signedlog.Batch {
	b := p.Layout.Subregion(s).Data.Append(p.signers[s], Chain, entries)
	p.Ledger.Enter(p.Ledger.Verify(b))
	return b
}

// Report is LogIn for subregion 2.
func (p *Process) Report(reports ...*report.Report) *signedlog.Batch {
	return p.LogIn(2, p.Entries(reports...)...)
}

// Records returns what has been filed about subregion 2.
func (p *Process) Records() (all []office.Record) {
	for b := range p.Sub.Office.Since(nil) {
		all = append(all, office.RecordsOf(b)...)
	}
	return all
}

// Telling returns a report without a reading, in which a sensor tells of an earlier one of its own.
func (p *Process) Telling(of *report.Report, in roster.Period) *report.Report {
	later := Reading(of.Sensor, in)
	later.HasReading, later.Earlier = false, []report.Claim{of.Claim(p.Plan)}
	return later
}

// Finish takes the steps of a background task until it has no more to do.
func Finish(step func() (aside func(), more bool)) {
	for aside, more := step(); aside != nil || more; aside, more = step() {
		if aside != nil {
			aside()
		}
	}
}
