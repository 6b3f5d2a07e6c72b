package catchup

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

var reviser = keys.Authority{Secret: keys.Secret{1}}

type sender func(to message.Addr, m *message.Message)

func (s sender) Send(to message.Addr, m *message.Message) { s(to, m) }

func addr(i int) message.Addr { return message.Addr{Role: message.Storage, Index: i} }

// line is nodes that each have links to the two on either side, and lose some notes.
type line struct {
	nodes  []*Gossip
	now    steady.Time
	loss   float64
	flying []func()
	sent   int
	dice   *rand.Rand
}

func (l *line) start(i int) {
	var peers []message.Addr
	for other := max(0, i-2); other <= min(len(l.nodes)-1, i+2); other++ {
		if other != i {
			peers = append(peers, addr(other))
		}
	}
	l.nodes[i] = NewGossip(revision.NewBook(revision.Signers{Authority: reviser.Key()}), sender(func(to message.Addr, m *message.Message) {
		if l.sent++; l.dice.Float64() >= l.loss {
			l.flying = append(l.flying, func() { l.nodes[to.Index].Take(l.now, addr(i), m.Revisions) })
		}
	}), peers, 2<<10)
}

func (l *line) run(d time.Duration) {
	for until := l.now.Add(d); l.now < until; l.now = l.now.Add(50 * time.Millisecond) {
		arriving := l.flying
		l.flying = nil
		for _, arrive := range arriving {
			arrive()
		}
		for _, g := range l.nodes {
			g.Tick(l.now)
		}
	}
}

func revise(t *testing.T, g *Gossip, comment string) {
	t.Helper()
	if err := g.Book().Revise(reviser.Signer(), &api.Action{Comment: comment}, revision.Change{RevokeToken: "x"}); err != nil {
		t.Fatal(err)
	}
}

func TestBooksComeLevelDespiteLossAndEmptyDisksAndThenFallQuiet(t *testing.T) {
	for seed := range uint64(10) {
		l := &line{nodes: make([]*Gossip, 6), now: steady.Time(time.Hour), loss: 0.3, dice: rand.New(rand.NewPCG(seed, 0))}
		for i := range l.nodes {
			l.start(i)
		}
		for round := range 20 {
			revise(t, l.nodes[0], fmt.Sprint(round, strings.Repeat("west", 1000)))
			revise(t, l.nodes[5], fmt.Sprint(round, "east"))
			l.start(1 + l.dice.IntN(4))
			l.run(300 * time.Millisecond)
		}
		l.run(10 * time.Minute)
		for i, g := range l.nodes {
			if got := len(g.Book().State().Actions); got != 40 || !g.Current() {
				t.Errorf("seed %d: node %d has %d of 40 revisions, and is current: %v", seed, i, got, g.Current())
			}
		}
		l.sent = 0
		if l.run(time.Minute); l.sent > 0 {
			t.Errorf("seed %d: %d notes were sent between books that agree", seed, l.sent)
		}
	}
}

func TestOnePeerCannotMakeANodeCurrentOrFloodItsLink(t *testing.T) {
	sent := 0
	g := NewGossip(revision.NewBook(revision.Signers{Authority: reviser.Key()}), sender(func(_ message.Addr, m *message.Message) { sent += m.Revisions.Size() }),
		[]message.Addr{addr(0), addr(1), addr(2)}, 1000)
	revise(t, g, strings.Repeat("x", 5000))
	for ms := range 60_000 {
		g.Take(steady.Time(ms)*steady.Time(time.Millisecond), addr(0), &revision.Note{List: true, All: true})
	}
	if g.Current() || sent > 70_000 {
		t.Errorf("current: %v; it sent %d bytes in a minute", g.Current(), sent)
	}
}

// talk is one node's gossip with its peers, by default three storage nodes, all played by the test.
type talk struct {
	*Gossip
	sent []*revision.Note
}

const epoch = steady.Time(time.Hour)

func newTalk(t *testing.T) *talk { return talkWith(t, addr(0), addr(1), addr(2)) }

func talkWith(t *testing.T, peers ...message.Addr) *talk {
	k := new(talk)
	k.Gossip = NewGossip(revision.NewBook(revision.Signers{Authority: reviser.Key()}), sender(func(_ message.Addr, m *message.Message) { k.sent = append(k.sent, m.Revisions) }),
		peers, 1000)
	revise(t, k.Gossip, "first")
	return k
}

func (k *talk) level() *revision.Note { return &revision.Note{Digest: k.Book().State().Digest} }

// notes returns how many notes have been sent since it was last called.
func (k *talk) notes() (count int) {
	count, k.sent = len(k.sent), nil
	return count
}

