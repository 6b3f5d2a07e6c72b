package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

type readsCounted struct {
	disk.Disk
	reads int
}

func (d *readsCounted) Get(key []byte) []byte {
	d.reads++
	return d.Disk.Get(key)
}

func openAhead(t *testing.T, d disk.Disk) (*roster.Plan, *ledger.Ledger) {
	t.Helper()
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 5))
	if err != nil {
		t.Fatal(err)
	}
	l, err := ledger.Open(plan.PeriodStart(10), plan, d, keys.Authority{}, roster.Span{Last: 4})
	if err != nil {
		t.Fatal(err)
	}
	return plan, l
}

func TestABandFarAheadOfItsReportIsDroppedAndTheReportKept(t *testing.T) {
	plan, l := openAhead(t, disk.NewMemory())
	id, neighbour, authority := plan.Members(2)[0], plan.Members(2)[1], keys.Authority{}
	band := func(id roster.SensorID, p roster.Period) report.Claim { return reading(id, p, 2, 900).Claim(plan) }
	far := 10 + roster.Period(2*time.Hour/plan.Period)
	r := reading(id, 10, 2, 400).Report
	r.Earlier = []report.Claim{band(id, 9), band(id, far)}
	for _, p := range []roster.Period{12, far} {
		r.Block.Plain = append(r.Block.Plain, band(neighbour, p).Digest(authority.Ring().For(neighbour)))
	}
	got := l.Verify(signedlog.Sign(authority.Storage(2).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 2},
		Parent: signedlog.Head{Incarnation: 1}, Entries: [][]byte{r.Encode(plan, authority.Ring().For(id))}}))
	if len(got) != 1 || !got[0].HasReading || !slices.Equal(got[0].Earlier, []report.Claim{band(id, 9)}) || !slices.Equal(got[0].Witnessed, []report.Claim{band(neighbour, 12)}) {
		t.Errorf("the ledger takes %+v", got)
	}
}

// A captured storage node can log a report of any date, and an earlier release kept any band.
func TestPagesThatAreDatedAheadAreNotReadForChallenges(t *testing.T) {
	d := &readsCounted{Disk: disk.NewMemory()}
	plan, l := openAhead(t, d)
	id := plan.Members(2)[0]
	r := reading(id, 10, 2, 400)
	for p := range roster.Period(200) {
		r.Earlier = append(r.Earlier, reading(id, 100_000+p, 2, 900).Claim(plan))
	}
	l.Enter([]ledger.Verified{r})
	l.Checkpoint(plan.PeriodStart(10))

	d.reads = 0
	if slots := l.Unexplained(2, plan.PeriodStart(11), 10, 10); len(slots) > 0 || d.reads > 0 {
		t.Errorf("%d pages were read, and %v is challenged", d.reads, slots)
	}
	if slots := l.Unexplained(2, plan.PeriodStart(100_001), 10, 10); len(slots) != 1 {
		t.Errorf("once the first is due, %v is challenged", slots)
	}

	if _, again := openAhead(t, d); again.Inherits(roster.Span{First: 2, Last: 2}) {
		t.Error("a ledger that began under the bound counts as older")
	}
	var older struct{ Tracks, Paged cbor.RawMessage }
	key := []byte{'D', 0, 2}
	if err := codec.DecodeOwn(d.Get(key), &older); err != nil {
		t.Fatal(err)
	}
	d.Write(disk.Change{Key: key, Value: codec.Encode(older)})
	if _, upgraded := openAhead(t, d); !upgraded.Inherits(roster.Span{First: 2, Last: 2}) {
		t.Error("an older ledger's pages are not vouched for")
	}
}
