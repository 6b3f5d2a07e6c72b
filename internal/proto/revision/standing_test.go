package revision

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// side is a book that hears of another's revisions only when the test says so.
type side struct {
	*Book
	t *testing.T
}

func newSide(t *testing.T, from ...side) side {
	s := side{NewBook(signers), t}
	s.hear(from...)
	return s
}

func (s side) hear(others ...side) {
	s.t.Helper()
	for _, other := range others {
		if err := s.Adopt(other.State().Signed()...); err != nil {
			s.t.Fatal(err)
		}
	}
}

const minute = api.Time(60_000)

// do makes a change at a time, asked for by a token or by none.
func (s side) do(at api.Time, by *Bearer, c Change) {
	s.t.Helper()
	c.By = by
	if err := s.Revise(rootKey, &api.Action{At: at}, c); err != nil {
		s.t.Fatal(err)
	}
}

// grant adds a token whose secret is its name.
func (s side) grant(at api.Time, by *Bearer, name string) *Bearer {
	s.t.Helper()
	s.do(at, by, Change{AddToken: &Token{Name: name, Hash: HashOf(name)}})
	return new(s.State().Tokens[HashOf(name)].Bearer)
}

func (s side) restored(at api.Time) side {
	s.t.Helper()
	r := newSide(s.t, s)
	r.do(at, nil, NewRestore(r.State(), at))
	return r
}

func rules(name string) Change { return Change{Rules: &Rules{List: []api.Rule{{Name: name}}}} }

func (s side) rotation(name string) Change {
	return Change{Rotate: []Rotate{NewRotate(s.State(), keys.Root{}, name)}}
}

// require checks the name of the rule in force, and those of the good tokens.
func (s side) require(rule string, tokens ...string) {
	s.t.Helper()
	gotRule, gotTokens := "", []string{}
	for _, r := range s.State().RuleChanges() {
		gotRule = r.List[0].Name
	}
	for grant := range maps.Values(s.State().Tokens) {
		gotTokens = append(gotTokens, grant.Name)
	}
	if slices.Sort(gotTokens); gotRule != rule || !slices.Equal(gotTokens, tokens) {
		s.t.Errorf("the rule is %q and the tokens are %q, want %q and %q", gotRule, gotTokens, rule, tokens)
	}
}

func (s side) revokedSensors() (count int) {
	for range s.State().Revocations() {
		count++
	}
	return count
}

func TestWhatATokenAskedForAfterItsEndIsVoidOnceThatIsKnown(t *testing.T) {
	for name, tc := range map[string]func(side) (*Bearer, Change){
		"revoked": func(s side) (*Bearer, Change) { return s.grant(0, nil, "eve"), Change{RevokeToken: "eve"} },
		"rotated": func(s side) (*Bearer, Change) { return &Bearer{Name: OperatorToken}, s.rotation(OperatorToken) },
	} {
		t.Run(name, func(t *testing.T) {
			west := newSide(t)
			eve, end := tc(west)
			west.grant(0, nil, "dana")
			east := newSide(t, west)
			east.grant(minute, eve, "earlier") // which the west does not know of
			east.do(minute, eve, rules("earlier"))
			for range 9 {
				west.do(minute, nil, Change{}) // numbers tell nothing
			}
			west.do(2*minute, nil, end)
			child := east.grant(2*minute-1000, eve, "child") // by a clock that is a little slow
			east.do(3*minute, east.grant(3*minute, child, "grandchild"), rules("lax"))
			east.do(3*minute, eve, Change{RevokeToken: "dana"})
			east.do(3*minute, eve, Change{RevokeSensor: &Revocation{}})
			lax, _ := lastRules(east.State())

			east.hear(west)
			east.require("earlier", "earlier")
			if s := east.State(); east.revokedSensors() != 1 || !slices.Contains(s.Actions, lax) {
				t.Errorf("%d sensors are revoked, and the log has %+v", east.revokedSensors(), s.Actions)
			}
			for _, by := range []*Bearer{eve, child} {
				if err := east.Revise(rootKey, nil, Change{By: by}); !errors.Is(err, ErrEnded) {
					t.Errorf("a change by %s gives %v", by.Name, err)
				}
			}
		})
	}
}

