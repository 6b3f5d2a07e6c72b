package signedlog

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func after(parent Head, period roster.Period) *Batch {
	return Sign(primary, Contents{Log: log, Parent: parent, Entries: entries(period)})
}

// twoBranches returns a root, and two branches of two batches each. Batch i has a reading of period i.
func twoBranches() []*Batch {
	root := after(Head{Incarnation: 9}, 0)
	left, right := after(root.Head, 1), after(root.Head, 3)
	return []*Batch{root, left, after(left.Head, 2), right, after(right.Head, 4)}
}

func holding(t *testing.T, d disk.Disk, batches ...*Batch) *Archive {
	a := open(t, d)
	for _, b := range batches {
		if !a.Add(b).New() {
			t.Fatalf("batch %d was not taken", b.Head.Seq)
		}
	}
	return a
}

func TestABranchIsToldFromItsRivalByContent(t *testing.T) {
	all := twoBranches()
	both := holding(t, disk.NewMemory(), all...)
	left := holding(t, disk.NewMemory(), all[:3]...)
	for i, b := range all {
		if got := both.Includes(left.Vector(), b.Head); got != (i < 3) {
			t.Errorf("a copy of one branch is said to include batch %d: %v", i, got)
		}
	}
	const live = 1
	scope := Scope{To: plan.PeriodStart(9), Values: Everything}
	ofBoth, _ := both.Ask(scope, live)
	ofLeft, _ := left.Ask(scope, live)
	right := holding(t, disk.NewMemory(), all[0], all[3], all[4])
	if left.Agrees(ofBoth, live) || right.Agrees(ofBoth, live) || both.Agrees(ofLeft, live) || right.Agrees(ofLeft, live) {
		t.Error("copies with different rows would answer each other's inquiries")
	}
	reversed := holding(t, disk.NewMemory(), all[0], all[3], all[4], all[1], all[2])
	if rows, _ := reversed.Rows(ofBoth); !reversed.Agrees(ofBoth, live) || len(rows) != len(all) {
		t.Errorf("a copy of both branches answers %v", rows)
	}
}

func TestAFloorStopsAtWhatEitherBranchNeeds(t *testing.T) {
	all := twoBranches()
	for _, needed := range all {
		a := holding(t, disk.NewMemory(), all...)
		floor, _ := a.Spent(a.Vector().Of(9), 1<<20, func(b *Batch) bool { return b.Head == needed.Head })
		a.Expire(Horizon{Log: log, Floor: Vector{floor}}.Sign(authority.Signer()))
		if floor.Seq != needed.Head.Seq-1 || a.Batch(needed.Head) == nil {
			t.Errorf("the floor is %d, and batch %d is needed", floor.Seq, needed.Head.Seq)
		}
	}
}

func TestASnapshotLeavesOutLaterRivals(t *testing.T) {
	all := twoBranches()
	a := holding(t, disk.NewMemory(), all[:4]...)
	then := a.Snapshot()
	later := after(all[2].Head, 5)
	a.Add(all[4])
	a.Add(later)
	if !then.Holds(all[3].Head) || then.Holds(all[4].Head) || then.Holds(later.Head) {
		t.Error("the snapshot is not what was held")
	}
}

func TestFormat1RivalsBecomeBranches(t *testing.T) {
	all, d := twoBranches(), disk.NewMemory()
	a := holding(t, d, all[:2]...)
	for _, b := range all[3:] { // the longer branch, as format 1 kept it
		d.Write(a.index(b, a.forkKey(b.Head), disk.Change{Key: a.forkKey(b.Head), Value: b.Signed})...)
	}
	for range 2 {
		if err := NoteRivalTips(d); err != nil {
			t.Fatal(err)
		}
	}
	a = open(t, d)
	if !slices.Equal(a.Vector(), Vector{all[1].Head, all[4].Head}) || len(a.Next(Head{Incarnation: 9}, 1<<20)) != 4 || len(a.Fork(9)) != 2 {
		t.Fatalf("opened at %v", a.Vector())
	}
}

// answerInPieces gathers a scope's rows as the control center would.
func answerInPieces(t *testing.T, a *Archive, s Scope) (all Rows) {
	q, rest := a.Ask(s, 0)
	all, ok := a.Rows(q)
	if !ok {
		rest = s.Halves()
	}
	if len(q.AsOf) > maxChains || !ok && rest == nil {
		t.Fatalf("%+v cannot be asked about", s)
	}
	for _, piece := range rest {
		all = append(all, answerInPieces(t, a, piece)...)
	}
	return all
}

