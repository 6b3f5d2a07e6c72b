package signedlog

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// stops reports whether a call finds its disk damaged.
func stops(call func()) (stopped bool) {
	defer func() { stopped = recover() != nil }()
	call()
	return false
}

func rowIn(period roster.Period) Row {
	return Row{Slot: roster.Slot{Sensor: 201, Period: period}, Value: -900}
}

// filled returns a log of one chain, in which batch n has the reading of period n-1.
func filled(t *testing.T, batches roster.Period) (*Archive, *disk.Memory) {
	d := disk.NewMemory()
	a := open(t, d)
	for period := range batches {
		a.Append(primary, 9, entries(period))
	}
	return a, d
}

func (a *Archive) whole() *Inquiry {
	q, _ := a.Ask(Scope{To: plan.PeriodStart(roster.MaxPeriods), Values: Everything}, 9)
	return q
}

func TestARowIsAbsentOnlyIfTheBatchesSaySo(t *testing.T) {
	const long = 2*absenceWalk + 9
	a, d := filled(t, long)
	q := a.whole()
	for _, period := range []roster.Period{0, long / 2, long - 1} {
		if !stops(func() { a.ConfirmAbsence(q, rowIn(period)) }) {
			t.Errorf("it would accuse over the row of period %d", period)
		}
	}

	invented, unwanted, earlier := rowIn(2), *q, *q
	invented.Value++
	unwanted.Values, earlier.AsOf = Nothing, Vector{{Incarnation: 9, Seq: 2}}
	a.Expire(Horizon{Log: log, Time: plan.PeriodStart(1)}.Sign(authority.Signer()))
	if stops(func() {
		a.ConfirmAbsence(q, invented)
		a.ConfirmAbsence(&unwanted, rowIn(2))
		a.ConfirmAbsence(&earlier, rowIn(2))
		a.ConfirmAbsence(q, rowIn(0))
	}) {
		t.Error("a sound disk is called damaged")
	}
	d.Write(disk.Delete(a.position(tableBatch, 9, 5)))
	if !stops(func() { a.ConfirmAbsence(&earlier, rowIn(1)) }) || !stops(func() { a.ConfirmAbsence(q, invented) }) {
		t.Error("it would accuse over a row at the horizon, or with a batch missing")
	}
}

// noting is a disk that remembers being called damaged.
type noting struct {
	*disk.Memory
	damaged bool
}

func (d *noting) Damaged(cause error) {
	d.damaged = true
	d.Memory.Damaged(cause)
}

// A process that only crashed would meet the same hole at every start.
func TestAMissingBatchHasTheStoreRebuilt(t *testing.T) {
	a, memory := filled(t, 5)
	memory.Write(disk.Delete(a.position(tableBatch, 9, 3)))
	d := &noting{Memory: memory}
	if a = open(t, d); !stops(func() { a.ConfirmAbsence(a.whole(), rowIn(2)) }) || !d.damaged {
		t.Error("the disk was not called damaged")
	}
}

func TestAStoreOfFormat1GetsItsIndexAgainOrIsRefused(t *testing.T) {
	a, d := filled(t, 1100)
	a.Add(Sign(primary, Contents{Log: log, Parent: a.held(9, 4).Head, Entries: entries(2000)}))
	a.Expire(Horizon{Log: log, Floor: Vector{a.held(9, 2).Head}}.Sign(authority.Signer()))
	want, _ := a.Rows(a.whole())
	recheck := func(harm disk.Change) *Archive {
		harmed := d.Copy(0)
		harmed.Write(harm)
		if err := Recheck(plan, slices.Values([]int{1})).Run(harmed); err != nil {
			t.Fatal(err)
		}
		return open(t, harmed)
	}
	again := recheck(disk.Change{Key: []byte{tableIndex}, End: []byte{tableIndex + 1}})
	got, _ := again.Rows(again.whole())
	found := slices.Collect(again.Find(again.whole(), Rows{rowIn(4), rowIn(2000)}))
	if !slices.Equal(got, want) || len(found) != 2 {
		t.Errorf("%d of %d rows, and %d of two rivals", len(got), len(want), len(found))
	}
	for _, seq := range []uint64{3, 50, 1100} {
		if !stops(func() { recheck(disk.Delete(a.position(tableBatch, 9, seq))) }) {
			t.Errorf("it opens without batch %d", seq)
		}
	}
}

func TestALogWithAnUnreadableTipOrHorizonDoesNotOpen(t *testing.T) {
	a, d := filled(t, 3)
	a.Append(primary, 10, entries(3))
	a.Expire(Horizon{Log: log, Floor: Vector{a.held(9, 1).Head}}.Sign(authority.Signer()))
	for _, table := range []byte{tableHead, tableHorizon} {
		harmed := d.Copy(0)
		d.Scan(a.key(table), disk.End(a.key(table)), func(key, _ []byte) bool {
			harmed.Write(disk.Change{Key: slices.Clone(key), Value: []byte{0xff}})
			return false
		})
		_, err := Open(plan, public, harmed, log)
		if err == nil || Recheck(plan, slices.Values([]int{1})).Run(harmed) == nil {
			t.Errorf("it opens with table %c spoilt", table)
		}
	}
}