func TestAnEndingSparesAllThatItKnewWhateverTheClocksSay(t *testing.T) {
	west := newSide(t)
	dana, ana := west.grant(0, nil, "dana"), west.grant(0, nil, "ana")
	west.grant(9*minute, dana, "known")
	west.grant(99*minute, ana, "of another")
	east := newSide(t, west)
	east.grant(9*minute+1, dana, "unknown")
	west.do(minute, nil, Change{RevokeToken: "dana"})
	west.hear(east)
	west.require("", "ana", "known", "of another")
}

func TestAnEndingSparesTheTokenThatFollows(t *testing.T) {
	s := newSide(t)
	s.grant(0, nil, "dana")
	s.do(0, nil, Change{RevokeToken: "dana"})
	s.do(minute, s.grant(0, nil, "dana"), rules("by the second"))
	s.do(0, nil, s.rotation(OperatorToken))
	both := s.rotation(ViewerToken)
	both.Rotate[0].Generation = 5
	both.Rotate = append(both.Rotate, s.State().Rotated[OperatorToken])
	s.do(0, nil, both)
	s.grant(minute, &Bearer{Name: OperatorToken, Generation: 1}, "wallboard")
	s.require("by the second", "dana", "wallboard")
}

// A captured node could pass on a token, and hold back what shows that it is void.
func TestATokenWaitsForTheOneThatMadeIt(t *testing.T) {
	west, east := newSide(t), newSide(t)
	west.grant(0, west.grant(0, nil, "dana"), "child")
	if err := east.Add(west.State().Signed()[1]); err != nil {
		t.Fatal(err)
	}
	east.require("")
	east.hear(west)
	east.require("", "child", "dana")
}

const today = api.Time(1_800_000_000_000)

func TestASurvivorBringsBackOnlyWhatLocksOut(t *testing.T) {
	lost, operator, control1 := newSide(t), &Bearer{Name: OperatorToken}, Process{"control", 1}
	dana := lost.grant(0, operator, "dana")
	lost.grant(0, dana, "ana")
	lost.do(0, dana, rules("saved"))
	restored, idle := lost.restored(today), lost.restored(today)

	first, second := NewRekey(keys.Root{}, storage3, 1), NewRekey(keys.Root{}, storage3, 2)
	for _, c := range []Change{
		rules("draft"), {RevokeToken: "dana"}, second, {RevokeSensor: &Revocation{}}, NewRekey(keys.Root{}, control1, 1), rules("lax"),
		NewMove(lost.State(), control1, "east", Machine{}, 0), {Pin: &Pin{Subregion: 3, Generation: 2, Backups: []int{2}}},
		{AddToken: &Token{Name: "since revoked"}}, {RevokeToken: "again"}, lost.rotation(OperatorToken),
	} {
		lost.do(minute, nil, c)
	}
	restored.grant(today, operator, "again")
	restored.do(today, dana, rules("strict"))
	for range 20 {
		restored.do(today, nil, first)
	}
	restored.hear(lost)
	restored.require("strict", "again", "ana")

	idle.hear(lost)
	idle.require("saved", "ana")
	if s := idle.State(); idle.revokedSensors() != 1 || s.Generation(storage3) != 2 ||
		s.Generation(control1) != 0 || len(s.Rotated)+len(s.Placement.Machines) > 0 || s.Accounted(3, 2, 2) {
		t.Errorf("in force is %+v", s)
	}
	if got := restored.State().LaterKeys(3); len(got) != 2 || !got[0].Equal(first.Rekey.Key) || !got[1].Equal(second.Rekey.Key) {
		t.Errorf("storage 3 has the keys %x", got)
	}
	restored.do(today, nil, Change{RevokeToken: "ana"})
	restored.restored(today).require("strict", "again")
}

