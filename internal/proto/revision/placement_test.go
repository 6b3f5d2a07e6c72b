package revision

import (
	"errors"
	"maps"
	"reflect"
	"testing"

	"example.com/levee/internal/proto/keys"
)

func TestOnlyTheRootMovesAProcessAndEachMoveIsAGeneration(t *testing.T) {
	b := bookOf(t, NewRekey(keys.Root{}, storage3, 1))
	move := func() Change { return NewMove(b.State(), storage3, "east", Machine{}, 0) }
	if err := b.Revise(authority.Signer(), nil, move()); !errors.Is(err, ErrSignature) {
		t.Errorf("the Authority's move gives %v", err)
	}
	for range 2 {
		revise(t, b, rootKey, "ana", move())
	}
	if s := b.State(); s.Generation(storage3) != 3 || maps.Collect(s.Generations())[storage3] != 3 || s.Rekeys(storage3) != 1 {
		t.Errorf("it is in generation %d", s.Generation(storage3))
	}
}

func TestTheHighestVersionOfAnEntryCountsAndThenTheLatest(t *testing.T) {
	place := func(version, port int) Placement {
		return Placement{map[string]Machine{"east": {Version: version, Port: port}}, map[string]Seat{"storage 3": {Moves: version, Offset: port}}}
	}
	first := place(2, 1)
	for version, want := range map[int]Placement{1: place(2, 1), 2: place(2, 9), 3: place(3, 9)} {
		if got := first.With(place(version, 9)); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(first, place(2, 1)) {
			t.Errorf("with version %d: %+v", version, got)
		}
	}
	for _, halves := range [][2]Placement{{{Machines: first.Machines}, {Seats: first.Seats}}, {{Seats: first.Seats}, {Machines: first.Machines}}} {
		if got := halves[0].With(halves[1]); !reflect.DeepEqual(got, first) {
			t.Errorf("two halves give %+v", got)
		}
	}
}

func TestARekeyWithoutAnActionHasNoDate(t *testing.T) {
	b, rekey := NewBook(signers), NewRekey(keys.Root{}, storage3, 1)
	if err := b.Revise(rootKey, nil, rekey); err != nil || b.State().IssuedAt(rekey.Rekey.Key) != 0 {
		t.Errorf("it has, or is refused: %v", err)
	}
}

// Two operators may change a machine's line and rekey a process on it at once.
func TestNoChangeOfALineUndoesARekeyOnItsMachine(t *testing.T) {
	of := func(m Machine) Placement { return Placement{Machines: map[string]Machine{"east": m}} }
	moved, rekeyed := of(Machine{Version: 1, Port: 9}), of(Machine{Generation: 1, Rekeyed: "storage 3"})
	for _, both := range []Placement{moved.With(rekeyed), rekeyed.With(moved)} {
		if got := both.Machines["east"]; !reflect.DeepEqual(got, Machine{Version: 1, Port: 9, Generation: 1, Rekeyed: "storage 3"}) {
			t.Errorf("the line is %+v", got)
		}
	}
}