func TestOnlyAPeerThatHasToldAllThatItKnowsMakesANodeCurrent(t *testing.T) {
	unknown, forged := []revision.ID{{1}}, []revision.Signed{{Body: []byte("junk")}}
	for name, tc := range map[string]struct {
		note    revision.Note
		current bool
		// reply is what comes back, if anything.
		reply string
	}{
		"it differs":                       {revision.Note{}, false, ""},
		"it differs, and asks":             {revision.Note{Ask: true}, false, "list"},
		"it is level":                      {*newTalk(t).level(), true, ""},
		"it is level, and asks":            {revision.Note{Digest: newTalk(t).level().Digest, Ask: true}, true, "digest"},
		"it sends all":                     {revision.Note{All: true}, true, ""},
		"it sends a forgery":               {revision.Note{All: true, Revisions: forged}, false, ""},
		"it lists nothing new":             {revision.Note{List: true}, true, "all"},
		"it lists more":                    {revision.Note{List: true, Have: unknown}, false, "all, list"},
		"it lists more in a last reply":    {revision.Note{List: true, Have: unknown, All: true}, true, "all"},
		"it lists more in a partial reply": {revision.Note{List: true, Have: unknown, Revisions: forged}, false, "all"},
	} {
		k := newTalk(t)
		k.Take(epoch, addr(0), k.level())
		k.Take(epoch, addr(9), k.level()) // no peer
		k.Take(epoch, addr(1), &tc.note)
		var reply []string
		if tc.current {
			k.sent = k.sent[3:] // it tells each peer
		}
		for _, n := range k.sent {
			for word, set := range map[string]bool{"all": n.All, "list": n.List, "digest": !n.All && !n.List, "stray ids": (n.Have != nil) != n.List} {
				if set {
					reply = append(reply, word)
				}
			}
		}
		if slices.Sort(reply); k.Current() != tc.current || strings.Join(reply, ", ") != tc.reply {
			t.Errorf("%s: current is %v, and the reply has %q", name, k.Current(), reply)
		}
	}
}

func TestAPeerIsInStepOnlyWhileItIsKnownToHaveJustTheSame(t *testing.T) {
	k := newTalk(t)
	first := k.Book().State()
	for i, step := range []struct {
		do        func()
		agreed    *revision.State
		outOfStep bool
	}{
		{func() {}, nil, true},
		{func() { k.Take(epoch, addr(1), k.level()) }, first, false},
		{func() { k.Take(epoch, addr(1), new(revision.Note)) }, nil, true},
		{func() { k.Take(epoch, addr(1), k.level()) }, first, false},
		{func() { revise(t, k.Gossip, "second") }, first, true},
		{func() { k.Take(epoch, addr(1), &revision.Note{Digest: first.Digest}) }, first, true},
	} {
		if step.do(); k.Agreed(addr(1)) != step.agreed || k.OutOfStep(addr(1)) != step.outOfStep || k.Agreed(addr(9)) != nil || k.OutOfStep(addr(9)) {
			t.Errorf("step %d: out of step is %v", i, k.OutOfStep(addr(1)))
		}
	}
}

func TestASilentPeerIsAskedEverMoreRarelyUntilThereIsNews(t *testing.T) {
	k, now := newTalk(t), epoch
	k.Take(now, addr(0), k.level())
	k.Tick(now)
	for _, wait := range []time.Duration{steady.Moment, 2 * steady.Moment, 4 * steady.Moment} {
		if k.notes() != 2 || k.Due() != now.Add(wait) {
			t.Fatalf("it is due after %v, not %v", k.Due().Sub(now), wait)
		}
		now = k.Due()
		k.Tick(now)
	}
	// The first peer's wait is its own.
	k.Take(now, addr(0), new(revision.Note))
	k.notes()
	if k.Tick(now.Add(steady.Moment)); k.notes() != 1 {
		t.Error("a peer that has fallen out of step is not asked alone")
	}
	revise(t, k.Gossip, "second")
	if k.Tick(now.Add(steady.Moment + 1)); k.notes() != 3 {
		t.Error("news waits")
	}
}

func TestAPeerThatSpeaksIsAskedAtOnceButNotAtEveryWord(t *testing.T) {
	k := newTalk(t)
	k.Take(epoch, addr(0), k.level())
	k.Tick(epoch)
	k.notes()
	for i, step := range []struct {
		from, asked int
		after       time.Duration
	}{{9, 0, 0}, {0, 0, 0}, {1, 1, 0}, {1, 0, 2*steady.Moment - 1}, {1, 1, 2 * steady.Moment}} {
		if k.Met(epoch.Add(step.after), addr(step.from)); k.notes() != step.asked {
			t.Errorf("step %d: it does not ask %d times", i, step.asked)
		}
	}
}