func TestARevocationEndsATokenOfAnEarlierEraWhateverItsNumber(t *testing.T) {
	saved := newSide(t)
	saved.grant(0, nil, "dana")
	sibling := newSide(t).restored(today)
	planted, _ := sign(authority.Signer(), Revision{Era: sibling.State().Era, Change: Change{RevokeToken: "dana"}})
	if err := saved.Add(planted); err != nil {
		t.Fatal(err)
	}
	saved.require("")
}

func TestTheLaterOfTwoRestoresCounts(t *testing.T) {
	saved := newSide(t)
	first := saved.restored(today)
	first.do(today, nil, Change{})
	first.do(today, nil, rules("first"))
	// One is from the same backup. The other is from a later, and by a clock that is far behind.
	for _, second := range []side{saved.restored(today + minute), first.restored(0)} {
		second.do(today, nil, rules("second"))
		survivor := newSide(t, first)
		survivor.do(today, nil, Change{})
		survivor.do(today, nil, rules("survivor"))
		if err := second.Add(survivor.State().Signed()...); err != nil {
			t.Fatal(err)
		}
		second.require("second")
	}
}

func TestACopyThatWasRestoredForPracticeChangesNothingInTheRealNetwork(t *testing.T) {
	saved := newSide(t).restored(today)
	// The second was itself restored from that backup, and both by a clock that is behind.
	for _, running := range []side{newSide(t, saved), saved.restored(1)} {
		running.grant(0, nil, "dana")
		practice := saved.restored(2)
		practice.do(today, nil, Change{RevokeToken: "dana"})
		if err := running.Add(practice.State().Signed()...); !errors.Is(err, ErrLaterEra) {
			t.Errorf("its revisions give %v", err)
		}
		running.require("", "dana")
	}
}

func TestOnlyTheRootBeginsAnEra(t *testing.T) {
	s := newSide(t)
	if err := s.Revise(authority.Signer(), nil, NewRestore(s.State(), today)); !errors.Is(err, ErrSignature) {
		t.Errorf("the Authority's restore gives %v", err)
	}
	planted, _ := sign(authority.Signer(), Revision{Era: Era(today), Change: Change{AddToken: &Token{Name: "thief"}}})
	if err := s.Add(planted); err != nil {
		t.Fatal(err)
	}
	s.require("")
}

func TestWhatIsReplacedAfterARestoreOutranksAllThatWasLost(t *testing.T) {
	who := Process{"control", 1}
	replacements := map[string]func(*State) Change{
		"rekey": func(s *State) Change { return NewRekey(keys.Root{}, who, s.Rekeys(who)+1) },
		"move":  func(s *State) Change { return NewMove(s, who, "east", Machine{}, 0) },
	}
	for name, replacement := range replacements {
		lost := newSide(t)
		for range 3 { // by a clock that stands still
			restored := lost.restored(today)
			for range 3 {
				for _, replace := range replacements {
					lost.do(0, nil, replace(lost.State()))
					lost.do(0, nil, lost.rotation(OperatorToken))
				}
			}
			before := restored.State().Epoch("control")
			restored.do(0, nil, replacement(restored.State()))
			restored.do(0, nil, restored.rotation(OperatorToken))
			now, then := restored.State(), lost.State()
			if now.Generation(who) <= then.Generation(who) || now.Rotated[OperatorToken].Generation <= then.Rotated[OperatorToken].Generation {
				t.Errorf("after a %s it has generation %d and token %+v; the thief has %d and %+v", name, now.Generation(who), now.Rotated, then.Generation(who), then.Rotated)
			}
			if before <= then.Epoch("control") || now.Epoch("control") != before+1 || now.Epoch("storage") != int(now.Era) {
				t.Errorf("after a %s the epoch goes from %d to %d; it was %d", name, before, now.Epoch("control"), then.Epoch("control"))
			}
			lost = restored
		}
	}
}