func TestSealingDeletesTheIndexOfItsBatchesAndOfNoOthers(t *testing.T) {
	a, d := filled(t, 6)
	late := a.Append(primary, 10, entries(2))
	a.Expire(Horizon{Log: log, Floor: Vector{a.held(9, 5).Head}, Sealed: 1}.Sign(authority.Signer()))
	entries := 0
	d.Scan([]byte{tableIndex}, []byte{tableIndex + 1}, func(_, _ []byte) bool { entries++; return true })
	if rows, _ := a.Rows(a.whole()); !slices.Equal(rows, Rows{rowIn(2), rowIn(5)}) || entries != 2 || a.FirstPeriod() != 2 {
		t.Errorf("%d entries from period %d give %v", entries, a.FirstPeriod(), rows)
	}
	a.Expire(Horizon{Log: log, Floor: Vector{a.held(9, 6).Head, late.Head}, Sealed: 1}.Sign(authority.Signer()))
	if a.FirstPeriod() != roster.MaxPeriods {
		t.Errorf("an empty log begins in period %d", a.FirstPeriod())
	}
}

func TestTheIndexOfALongBacklogIsDeletedALittleAtATime(t *testing.T) {
	const batches = 2*mostPruned/MaxEntries + 1
	a, d := filled(t, 0)
	var last *Batch
	for i := range roster.Period(batches) {
		var all [][]byte
		for p := range roster.Period(MaxEntries) {
			all = append(all, entries(1+i*MaxEntries+p)...)
		}
		last = a.Append(primary, 9, all)
	}
	a.Expire(Horizon{Log: log, Floor: Vector{last.Head}, Sealed: 1}.Sign(authority.Signer()))
	for fresh, stale := range []int{mostPruned + MaxEntries, MaxEntries, 0} {
		held := 0
		if d.Scan([]byte{tableIndex}, []byte{tableIndex + 1}, func(_, _ []byte) bool { held++; return true }); held != stale+fresh {
			t.Errorf("after %d more batches, the index has %d entries", fresh, held)
		}
		a.Append(primary, 9, entries(batches*MaxEntries+1))
	}
}

func TestASnapshotKnowsWhetherARivalHasComeSince(t *testing.T) {
	a, _ := filled(t, 2)
	before := a.Snapshot()
	a.Append(primary, 9, entries(2))
	grown := before.Rivalled()
	if a.Add(Sign(primary, Contents{Log: log, Parent: Head{Incarnation: 9}})); grown || !before.Rivalled() || a.Snapshot().Rivalled() {
		t.Error("it does not")
	}
}

func TestOnlyAKeyThatItsWriterHasLostIsSuperseded(t *testing.T) {
	later, rekeyed := authority.Storage(7).Signer, *public
	rekeyed.Later = func(int) []ed25519.PublicKey { return []ed25519.PublicKey{later.Public().(ed25519.PublicKey)} }
	for name, tc := range map[string]struct {
		key  ed25519.PrivateKey
		want bool
	}{"the former": {primary, true}, "the present": {later, false}, "a stranger's": {authority.Storage(2).Signer, false}} {
		b, _ := ParseBatch(Sign(tc.key, Contents{Log: log}).Signed)
		if b.Superseded(&rekeyed) != tc.want || b.Superseded(public) {
			t.Errorf("%s key: want %v", name, tc.want)
		}
	}
}

func TestTheDataAndOfficeLogsOfASubregionShareADisk(t *testing.T) {
	_, d := filled(t, 1)
	office, err := Open(plan, public, d, Log{Subregion: 1, Office: true})
	if horizon, _ := office.Horizon(); err != nil || len(office.Vector()) > 0 || horizon.Log != office.Log {
		t.Errorf("the office log is at %v: %v", office.Vector(), err)
	}
}

func TestHalvesLeaveNothingOutUntilOneValueIsLeft(t *testing.T) {
	type point struct {
		at    roster.Time
		kind  int
		value roster.Value
	}
	covered := map[point]bool{}
	for left := []Scope{{From: 10, To: 15, Values: [roster.Kinds]roster.Range{{Min: -2, Max: 2}, {Min: 7, Max: 9}}}}; len(left) > 0; {
		s, halves := left[0], left[0].Halves()
		left = append(left[1:], halves...)
		for kind, r := range s.Values {
			if halves == nil && r.Min <= r.Max {
				covered[point{s.To, kind, r.Min}] = true
			}
		}
	}
	if len(covered) != 5*(5+3) {
		t.Errorf("%d points are covered", len(covered))
	}
}

func TestAReportOfAnotherSubregionCannotBeWithheld(t *testing.T) {
	b := Sign(authority.Storage(2).Signer, Contents{Log: Log{Subregion: 2}, Parent: Head{Incarnation: 9}, Entries: entries(0)})
	s := &Statement{Node: 2, Inquiry: everything(Vector{b.Head})}
	if s.Inquiry.Subregion = 2; Withheld(plan, b, s) != nil {
		t.Error("its keeper is accused")
	}
}
