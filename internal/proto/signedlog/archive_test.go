package signedlog

import (
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Sensor 201 measures pressure in subregion 1, whose log these tests keep.
var (
	authority = keys.Authority{Secret: keys.Secret{7}}
	public    = authority.Public(roster.Span{Last: 2})
	primary   = authority.Storage(1).Signer
	log       = Log{Subregion: 1}
	plan, _   = roster.NewPlan(roster.DefaultConfig(1e15, 3))
)

func open(t testing.TB, d disk.Disk) *Archive {
	a, err := Open(plan, public, d, log)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func entries(period roster.Period) [][]byte {
	r := report.Report{Header: report.Header{Slot: roster.Slot{Sensor: 201, Period: period}, Subregion: 1, HasReading: true, Value: -900}}
	return [][]byte{r.Encode(plan, authority.Ring().For(201))}
}

func everything(asOf Vector) Inquiry {
	return Inquiry{Subregion: 1, AsOf: asOf, To: plan.PeriodStart(100), Values: Everything}
}

func TestCopyTakesOnlyWhatExtendsASignedChain(t *testing.T) {
	writer, d := open(t, disk.NewMemory()), disk.NewMemory()
	first, second, restarted := writer.Append(primary, 9, entries(0)), writer.Append(primary, 9, entries(1)), writer.Append(primary, 2, entries(2))
	rival := Sign(primary, Contents{Log: log, Parent: first.Head, Entries: entries(3)})
	forged := Sign(authority.Storage(2).Signer, second.Contents)

	backup := open(t, d)
	for i, step := range []struct {
		batch *Batch
		want  Outcome
	}{{second, Orphan}, {first, Added}, {first, Known}, {forged, Refused}, {second, Added}, {rival, Forked}, {rival, Known}, {restarted, Added}} {
		if got := backup.Add(step.batch); got != step.want {
			t.Fatalf("step %d: outcome %d, want %d", i, got, step.want)
		}
	}
	reopened := open(t, d)
	if want := Ordered([]Head{second.Head, rival.Head, restarted.Head}); !slices.Equal(reopened.Vector(), want) {
		t.Fatalf("reopened at %v, want %v", reopened.Vector(), want)
	}
	for asOf, want := range map[*Batch]int{first: 1, second: 3} {
		if rows, _ := reopened.Rows(new(everything(Vector{asOf.Head}))); len(rows) != want || rows[0].Value != -900 {
			t.Fatalf("as of batch %d: %v", asOf.Head.Seq, rows)
		}
	}
}

func TestOnlyARealOmissionProvesWithholding(t *testing.T) {
	writer := open(t, disk.NewMemory())
	first, second := writer.Append(primary, 9, entries(0)), writer.Append(primary, 9, entries(1))
	for name, c := range map[string]struct {
		change func(*Statement)
		proves bool
	}{
		"omitted":             {func(*Statement) {}, true},
		"served":              {func(s *Statement) { s.Rows, _ = writer.Rows(&s.Inquiry) }, false},
		"logged after denial": {func(s *Statement) { s.Inquiry.AsOf = Vector{first.Head} }, false},
		"another incarnation": {func(s *Statement) { s.Inquiry.AsOf = Vector{{Incarnation: 4, Seq: 5}} }, false},
		"expired":             {func(s *Statement) { s.Horizon = plan.PeriodStart(2) }, false},
		"deleted":             {func(s *Statement) { s.Inquiry.Floor = writer.Vector() }, false},
		"out of range":        {func(s *Statement) { s.Inquiry.Values[roster.Pressure].Min = 0 }, false},
		"not challenged":      {func(s *Statement) { s.Inquiry.Slots = []roster.Slot{{Sensor: 201}} }, false},
		"said by a backup":    {func(s *Statement) { s.Node = 2 }, false},
	} {
		s := Statement{Node: 1, Inquiry: everything(writer.Vector())}
		c.change(&s)
		if _, err := ProveWithheld(plan, public, second.Signed, s.Sign(authority.Storage(s.Node).Signer)); (err == nil) != c.proves {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyTheAuthorityCanExpire(t *testing.T) {
	a := open(t, disk.NewMemory())
	h := Horizon{Log: log, Time: plan.PeriodStart(1), Floor: Vector{a.Append(primary, 9, entries(0)).Head}}
	a.Append(primary, 9, entries(1))
	if a.Expire(h.Sign(primary)) || !a.Expire(h.Sign(authority.Signer())) {
		t.Fatal("a horizon must bear the Authority's signature, and then be obeyed")
	}
	if left := a.Next(Head{Incarnation: 9}, 1<<20); len(left) != 1 || left[0].Head.Seq != 2 {
		t.Fatalf("left: %v", left)
	}
}

func FuzzSignedStatements(f *testing.F) {
	writer := open(f, disk.NewMemory())
	batch := writer.Append(primary, 9, entries(0)).Signed
	statement := (&Statement{Node: 1, Inquiry: everything(writer.Vector())}).Sign(primary)
	f.Add([]byte(batch), []byte(statement))
	f.Fuzz(func(t *testing.T, b, s []byte) {
		altered := !slices.Equal(b, batch) || !slices.Equal(s, statement)
		if _, err := ProveWithheld(plan, public, b, s); err == nil && altered {
			t.Fatal("altered bytes passed as a proof")
		}
		// A captured node signs whatever it likes.
		var contents Contents
		var said Statement
		if codec.Signed(b).Peek(kindBatch, &contents) == nil && codec.Signed(s).Peek(kindStatement, &said) == nil {
			a := open(t, disk.NewMemory())
			sealed := Sign(primary, contents)
			a.Add(sealed)
			a.Rows(&said.Inquiry)
			Withheld(plan, sealed, &said)
		}
	})
}

func TestOneForgeryAnywhereSpoilsALongRun(t *testing.T) {
	writer := open(t, disk.NewMemory())
	var run []*Batch
	for period := range roster.Period(201) {
		run = append(run, writer.Append(primary, 9, entries(period)))
	}
	for i, b := range run {
		for _, run[i] = range []*Batch{nil, Sign(authority.Storage(2).Signer, b.Contents), b} {
			if AllGenuine(run, public) != (run[i] == b) {
				t.Fatalf("batch %d is not checked", i)
			}
		}
	}
}
