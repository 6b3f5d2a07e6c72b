package revision

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

// operator takes turns as the root does, one message at a time. Each canvass reaches a majority of the processes, or all.
type operator struct {
	*testing.T
	book      *Book
	processes []*Book
	rng       *rand.Rand
	// wait lets the others go on, and reports false once the story has ended.
	wait func() bool
}

func (o *operator) give(to, from *Book) {
	if err := to.Add(from.State().Signed()...); err != nil {
		o.Fatal(err)
	}
}

// canvass reports whether the quorum was enough, and left the plan as it was. It also returns those that took part.
func (o *operator) canvass(excused func(*State) bool) (voters []*Book, ok bool) {
	editions, own := o.book.State().Editions(), o.book.State().Signed()
	for _, i := range o.rng.Perm(len(o.processes))[:len(o.processes)-min(1, o.rng.IntN(5))] {
		if !o.wait() {
			return nil, false
		}
		if err := o.processes[i].Add(own...); err != nil {
			o.Fatal(err)
		}
		o.give(o.book, o.processes[i])
		voters = append(voters, o.processes[i])
	}
	state := o.book.State()
	return voters, slices.Equal(editions, state.Editions()) && (len(voters) == len(o.processes) || excused(state))
}

// amend reports whether a process has taken its amendment.
func (o *operator) amend(id int, onlySettings bool) bool {
	after := o.book.State().Editions()
	revise(o.T, o.book, rootKey, "", Change{Claim: &Claim{Edition: len(after) + 1, Nonce: fmt.Sprint(id), OnlySettings: onlySettings}})
	claim, _ := o.book.State().OpenClaim()
	voters, ok := o.canvass((*State).ExcusesFromClaim)
	if last, _ := o.book.State().OpenClaim(); !ok || last != claim {
		return false
	}
	for range o.rng.IntN(3) { // so that an earlier claim's amendment may have the higher number
		revise(o.T, o.book, rootKey, "", Change{})
	}
	amendment := &roster.Amendment{Edition: len(after) + 1, Retention: time.Duration(id)}
	signed, err := o.book.State().Sign(rootKey, nil, Change{Amend: amendment, Turn: &Turn{Claim: claim, After: after}})
	if err != nil {
		o.Fatal(err)
	}
	return o.wait() && voters[0].AddInTurn(signed, anyTime) == nil && o.wait() && o.book.Add(signed) == nil
}

// run changes the plan again and again. It tells of each settlement as it signs it, which is before anybody else has that.
func (o *operator) run(first int, settled func([]ID)) {
	for id := first; o.wait(); id++ {
		if !o.amend(id, o.rng.IntN(8) > 0) && o.rng.IntN(2) == 0 {
			continue
		}
		if _, ok := o.canvass((*State).ExcusesFromSettlement); ok && o.wait() {
			settled(o.book.State().Editions())
			revise(o.T, o.book, rootKey, "", Change{Settle: o.book.State().Editions()})
			if o.rng.IntN(4) > 0 {
				return // and nobody else ever has it
			}
		}
	}
}

func TestNoTwoRivalsAreSettledThoughProcessesAreLeftOut(t *testing.T) {
	t.Parallel()
	editions := 0
	for seed := range uint64(300) {
		rng, processes := rand.New(rand.NewPCG(seed, 0)), []*Book{NewBook(signers), NewBook(signers), NewBook(signers)}
		var longest []ID
		settled := func(run []ID) {
			shared := min(len(run), len(longest))
			if !slices.Equal(run[:shared], longest[:shared]) {
				t.Errorf("seed %d: rivals are settled", seed)
			} else if len(run) > len(longest) {
				longest = run
			}
		}
		var steps []func() (struct{}, bool)
		var stops []func()
		for i := range 2 {
			step, stop := iter.Pull(func(yield func(struct{}) bool) {
				over := false
				wait := func() bool { over = over || !yield(struct{}{}); return !over }
				(&operator{t, NewBook(signers), processes, rng, wait}).run(1000*(i+1), settled)
			})
			steps, stops = append(steps, step), append(stops, stop)
		}
		for range 12 {
			step := steps[rng.IntN(len(steps))]
			for range 1 + rng.IntN(4) {
				step()
			}
		}
		for _, stop := range stops {
			stop()
		}
		editions += len(longest)
	}
	if editions < 100 {
		t.Errorf("only %d editions were settled in all", editions)
	}
}

func TestNobodyIsExcusedWhileGrowthMayHaveBeenTaken(t *testing.T) {
	b := NewBook(signers)
	revise(t, b, rootKey, "", Change{Claim: &Claim{Edition: 1, OnlySettings: true}})
	if !b.State().ExcusesFromClaim() {
		t.Error("a plain change of settings needs everybody")
	}
	revise(t, b, rootKey, "", Change{Claim: &Claim{Edition: 1}})
	revise(t, b, rootKey, "", Change{Claim: &Claim{Edition: 1, OnlySettings: true}})
	if b.State().ExcusesFromClaim() {
		t.Error("a process that is out may have reopened under the other claim's amendment")
	}
}

func TestNobodyIsExcusedFromASettlementThatAnotherClaimMayHaveMissed(t *testing.T) {
	for _, edition := range []int{1, 2} {
		b := NewBook(signers)
		revise(t, b, rootKey, "", Change{Claim: &Claim{Edition: 1, OnlySettings: true}})
		claim, _ := b.State().OpenClaim()
		revise(t, b, rootKey, "", Change{Amend: &roster.Amendment{Edition: 1, Retention: 1}, Turn: &Turn{Claim: claim}})
		if s := b.State(); !s.ExcusesFromSettlement() || s.ExcusesFromClaim() {
			t.Errorf("with one amendment under way, a settlement excuses: %v, and a claim: %v", s.ExcusesFromSettlement(), s.ExcusesFromClaim())
		}
		revise(t, b, rootKey, "", Change{Claim: &Claim{Edition: edition, OnlySettings: true}})
		if b.State().ExcusesFromSettlement() {
			t.Errorf("a later claim of edition %d may have an amendment at a process that is out", edition)
		}
	}
}

// Its author may be settling it with a quorum that never saw the other.
func TestTheAmendmentOfTheLaterClaimCountsWhateverItsNumber(t *testing.T) {
	earlier, later := NewBook(signers), NewBook(signers)
	revise(t, later, rootKey, "", Change{})
	amendIn(t, later, 2)
	revise(t, earlier, rootKey, "", Change{Claim: &Claim{Edition: 1}})
	claim, _ := earlier.State().OpenClaim()
	for range 5 {
		revise(t, earlier, rootKey, "", Change{})
	}
	revise(t, earlier, rootKey, "", Change{Amend: &roster.Amendment{Edition: 1, Retention: 1}, Turn: &Turn{Claim: claim}})
	if err := earlier.Add(later.State().Signed()...); err != nil || !slices.Equal(retentions(earlier.State()), []int{2}) {
		t.Errorf("%v are in force: %v", retentions(earlier.State()), err)
	}
}