func TestOnlyGrowthFromBeforeARestoreWasInItsBackup(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 4))
	if err != nil {
		t.Fatal(err)
	}
	growth := func(edition, subregions int) Change {
		return Change{Amend: &roster.Amendment{Edition: edition, Growth: &roster.Growth{Subregions: subregions, Sensors: 10, From: 10}}}
	}
	lost := newSide(t)
	lost.do(minute, nil, growth(1, 1))
	restored := lost.restored(2 * minute)
	lost.do(3*minute, nil, growth(2, 2))
	restored.do(4*minute, nil, growth(2, 4))
	restored.hear(lost)
	s := restored.State()
	for subregion := range 9 {
		if lacks := s.BackupLacks(s.Era, plan.Under(s.Amendments), subregion); lacks != (subregion >= 5) {
			t.Errorf("the backup lacks subregion %d: %v", subregion, lacks)
		}
	}
}

func TestASecondTryThatASideTookUnawaresBringsNoTokenBack(t *testing.T) {
	for id, tokens := range map[string][]string{"same": nil, "other": {"dana"}} {
		add := func(s side, at api.Time, id string) {
			if err := s.Revise(rootKey, &api.Action{At: at, RequestID: id}, Change{AddToken: &Token{Name: "dana", Hash: HashOf("dana")}}); err != nil {
				t.Fatal(err)
			}
		}
		a, b := newSide(t), newSide(t)
		add(a, minute, "same")
		a.do(2*minute, nil, Change{RevokeToken: "dana"})
		b.do(minute, nil, rules("one"))
		b.do(2*minute, nil, rules("two"))
		add(b, 3*minute, id)
		a.hear(b)
		a.require("two", tokens...)
	}
}

func TestOnlyAnIDThatTheBackupLackedIsGivenOutAgain(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 4))
	if err != nil {
		t.Fatal(err)
	}
	growth := Change{Amend: &roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 1, Sensors: 10, From: 10}}}
	added, lost := roster.SensorID(plan.IDs()), newSide(t)
	restored := lost.restored(minute)
	lost.do(2*minute, nil, growth)
	restored.do(3*minute, nil, growth)
	lost.do(4*minute, nil, Change{RevokeSensor: &Revocation{Sensor: added - 1}})
	lost.do(4*minute, nil, Change{RevokeSensor: &Revocation{Sensor: added}})
	restored.do(5*minute, nil, Change{RevokeSensor: &Revocation{Sensor: added + 1}})
	restored.hear(lost)
	for _, s := range []*State{restored.State(), restored.restored(6 * minute).State()} {
		again := map[roster.SensorID]bool{}
		for id, r := range s.Revocations() {
			again[r.Sensor] = s.GaveOutAgain(plan.Under(s.Amendments), id)
		}
		if !maps.Equal(again, map[roster.SensorID]bool{added - 1: false, added: true, added + 1: false}) {
			t.Errorf("given out again: %v", again)
		}
	}
}

func TestTheRulesThatWereAppliedLastCountWhateverTheirNumbers(t *testing.T) {
	for others := range 8 {
		stalled, twin := newSide(t), newSide(t)
		for i := range others % 4 { // with none the numbers are equal, and the hashes differ from try to try
			stalled.grant(minute, nil, "t"+strings.Repeat("t", i))
		}
		stalled.do(minute+api.Time(others), nil, rules("old"))
		twin.do(2*minute, nil, rules("new"))
		_, before := lastRules(stalled.State())
		twin.hear(stalled)
		if _, edition := lastRules(twin.State()); edition <= before {
			t.Errorf("the later rules are edition %d, after %d", edition, before)
		}
		tokens := []string{"t", "tt", "ttt"}[:others%4]
		twin.require("new", tokens...)
		twin.do(0, nil, rules("by a slow clock"))
		twin.require("by a slow clock", tokens...)
	}
}
