package revision

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// bookOf returns a book in which the root has made some changes, one each nanosecond.
func bookOf(t *testing.T, changes ...Change) *Book {
	t.Helper()
	b := NewBook(signers)
	for i, c := range changes {
		action := &api.Action{At: api.Time(i + 1)}
		if err := b.Revise(rootKey, action, c); err != nil || action.Revision != uint64(i+1) {
			t.Fatalf("revision %d: %v", action.Revision, err)
		}
	}
	return b
}

func TestNoOlderKeyOrTokenComesBack(t *testing.T) {
	first, second := NewRekey(keys.Root{}, storage3, 1), NewRekey(keys.Root{}, storage3, 2)
	rotate := func(generation int, token string) Change {
		return Change{Rotate: []Rotate{{OperatorToken, generation, HashOf(token)}}}
	}
	s := bookOf(t, rotate(2, "new"), first, second, first, NewRekey(keys.Root{}, Process{"control", 3}, 5),
		NewRekey(keys.Root{}, Process{"storage", 1}, 1), rotate(1, "old"), rotate(2, "rival")).State()
	if got := s.LaterKeys(3); !reflect.DeepEqual(got, []ed25519.PublicKey{first.Rekey.Key, second.Rekey.Key}) {
		t.Errorf("storage 3 has the keys %x", got)
	}
	if got := maps.Collect(s.Generations()); got[Process{"storage", 1}] != 1 || got[storage3] != 2 || len(got) != 3 {
		t.Errorf("the generations are %v", got)
	}
	if s.IssuedAt(second.Rekey.Key) != 3 || s.IssuedAt(authority.Key()) != 0 {
		t.Errorf("the second key was issued at %d", s.IssuedAt(second.Rekey.Key))
	}
	if s.Rotated[OperatorToken].Hash != HashOf("new") {
		t.Errorf("the token is %+v", s.Rotated)
	}
}

func TestPinsAddUpAndAccountOnlyForTheirBackupsAndGeneration(t *testing.T) {
	heads := signedlog.Vector{{Incarnation: 1, Seq: 5}, {Incarnation: 2, Seq: 9}}
	s := bookOf(t, Change{Pin: &Pin{3, 1, heads[1:], []int{2}}}, Change{Pin: &Pin{3, 2, heads[:1], []int{4}}}).State()
	if !slices.Equal(s.Pinned(3), heads) || len(s.Pinned(2)) > 0 {
		t.Errorf("pinned: %v", s.Pinned(3))
	}
	for _, tc := range []struct {
		subregion, generation, backup int
		want                          bool
	}{{3, 1, 2, true}, {3, 2, 2, false}, {3, 1, 4, true}, {3, 2, 4, true}, {3, 3, 4, false}, {3, 1, 5, false}, {2, 1, 2, false}} {
		if s.Accounted(tc.subregion, tc.generation, tc.backup) != tc.want {
			t.Errorf("%+v", tc)
		}
	}
}

// lastRules returns how the rules in force came, and their edition.
func lastRules(s *State) (last api.Action, edition uint64) {
	for applied, rules := range s.RuleChanges() {
		last, edition = applied, rules.Edition(applied)
	}
	return last, edition
}

func TestTheLastRulesAndEveryRevocationCount(t *testing.T) {
	last := &Rules{List: []api.Rule{{Name: "last"}}}
	s := bookOf(t, Change{Rules: &Rules{}}, Change{RevokeSensor: &Revocation{Sensor: 7}}, Change{Rules: last}, Change{RevokeSensor: &Revocation{Sensor: 4}}).State()
	var revoked []roster.SensorID
	for _, r := range s.Revocations() {
		revoked = append(revoked, r.Sensor)
	}
	changes := maps.Collect(s.RuleChanges())
	applied, _ := lastRules(s)
	last.Rank = 3 // its date
	if !reflect.DeepEqual(changes[applied], last) || applied.At != 3 || len(changes) != 2 || !slices.Equal(revoked, []roster.SensorID{7, 4}) {
		t.Errorf("the rules are %+v, by %+v; revoked are %v", changes, applied, revoked)
	}
}

