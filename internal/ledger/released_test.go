package ledger_test

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// releasedPast is the disk of a ledger that sealed a past in Zstandard columns, and kept summaries and totals of them.
type releasedPast struct {
	Seed uint64
	Disk []disk.Change
	// Trends are what that ledger answered, rates included.
	Trends []api.Trend
}

func (p *past) trends() (all []api.Trend) {
	for _, periods := range []roster.Period{7, p.plan.IntervalPeriods(), 1000} {
		q := query.Query{Values: roster.AllValues, From: p.plan.Start + 45e9, To: p.plan.PeriodStart(p.periods / 2), Watermark: p.plain.now}
		trend, _ := p.sealing.Trend(q, query.Stepping{Periods: periods, Normal: p.plan.Scales[q.Kind].Normal}, 2, ledger.Standing{Facts: availability.Sound()}, carryOn)
		all = append(all, trend)
	}
	return all
}

// withMarginsOf allows a rate only a wider margin, with its rounding and direction, or to be unclear where only a longer
// window was steady. That ledger did not allow for sensors that come and go.
func withMarginsOf(trends, released []api.Trend) []api.Trend {
	allow := func(r, old *api.Rate) {
		switch {
		case r == nil || old == nil || r.Margin <= old.Margin:
		case r.Direction == api.Unclear && old.Direction == api.Steady && r.From > old.From && max(r.To-old.To, old.To-r.To) < 5000: // rows end before their period does
			*r = *old
		case math.Abs(r.PerMinute-old.PerMinute) < 0.6*math.Pow10(-api.RateDecimals(r.Margin)):
			r.PerMinute, r.Margin, r.Direction = old.PerMinute, old.Margin, old.Direction
		}
	}
	for i, trend := range trends {
		allow(trend.Rate, released[i].Rate)
		for j := range min(len(trend.Steps), len(released[i].Steps)) {
			allow(trend.Steps[j].Rate, released[i].Steps[j].Rate)
		}
	}
	return trends
}

func TestHistoryThatWasSealedInColumnsGivesTheSameAnswers(t *testing.T) {
	file, err := os.Open("testdata/columns.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var released releasedPast
	if text, err := gzip.NewReader(file); err != nil || json.NewDecoder(text).Decode(&released) != nil {
		t.Fatal("the file cannot be read", err)
	}
	p := newPast(t, released.Seed)
	p.happen(func() {})
	p.sealing.Ledger, p.sealing.disk = nil, disk.NewMemory()
	p.sealing.disk.Write(released.Disk...)
	for range 3 {
		p.sealing.restart()
		trends := p.trends()
		text, _ := json.Marshal(trends)
		p.same("the trends", query.Query{}, withMarginsOf(trends, released.Trends), released.Trends)
		if got := fmt.Sprintf("%.8x", sha256.Sum256(text)); got != "cdb4346f1dd4c94f" {
			t.Fatalf("the rates that allow for sensors that come and go have changed, to %s", got)
		}
		p.compare(p.sealing)
	}
	for p.sealing.IndexOldHistory() {
		p.sealing.restart()
	}
	checkIndex := func(want string) {
		if got := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, p.sealing.table('I')))); got != want {
			t.Errorf("the index is %s. If its records have changed, raise indexVersion", got)
		}
	}
	checkIndex("c6982b62918fd140")
	for _, record := range peakRecordsOf(p.sealing.disk) {
		p.sealing.disk.Write(disk.Delete(record.Key))
	}
	checkIndex("ec05f8b0c948e51b") // as release 0.6.0 wrote it
	if len(p.sealing.table('U'))+len(p.sealing.table('X')) > 0 {
		t.Error("the old index is left")
	}
	// A late reading joins a segment of each form.
	for _, a := range []*account{p.plain, p.sealing} {
		a.enter(reading(p.plan.Members(2)[0], 3, 2, 1234))
	}
	p.seal(roster.MaxPeriods)
	p.compare(p.sealing)
}
