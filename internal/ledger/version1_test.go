package ledger_test

import (
	"testing"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/proof/oldrules"
)

func TestSeveralOrdersUnderTheRulesOfVersion1(t *testing.T) {
	a := newAccount(t)
	order := func(id roster.SensorID, at roster.Period, retire bool, heard roster.Period) ledger.OrderV1 {
		return ledger.OrderV1{Sensor: id, At: a.at(id, at), Retire: retire, Heard: heard}
	}
	later, twice, east := a.id+1, a.id+2, a.plan.Members(3)[0]
	a.enter(reading(later, 0, 2, 1), reading(later, 4, 2, 1), reading(twice, 0, 2, 1), reading(twice, 5, 2, 1), reading(a.spare, 2, 2, 1), reading(east, 0, 4, 1))
	oldrules.Version1(a.Ledger, a.plan, []ledger.OrderV1{order(later, 6, true, 3), order(twice, 2, true, 0), order(twice, 2, true, 4), order(twice, 3, true, 7)})
	for id, want := range map[roster.SensorID]string{
		later:   "[1-3 5-9]", // it was retired as of a reading that the proof lacks
		twice:   "[6-7]",
		a.spare: "[3-9]",
		east:    "[]",
	} {
		if got := a.silent(id, 2); got != want {
			t.Errorf("sensor %d: got %s, want %s", id, got, want)
		}
	}
}