func TestABookCatchesUpInPartsAndSavesEachBeforeItCounts(t *testing.T) {
	full, b := bookOf(t, Change{RevokeToken: "a"}, Change{RevokeToken: "b"}, Change{RevokeToken: "c"}).State(), NewBook(signers)
	saved := 0
	b.Watch(func(s *State) {
		if saved++; s.Number != b.State().Number+1 {
			t.Errorf("it is shown %d, with %d in force", s.Number, b.State().Number)
		}
	})
	for left := 2; left >= 0; left-- {
		next, all := full.Beyond(b.State().IDs(), 1)
		if b.State().Digest == full.Digest || !b.State().Lacks(full.IDs()) || len(next) != 1 || all != (left == 0) {
			t.Fatalf("with %d more to come, it gets %d", left, len(next))
		}
		if size := (&Note{Revisions: next}).Size(); size < len(next[0].Body)+len(next[0].Signature) {
			t.Errorf("the note takes %d bytes", size)
		}
		if err := b.Add(next...); err != nil {
			t.Fatal(err)
		}
	}
	if err := b.Add(full.Signed()...); err != nil || saved != 3 || b.State().Digest != full.Digest || b.State().Lacks(full.IDs()) {
		t.Errorf("saved %d times: %v", saved, err)
	}
}

func TestABookRefusesWhatItCouldNotPassOnOrOutnumber(t *testing.T) {
	b := NewBook(signers)
	beyond, _ := sign(authority.Signer(), Revision{Number: maxNumber + 1})
	junk := Signed{Body: []byte("junk")}
	junk.Signature = ed25519.Sign(authority.Signer(), message(junk.Body))
	for name, err := range map[string]error{
		"too high":   b.Add(beyond),
		"unreadable": b.Add(junk),
		"too large":  b.Revise(rootKey, nil, Change{RevokeToken: strings.Repeat("x", maxSize)}),
	} {
		if err == nil || len(b.State().IDs()) > 0 {
			t.Errorf("%s: it was taken", name)
		}
	}
	if err := NewBook(Signers{}).Add(bookOf(t, Change{}).State().Signed()...); !errors.Is(err, ErrSignature) {
		t.Errorf("a book without keys says %v", err)
	}
}

func TestATokenIsAsOldAsItsRevisionWhateverItsActionSays(t *testing.T) {
	b := NewBook(signers)
	planted, _ := sign(authority.Signer(), Revision{Number: 1, Action: &api.Action{Revision: 99}, Change: Change{AddToken: &Token{Name: "thief"}}})
	if err := b.Add(planted); err != nil {
		t.Fatal(err)
	}
	if revise(t, b, authority.Signer(), "ana", Change{RevokeToken: "thief"}); len(b.State().Tokens) > 0 || b.State().Actions[0].Revision != 1 {
		t.Errorf("it survives, or the log has %+v", b.State().Actions)
	}
}

func TestAnUnaskedRevisionIsNotInTheLogAndEndsNoToken(t *testing.T) {
	b := NewBook(signers)
	if err := b.Revise(authority.Signer(), nil, Change{Pin: &Pin{}}); err != nil || b.State().Actions != nil || b.State().entries[0].Until != 0 {
		t.Errorf("it gives %+v: %v", b.State(), err)
	}
}

func TestWhatCannotBeSavedIsInForceButOnNoDisk(t *testing.T) {
	b, full, tries := NewBook(signers), true, 0
	empty := b.State()
	b.SaveBy(func(*State) error {
		if tries++; full {
			return errors.New("the disk is full")
		}
		return nil
	})
	revise(t, b, rootKey, "ana", Change{})
	var note Note
	if b.SaveAgain(); note.Stamp(b).Number != 1 || !note.Unsaved || !b.Saved(empty) {
		t.Errorf("with a full disk it says %+v", note)
	}
	full = false
	b.SaveAgain()
	if b.SaveAgain(); note.Stamp(b).Digest != note.Digest || note.Unsaved || tries != 3 {
		t.Errorf("after %d tries it says %+v", tries, note)
	}
}