func TestOnlyRepliesToStorageNodesArePaced(t *testing.T) {
	for from, all := range map[message.Addr]bool{addr(0): false, {Role: message.Control}: true} {
		k := talkWith(t, from)
		for range 100 {
			k.Take(epoch, from, &revision.Note{Ask: true})
		}
		if (k.notes() == 100) != all {
			t.Errorf("%v: all answered is not %v", from, all)
		}
	}
}

func TestANodeWithOnePeerIsCurrentAtOnce(t *testing.T) {
	if !NewGossip(nil, nil, []message.Addr{addr(0)}, 1).Current() {
		t.Error("it is not")
	}
}

func TestARevisionHasSpreadOnlyToAPeerThatHasSavedIt(t *testing.T) {
	k := newTalk(t)
	first, unsaved := k.Book().State(), k.level()
	unsaved.Unsaved = true
	k.Take(epoch, addr(0), unsaved)
	k.Take(epoch, addr(1), new(revision.Note))
	if k.Tick(epoch); k.Spread(first) || k.OutOfStep(addr(0)) || k.notes() != 3 {
		t.Error("a peer with a full disk is not in step, counts as a copy, or is not asked again")
	}
	k.Take(epoch, addr(0), k.level())
	revise(t, k.Gossip, "second")
	if k.Take(epoch, addr(0), &revision.Note{Digest: first.Digest}); !k.Spread(first) || k.Spread(k.Book().State()) {
		t.Error("it is not just the first that has spread")
	}
}

// A command would otherwise give up on the peer at once, and report a change as unconfirmed just before it is.
func TestAPeerWhoseDiskWasFullMayStillSaveTheNextRevision(t *testing.T) {
	k := newTalk(t)
	saysFull := func() {
		note := k.level()
		note.Count, note.Unsaved = k.Book().State().Len(), true
		k.Take(epoch, addr(0), note)
	}
	if saysFull(); !k.CannotSave(addr(0), k.Book().State()) {
		t.Error("its full disk is not noticed")
	}
	if revise(t, k.Gossip, "second"); k.CannotSave(addr(0), k.Book().State()) {
		t.Error("it is given up on before it has tried")
	}
	if saysFull(); !k.CannotSave(addr(0), k.Book().State()) {
		t.Error("it is still waited for once it has tried")
	}
}

func TestOnlyAFreshReplyFromALevelPeerAnswersAPoll(t *testing.T) {
	k := newTalk(t)
	echo := func(n *revision.Note, at steady.Time) *revision.Note {
		n.Echo = at
		return n
	}
	later := epoch.Add(steady.Moment)
	for i, step := range []struct {
		reply      *revision.Note
		now, since steady.Time
		level      bool
		asked      int
	}{
		{k.level(), epoch, epoch - 1, false, 3},
		{k.level(), later - 1, epoch - 1, false, 0},
		{echo(k.level(), later), later - 1, epoch - 1, false, 0}, // it has not been asked then
		{echo(new(revision.Note), epoch), later, epoch - 1, false, 3},
		{echo(k.level(), later), later, later - 1, true, 0},
		{echo(k.level(), epoch), later + 1, later, false, 1}, // only the peer that answered last
		{k.level(), later.Add(steady.Moment) + 1, later, false, 3},
	} {
		k.Take(step.now, addr(0), step.reply)
		if level := k.LevelSince(step.now, step.since); level != step.level || len(k.sent) > 0 && k.sent[0].Poll != step.now || k.notes() != step.asked {
			t.Errorf("step %d: level is %v, or it does not poll %d", i, level, step.asked)
		}
	}
	if k.Take(later, addr(1), &revision.Note{Ask: true, Poll: 7}); k.sent[0].Echo != 7 {
		t.Errorf("a poll gets %+v", k.sent[0])
	}
}

// A storage node has no peer but control processes, and one of those may have an old disk.
func TestAControlProcessMakesANodeCurrentOnlyOnceItIsCurrentItself(t *testing.T) {
	one, other := message.ControlAddr(0), message.ControlAddr(1)
	k := talkWith(t, one, other)
	k.Take(epoch, one, k.level())
	k.Take(epoch, other, k.level())
	if k.Tick(epoch); k.Current() || k.notes() != 2 || k.Spread(k.Book().State()) {
		t.Fatal("it is current, has stopped asking, or takes a control process for a storage node's disk")
	}
	if k.Take(epoch, one, &revision.Note{Current: true}); k.Current() {
		t.Fatal("it is current without the revisions of the one that is")
	}
	current := k.level()
	current.Current = true
	if k.Take(epoch, one, current); !k.Current() || !k.sent[0].Current || k.notes() != 2 {
		t.Error("it is not current, or does not tell its peers")
	}
}

