package revision

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

func anyTime(roster.Amendment) error { return nil }

// claimIn has an operator claim the next edition, and returns the amendment that would follow, which keeps data for so many days.
func claimIn(t *testing.T, b *Book, days int) Signed {
	t.Helper()
	edition := len(b.State().Amendments) + 1
	revise(t, b, rootKey, "", Change{Claim: &Claim{Edition: edition, Nonce: time.Duration(days).String()}})
	claim, _ := b.State().OpenClaim()
	signed, err := b.State().Sign(rootKey, nil, Change{
		Amend: &roster.Amendment{Edition: edition, Retention: time.Duration(days)}, Turn: &Turn{Claim: claim, After: b.State().Editions()},
		Place: &Placement{Machines: map[string]Machine{time.Duration(days).String(): {}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func amendIn(t *testing.T, b *Book, days int) {
	t.Helper()
	if err := b.AddInTurn(claimIn(t, b, days), anyTime); err != nil {
		t.Fatal(err)
	}
}

func settleIn(t *testing.T, b *Book) {
	t.Helper()
	revise(t, b, rootKey, "", Change{Settle: b.State().Editions()})
}

func retentions(s *State) (days []int) {
	for _, a := range s.Amendments {
		days = append(days, int(a.Retention))
	}
	return days
}

func TestAnAmendmentIsTakenOnlyInItsTurn(t *testing.T) {
	b := NewBook(signers)
	first, second := claimIn(t, b, 1), claimIn(t, b, 2)
	late := errors.New("late")
	if err := b.AddInTurn(first, anyTime); !errors.Is(err, ErrOutOfTurn) {
		t.Errorf("after a later claim: %v", err)
	}
	if err := NewBook(signers).AddInTurn(second, anyTime); !errors.Is(err, ErrOutOfTurn) {
		t.Errorf("in a book that has lost the claim: %v", err)
	}
	if err := b.AddInTurn(second, func(roster.Amendment) error { return late }); !errors.Is(err, late) || len(b.State().Amendments) > 0 {
		t.Errorf("one that fails the check: %v", err)
	}
	if err := errors.Join(b.AddInTurn(second, anyTime), b.AddInTurn(second, anyTime)); err != nil || !slices.Equal(retentions(b.State()), []int{2}) {
		t.Errorf("in its turn, and again: %v, with %v in force", err, retentions(b.State()))
	}
	if _, open := b.State().OpenClaim(); open != nil || !errors.Is(b.AddInTurn(first, anyTime), ErrOutOfTurn) {
		t.Errorf("the turn has not ended: %v", open)
	}
}

// The rivals were each taken by a process whose disk was then lost, or were signed before there were turns.
func TestNothingDisplacesASettledAmendmentInAnyOrder(t *testing.T) {
	for _, padding := range []int{0, 9} { // which has the higher numbers
		network, lost, old := NewBook(signers), NewBook(signers), NewBook(signers)
		for range padding {
			revise(t, network, rootKey, "", Change{})
		}
		amendIn(t, network, 1)
		settleIn(t, network)
		amendIn(t, network, 2)
		for days := 11; days <= 13; days++ {
			amendIn(t, lost, days)
		}
		revise(t, old, rootKey, "", Change{Amend: &roster.Amendment{Edition: 1, Retention: 21}})
		all := slices.Concat(network.State().Signed(), lost.State().Signed(), old.State().Signed())
		for seed := range uint64(10) {
			rand.New(rand.NewPCG(seed, 0)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			b := NewBook(signers)
			for _, signed := range all {
				if err := b.Add(signed); err != nil {
					t.Fatal(err)
				}
			}
			if s := b.State(); !slices.Equal(retentions(s), []int{1, 2}) || s.Settled != 1 || len(s.Placement.Machines) != 2 {
				t.Fatalf("%v are in force, %d settled, with the machines %v", retentions(s), s.Settled, s.Placement.Machines)
			}
		}
	}
}

func TestAmendmentsFromBeforeTurnsKeepTheirMeaning(t *testing.T) {
	without := func(edition, days int) Change {
		return Change{Amend: &roster.Amendment{Edition: edition, Retention: time.Duration(days)}}
	}
	b := bookOf(t, without(1, 1), without(1, 2), without(3, 3), without(2, 4))
	if got := retentions(b.State()); !slices.Equal(got, []int{1, 4}) {
		t.Errorf("%v are in force", got)
	}
	if amendIn(t, b, 5); !slices.Equal(retentions(b.State()), []int{1, 4, 5}) {
		t.Errorf("after a turn, %v are in force", retentions(b.State()))
	}
}

func TestALostNetworksTurnsBindNoRestoredOne(t *testing.T) {
	lost, restored := NewBook(signers), NewBook(signers)
	amendIn(t, lost, 1)
	settleIn(t, lost)
	backup := lost.State().Signed()
	amendIn(t, lost, 2)
	settleIn(t, lost)
	claimIn(t, lost, 3)
	if err := restored.Add(backup...); err != nil {
		t.Fatal(err)
	}
	revise(t, restored, rootKey, "", NewRestore(restored.State(), 1))
	if err := restored.Add(lost.State().Signed()...); err != nil {
		t.Fatal(err)
	}
	amendIn(t, restored, 4)
	if _, open := restored.State().OpenClaim(); !slices.Equal(retentions(restored.State()), []int{1, 4}) || restored.State().Settled != 1 || open != nil {
		t.Errorf("%v are in force, and the open claim is %v", retentions(restored.State()), open)
	}
}

func TestOnlyTheRootTakesTurns(t *testing.T) {
	for _, c := range []Change{{Claim: &Claim{Edition: 1}}, {Turn: &Turn{}}, {Settle: Settlement{{1}}}} {
		if err := NewBook(signers).Revise(authority.Signer(), nil, c); !errors.Is(err, ErrSignature) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// The amendment may have outlived its taker's disk, on a storage node that was cut off.
func TestALapsedClaimsAmendmentCountsOnlyIfItWasSettled(t *testing.T) {
	network, taker := NewBook(signers), NewBook(signers)
	amendment := claimIn(t, taker, 1)
	claim, _ := taker.State().OpenClaim()
	if err := errors.Join(network.Add(taker.State().Signed()...), taker.AddInTurn(amendment, anyTime), network.Revise(authority.Signer(), nil, Change{Lapse: &claim})); err != nil {
		t.Fatal(err)
	}
	if err := network.AddInTurn(amendment, anyTime); !errors.Is(err, ErrOutOfTurn) {
		t.Errorf("after the lapse it gets %v", err)
	}
	if err := network.Add(amendment); err != nil || len(network.State().Amendments) > 0 {
		t.Errorf("it comes into force late, with the error %v", err)
	}
	settleIn(t, taker)
	if err := network.Add(taker.State().Signed()...); err != nil || len(network.State().Amendments) != 1 {
		t.Errorf("a lapse undoes a settlement, with the error %v", err)
	}
}
