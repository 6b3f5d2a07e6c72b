package archive_test

import (
	"slices"
	"testing"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/disk"
	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
)

var (
	primary = authority.Storage(1).Signer
	other   = authority.Storage(2).Signer
)

func copyOf(t *testing.T, log archive.Log, batches ...*archive.Batch) *archive.Archive {
	a, err := archive.Open(plan, public, disk.NewMemory(), log)
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range batches {
		a.Add(b)
	}
	return a
}

func rowOf(period network.Period) archive.Row {
	return archive.Row{Slot: network.Slot{Sensor: plan.Members(1)[0], Period: period}, Value: 900}
}

// contents follows a parent with the reading of one period.
func contents(parent archive.Head, period network.Period) archive.Contents {
	r := report.Report{Header: report.Header{Slot: rowOf(period).Slot, Subregion: 1, HasReading: true, Value: 900}}
	return archive.Contents{Log: log, Parent: parent, Entries: [][]byte{r.Seal(plan, authority.Ring().For(r.Sensor))}}
}

var chainStart = archive.Head{Incarnation: 1}

func TestACopyRefusesWhatIsForeignOrTooLarge(t *testing.T) {
	office, large := archive.Log{Subregion: 1, Office: true}, [][]byte{make([]byte, archive.MaxBatchSize)}
	for name, tc := range map[string]struct {
		into  archive.Log
		batch *archive.Batch
		want  archive.Outcome
	}{
		"another log's":         {log, archive.Seal(other, archive.Contents{Log: archive.Log{Subregion: 2}}), archive.Refused},
		"an unknown writer's":   {archive.Log{Subregion: 9}, archive.Seal(other, archive.Contents{Log: archive.Log{Subregion: 9}}), archive.Refused},
		"the most entries":      {log, archive.Seal(primary, archive.Contents{Log: log, Entries: make([][]byte, archive.MaxEntries)}), archive.Added},
		"one entry more":        {log, archive.Seal(primary, archive.Contents{Log: log, Entries: make([][]byte, archive.MaxEntries+1)}), archive.Refused},
		"too many bytes":        {log, archive.Seal(primary, archive.Contents{Log: log, Entries: large}), archive.Refused},
		"a large proof":         {office, archive.Seal(authority.Signer(), archive.Contents{Log: office, Entries: large}), archive.Added},
		"a record by a primary": {office, archive.Seal(primary, archive.Contents{Log: office}), archive.Refused},
	} {
		if got := copyOf(t, tc.into).Add(tc.batch); got != tc.want {
			t.Errorf("%s: outcome %d, want %d", name, got, tc.want)
		}
	}
	if got := copyOf(t, log).Add(archive.Seal(primary, contents(archive.Head{Hash: archive.Hash{1}}, 0))); got.Held() {
		t.Error("a chain may begin with any hash")
	}
}

func TestBytesOfAnotherKindAreNoBatchAndNoStatement(t *testing.T) {
	batch, statement := archive.Seal(primary, contents(chainStart, 0)).Signed, (&archive.Statement{Node: 1}).Sign(primary)
	if _, err := archive.ParseBatch(statement); err == nil {
		t.Error("a statement passed as a batch")
	}
	if _, err := archive.OpenStatement(batch, public); err == nil {
		t.Error("a batch passed as a statement")
	}
	for _, item := range []any{statement, 7} {
		if codec.Decode(codec.Encode(item), new(archive.Batch)) == nil {
			t.Errorf("%v decodes as a batch", item)
		}
	}
	if codec.Decode(codec.Encode(7), new(archive.Rows)) == nil {
		t.Error("a number decodes as rows")
	}
}

func TestAStatementIsItsNodesOwnAndItsRowsAreASet(t *testing.T) {
	s := archive.Statement{Node: 1, Rows: archive.Rows{rowOf(2), rowOf(1), rowOf(2)}}
	if _, err := archive.OpenStatement(s.Sign(other), public); err == nil {
		t.Error("one node signed in another's name")
	}
	if opened, err := archive.OpenStatement(s.Sign(primary), public); err != nil || !slices.Equal(opened.Rows, archive.Rows{rowOf(1), rowOf(2)}) {
		t.Errorf("%+v, %v", opened, err)
	}
}

func TestNoNodeIsFramedWithAnothersSignatureOrLog(t *testing.T) {
	batch := archive.Seal(primary, contents(chainStart, 3))
	empty := func(node, subregion int, horizon network.Time) *archive.Statement {
		return &archive.Statement{Node: node, Horizon: horizon,
			Inquiry: archive.Inquiry{Subregion: subregion, AsOf: archive.Vector{batch.Head}, To: network.Never - 1, Values: archive.Everything}}
	}
	taken := plan.TimeOf(rowOf(3).Slot)
	for name, tc := range map[string]struct {
		batch, statement codec.Signed
		proves           bool
	}{
		"its own batch and statement":    {batch.Signed, empty(1, 1, taken-1).Sign(primary), true},
		"a row that has just expired":    {batch.Signed, empty(1, 1, taken).Sign(primary), false},
		"a forged batch":                 {archive.Seal(other, batch.Contents).Signed, empty(1, 1, 0).Sign(primary), false},
		"no batch":                       {nil, empty(1, 1, 0).Sign(primary), false},
		"a forged statement":             {batch.Signed, empty(1, 1, 0).Sign(other), false},
		"its statement as a backup":      {batch.Signed, empty(1, 2, 0).Sign(primary), false},
		"a neighbour's, about its own":   {batch.Signed, empty(2, 2, 0).Sign(other), false},
		"a backup's, about this one too": {batch.Signed, empty(2, 1, 0).Sign(other), false},
	} {
		if _, err := archive.ProveWithheld(plan, public, tc.batch, tc.statement); (err == nil) != tc.proves {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A node that signed without holding just what the inquiry's maker holds could be made to look a cheat.
func TestACopyAgreesOnlyToAnInquiryAboutItsOwnBatches(t *testing.T) {
	first := archive.Seal(primary, contents(chainStart, 0))
	second, rival := archive.Seal(primary, contents(first.Head, 1)), archive.Seal(primary, contents(first.Head, 2))
	third := archive.Seal(primary, contents(second.Head, 3))
	otherRival := archive.Seal(primary, contents(first.Head, 4))
	type batches = []*archive.Batch
	for name, tc := range map[string]struct {
		asker, node batches
		// earlier is for a chain of an earlier start, live for the node's own.
		earlier, live bool
	}{
		"the same":                  {batches{first, second}, batches{first, second}, true, true},
		"more":                      {batches{first}, batches{first, second}, true, true},
		"less":                      {batches{first, second}, batches{first}, false, false},
		"the other branch":          {batches{first, second}, batches{first, rival}, false, true},
		"both branches":             {batches{first, second, rival}, batches{first, second, rival}, true, true},
		"one branch of two":         {batches{first, second, third, rival}, batches{first, second, third}, false, true},
		"a branch besides":          {batches{first, second, third}, batches{first, second, third, rival}, false, true},
		"a different second branch": {batches{first, second, third, rival}, batches{first, second, third, otherRival}, false, true},
	} {
		for live, want := range map[archive.Incarnation]bool{1: tc.live, 2: tc.earlier} {
			q, _ := copyOf(t, log, tc.asker...).Ask(archive.Scope{To: plan.PeriodStart(9), Values: archive.Everything}, live)
			if copyOf(t, log, tc.node...).Agrees(q, live) != want {
				t.Errorf("%s, in start %d: want %v", name, live, want)
			}
		}
	}
}
