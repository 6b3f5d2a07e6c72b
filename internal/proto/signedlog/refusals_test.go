package signedlog_test

import (
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

var (
	primary = authority.Storage(1).Signer
	other   = authority.Storage(2).Signer
)

func copyOf(t *testing.T, log signedlog.Log, batches ...*signedlog.Batch) *signedlog.Archive {
	a, err := signedlog.Open(plan, public, disk.NewMemory(), log)
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range batches {
		a.Add(b)
	}
	return a
}

func rowOf(period roster.Period) signedlog.Row {
	return signedlog.Row{Slot: roster.Slot{Sensor: plan.Members(1)[0], Period: period}, Value: 900}
}

// contents follows a parent with the reading of one period.
func contents(parent signedlog.Head, period roster.Period) signedlog.Contents {
	r := report.Report{Header: report.Header{Slot: rowOf(period).Slot, Subregion: 1, HasReading: true, Value: 900}}
	return signedlog.Contents{Log: log, Parent: parent, Entries: [][]byte{r.Encode(plan, authority.Ring().For(r.Sensor))}}
}

var chainStart = signedlog.Head{Incarnation: 1}

func TestACopyRefusesWhatIsForeignOrTooLarge(t *testing.T) {
	office, large := signedlog.Log{Subregion: 1, Office: true}, [][]byte{make([]byte, signedlog.MaxBatchSize)}
	for name, tc := range map[string]struct {
		into  signedlog.Log
		batch *signedlog.Batch
		want  signedlog.Outcome
	}{
		"another log's":         {log, signedlog.Sign(other, signedlog.Contents{Log: signedlog.Log{Subregion: 2}}), signedlog.Refused},
		"an unknown writer's":   {signedlog.Log{Subregion: 9}, signedlog.Sign(other, signedlog.Contents{Log: signedlog.Log{Subregion: 9}}), signedlog.Refused},
		"the most entries":      {log, signedlog.Sign(primary, signedlog.Contents{Log: log, Entries: make([][]byte, signedlog.MaxEntries)}), signedlog.Added},
		"one entry more":        {log, signedlog.Sign(primary, signedlog.Contents{Log: log, Entries: make([][]byte, signedlog.MaxEntries+1)}), signedlog.Refused},
		"too many bytes":        {log, signedlog.Sign(primary, signedlog.Contents{Log: log, Entries: large}), signedlog.Refused},
		"a large proof":         {office, signedlog.Sign(authority.Signer(), signedlog.Contents{Log: office, Entries: large}), signedlog.Added},
		"a record by a primary": {office, signedlog.Sign(primary, signedlog.Contents{Log: office}), signedlog.Refused},
	} {
		if got := copyOf(t, tc.into).Add(tc.batch); got != tc.want {
			t.Errorf("%s: outcome %d, want %d", name, got, tc.want)
		}
	}
	if got := copyOf(t, log).Add(signedlog.Sign(primary, contents(signedlog.Head{Hash: signedlog.Hash{1}}, 0))); got.Held() {
		t.Error("a chain may begin with any hash")
	}
}

func TestBytesOfAnotherKindAreNoBatchAndNoStatement(t *testing.T) {
	batch, statement := signedlog.Sign(primary, contents(chainStart, 0)).Signed, (&signedlog.Statement{Node: 1}).Sign(primary)
	if _, err := signedlog.ParseBatch(statement); err == nil {
		t.Error("a statement passed as a batch")
	}
	if _, err := signedlog.OpenStatement(batch, public); err == nil {
		t.Error("a batch passed as a statement")
	}
	for _, item := range []any{statement, 7} {
		if codec.Decode(codec.Encode(item), new(signedlog.Batch)) == nil {
			t.Errorf("%v decodes as a batch", item)
		}
	}
	if codec.Decode(codec.Encode(7), new(signedlog.Rows)) == nil {
		t.Error("a number decodes as rows")
	}
}

func TestAStatementIsItsNodesOwnAndItsRowsAreASet(t *testing.T) {
	s := signedlog.Statement{Node: 1, Rows: signedlog.Rows{rowOf(2), rowOf(1), rowOf(2)}}
	if _, err := signedlog.OpenStatement(s.Sign(other), public); err == nil {
		t.Error("one node signed in another's name")
	}
	if opened, err := signedlog.OpenStatement(s.Sign(primary), public); err != nil || !slices.Equal(opened.Rows, signedlog.Rows{rowOf(1), rowOf(2)}) {
		t.Errorf("%+v, %v", opened, err)
	}
}

func TestNoNodeIsFramedWithAnothersSignatureOrLog(t *testing.T) {
	batch := signedlog.Sign(primary, contents(chainStart, 3))
	empty := func(node, subregion int, horizon roster.Time) *signedlog.Statement {
		return &signedlog.Statement{Node: node, Horizon: horizon,
			Inquiry: signedlog.Inquiry{Subregion: subregion, AsOf: signedlog.Vector{batch.Head}, To: roster.Never - 1, Values: signedlog.Everything}}
	}
	taken := plan.TimeOf(rowOf(3).Slot)
	for name, tc := range map[string]struct {
		batch, statement codec.Signed
		proves           bool
	}{
		"its own batch and statement":    {batch.Signed, empty(1, 1, taken-1).Sign(primary), true},
		"a row that has just expired":    {batch.Signed, empty(1, 1, taken).Sign(primary), false},
		"a forged batch":                 {signedlog.Sign(other, batch.Contents).Signed, empty(1, 1, 0).Sign(primary), false},
		"no batch":                       {nil, empty(1, 1, 0).Sign(primary), false},
		"a forged statement":             {batch.Signed, empty(1, 1, 0).Sign(other), false},
		"its statement as a backup":      {batch.Signed, empty(1, 2, 0).Sign(primary), false},
		"a neighbour's, about its own":   {batch.Signed, empty(2, 2, 0).Sign(other), false},
		"a backup's, about this one too": {batch.Signed, empty(2, 1, 0).Sign(other), false},
	} {
		if _, err := signedlog.ProveWithheld(plan, public, tc.batch, tc.statement); (err == nil) != tc.proves {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A node that signed without holding just what the inquiry's maker holds could be made to look a cheat.
func TestACopyAgreesOnlyToAnInquiryAboutItsOwnBatches(t *testing.T) {
	first := signedlog.Sign(primary, contents(chainStart, 0))
	second, rival := signedlog.Sign(primary, contents(first.Head, 1)), signedlog.Sign(primary, contents(first.Head, 2))
	third := signedlog.Sign(primary, contents(second.Head, 3))
	otherRival := signedlog.Sign(primary, contents(first.Head, 4))
	type batches = []*signedlog.Batch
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
		for live, want := range map[signedlog.Incarnation]bool{1: tc.live, 2: tc.earlier} {
			q, _ := copyOf(t, log, tc.asker...).Ask(signedlog.Scope{To: plan.PeriodStart(9), Values: signedlog.Everything}, live)
			if copyOf(t, log, tc.node...).Agrees(q, live) != want {
				t.Errorf("%s, in start %d: want %v", name, live, want)
			}
		}
	}
}