func TestAStorageNodesWordThatItIsCurrentCountsForNothing(t *testing.T) {
	k := newTalk(t)
	current := k.level()
	current.Current = true
	for range 2 {
		k.Connected(epoch, addr(0))
		if k.Take(epoch, addr(0), current); k.Current() {
			t.Fatal("one thief makes it current")
		}
	}
}

func TestAPeerThatConnectsIsAskedUntilItAnswersAndIsNoCopyMeanwhile(t *testing.T) {
	k := talkWith(t, addr(0))
	k.Take(epoch, addr(0), k.level())
	k.Tick(epoch)
	k.notes()
	k.Connected(epoch, addr(0))
	if k.Tick(k.Due()); k.notes() != 2 || k.Spread(k.Book().State()) {
		t.Error("it is not")
	}
}

func TestAControlProcessStandsInForASecondNodeOnlyAfterAWait(t *testing.T) {
	book, twin, now := revision.NewBook(revision.Signers{Authority: reviser.Key()}), message.ControlAddr(1), steady.Start
	g := NewGossip(book, sender(func(message.Addr, *message.Message) {}), []message.Addr{twin, addr(0), addr(1), addr(2)}, 2<<10)
	level := new(revision.Note)
	level.Stamp(book)
	currentAfter := func(d time.Duration) bool {
		now = now.Add(d)
		g.MakeDo(now)
		return g.Current()
	}
	if g.Take(now, twin, level); currentAfter(time.Hour) {
		t.Fatal("it is current with no node heard")
	}
	if g.Take(now, addr(0), level); currentAfter(loneNodeWait - 1) {
		t.Fatal("a thief gains by calling first")
	}
	if !currentAfter(1) {
		t.Error("it goes on waiting")
	}
}

// Its owner holds a lock that every query needs.
func TestGossipWaitsForNoDiskAndConfirmsOnlyWhatIsSaved(t *testing.T) {
	root, err := ecdsa.GenerateKey(elliptic.P256(), crand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	for name, tc := range map[string]struct {
		key    crypto.Signer
		change revision.Change
	}{
		"a token":      {reviser.Signer(), revision.Change{RevokeToken: "old"}},
		"a revocation": {reviser.Signer(), revision.Change{RevokeSensor: &revision.Revocation{Sensor: 7}}},
		"a rekey":      {root, revision.Change{Rekey: &revision.Rekey{Who: addr(9).Process(), Generation: 1, Key: make([]byte, 32)}}},
		"a setting":    {root, revision.Change{Amend: &roster.Amendment{Edition: 1, Retention: 1000 * time.Hour}}},
	} {
		t.Run(name, func(t *testing.T) {
			l := &line{nodes: make([]*Gossip, 3), now: steady.Time(time.Hour), dice: rand.New(rand.NewPCG(1, 0))}
			for i := range l.nodes {
				l.start(i)
				l.nodes[i].Book().Signers.Root = &root.PublicKey
			}
			slow, saves := l.nodes[1], 0
			var waiting []func()
			if err := l.nodes[0].Book().Revise(tc.key, nil, tc.change); err != nil {
				t.Fatal(err)
			}
			made := l.nodes[0].Book().State()
			slow.Book().SaveAside(func(save func()) { waiting = append(waiting, save) })
			slow.Book().SaveBy(func(*revision.State) error {
				if saves++; saves == 1 { // none of these ends if it waits for this save
					revise(t, l.nodes[0], "a peer's")
					revise(t, slow, "its own")
					if l.run(time.Minute); l.nodes[0].Keeps(addr(1), made) || slow.Book().Saved(made) {
						t.Error("the revision is confirmed before it is saved")
					}
				}
				return nil
			})
			if l.run(time.Minute); saves > 0 || len(waiting) != 1 {
				t.Fatalf("it has waited for %d saves, and set %d aside", saves, len(waiting))
			}
			if slow.Book().State().Digest != made.Digest || slow.MayReadOtherwise(addr(0)) {
				t.Fatal("batches cannot be read while the disk is busy")
			}
			if waiting[0](); !slow.Book().Saved(made) || slow.Book().Saved(slow.Book().State()) {
				t.Fatal("the first save does not stand for just the first revision")
			}
			for _, save := range waiting[1:] {
				save()
			}
			if l.run(time.Minute); saves != 2 || !l.nodes[0].Keeps(addr(1), l.nodes[0].Book().State()) || slow.OutOfStep(addr(0)) || !slow.Current() {
				t.Errorf("the revisions are not confirmed after %d saves", saves)
			}
		})
	}
}