func TestAnyScopeCanBeAnsweredInPieces(t *testing.T) {
	// Every value of two slots, in more chains than one inquiry names.
	a, chain, batch := open(t, disk.NewMemory()), Incarnation(0), [][]byte(nil)
	key := authority.Ring().For(201)
	for i := range 2 << 16 {
		r := report.Report{Header: report.Header{Slot: roster.Slot{Sensor: 201, Period: roster.Period(i % 2)}, Subregion: 1, HasReading: true, Value: roster.Value(i / 2)}}
		batch = append(batch, r.Encode(plan, key))
		if len(batch) == MaxEntries {
			a.Append(primary, chain, batch[1:])
			a.Append(primary, chain+1, batch[:1])
			chain, batch = chain+2, nil
		}
	}
	if rows := answerInPieces(t, a, Scope{From: plan.Start - 1, To: plan.PeriodStart(2), Values: Everything}); len(rows) != 2<<16 {
		t.Errorf("got %d rows", len(rows))
	}
	instant := Scope{From: 1, To: 2, Values: Everything}
	if h := instant.Halves(); h[0].Values[0].Max+1 != h[1].Values[0].Min || h[0].Values[1] != Nothing[1] || h[1].Values[1] != roster.AllValues {
		t.Errorf("one instant is split into %+v", h)
	}
}

func TestEveryFloorIsGrantedHoweverManyChains(t *testing.T) {
	d := disk.NewMemory()
	a, late := open(t, d), open(t, disk.NewMemory())
	for inc := range Incarnation(2*maxChains + 9) {
		late.Add(a.Append(primary, inc, entries(0)))
	}
	for _, h := range a.Grant(plan.PeriodStart(1), a.Vector(), 0) {
		if len(h.Floor) > maxChains || !a.Expire(h.Sign(authority.Signer())) {
			t.Fatalf("a horizon of %d chains", len(h.Floor))
		}
	}
	a = open(t, d)
	for turn := range 5 {
		late.Expire(a.Grant(plan.PeriodStart(1), nil, turn)[0].Sign(authority.Signer()))
	}
	for _, tip := range a.Vector() {
		if h, _ := OpenHorizon(a.GrantFor(tip.Incarnation), public); !h.Floor.Contains(tip) || a.Batch(tip) != nil || late.Batch(tip) != nil {
			t.Fatalf("chain %d has not expired everywhere, with leave to show for it", tip.Incarnation)
		}
	}
}

func TestEveryCopyIncludesWhatHasExpiredAndNoneWhatAnUnknownTipIsSaidToFollow(t *testing.T) {
	all := twoBranches()
	a, unknown := holding(t, disk.NewMemory(), all...), Vector{{Incarnation: 9, Seq: 4}}
	a.Expire(Horizon{Log: log, Floor: Vector{all[0].Head}}.Sign(authority.Signer()))
	if !a.Includes(unknown, all[0].Head) || a.Includes(unknown, all[1].Head) {
		t.Error("it is otherwise")
	}
}

func TestFormat1sOneHorizonGrantsEveryChainAndItsExpiredRivalsAreNoBranches(t *testing.T) {
	all, d := twoBranches(), disk.NewMemory()
	a := holding(t, d, all[:3]...)
	signed := Horizon{Log: log, Floor: Vector{all[1].Head}}.Sign(authority.Signer())
	d.Write(disk.Change{Key: a.key(tableHorizon), Value: signed}, disk.Change{Key: a.forkKey(all[3].Head), Value: all[3].Signed})
	if err := NoteRivalTips(d); err != nil {
		t.Fatal(err)
	}
	if a = open(t, d); a.Vector().Forked(9) || !slices.Equal(a.GrantFor(9), signed) {
		t.Errorf("it opens at %v", a.Vector())
	}
	if d.Write(disk.Change{Key: a.key(tableHorizon), Value: []byte("junk")}); NoteRivalTips(d) == nil {
		t.Error("a damaged log is migrated")
	}
}

// Whoever stole an earlier key can sign a longer rival of the live chain.
func TestAWriterGoesOnFromItsOwnLastBatch(t *testing.T) {
	a := open(t, disk.NewMemory())
	own := a.Append(primary, 9, nil)
	for _, b := range twoBranches()[:2] {
		a.Add(b)
	}
	if next := a.Append(primary, 9, nil); next.Parent != own.Head {
		t.Errorf("it goes on from batch %d", next.Parent.Seq)
	}
}

func TestABatchFromTheWireIsSupersededOnlyUnderAFormerKey(t *testing.T) {
	renewed, rekeyed := keys.Root{}.Signer(1, 1), *public
	rekeyed.Later = func(int) []ed25519.PublicKey { return []ed25519.PublicKey{renewed.Public().(ed25519.PublicKey)} }
	for former, key := range map[bool]ed25519.PrivateKey{true: primary, false: renewed} {
		if b, _ := ParseBatch(Sign(key, Contents{Log: log}).Signed); b.Superseded(&rekeyed) != former {
			t.Errorf("superseded is not %v", former)
		}
	}
}
