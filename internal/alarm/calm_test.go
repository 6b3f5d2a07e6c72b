package alarm

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
)

// calm closes some cells of subregion 1's warning.
func (r *replica) calm(second int, cells cell.Steps) {
	r.record(1, *r.logs[1].Open()[0].Calming(secondsIn(second), secondsIn(second), "pressure above", 1, cells))
}

// acknowledgedFlood has every cell of subregion 1 at a warning.
func acknowledgedFlood(t *testing.T) *replica {
	r := newReplica()
	r.flood(0, 1, api.LevelWarning, ".00001")
	r.acknowledgeAll(t, 1)
	return r
}

func TestACalmCellLeavesItsAlarmQuietlyAndAsksWhenItReturns(t *testing.T) {
	r := acknowledgedFlood(t)
	r.calm(60, "..0000")
	quiet := r.only(t)
	if len(quiet.Cells) != 1 || quiet.Cells[0].KM != (api.KMRange{From: 0.5, To: 0.6}) || quiet.Step != 0 || quiet.Acknowledged == nil || quiet.Closed != nil {
		t.Errorf("%+v", quiet)
	}
	r.flood(120, 1, api.LevelWarning, ".0.0..")
	r.answer(t, 121, Acknowledge, quiet.ID, quiet.Shown())
	if a := r.only(t); a.Acknowledged != nil || a.Why != "It is new at km 0.7-0.8." {
		t.Errorf("%+v", a)
	}
	if r.acknowledgeAll(t, 122); r.only(t).Acknowledged == nil {
		t.Error("it cannot be acknowledged")
	}
}

func TestACellThatClosesVoidsNoAcknowledgementOnItsWay(t *testing.T) {
	r := newReplica()
	r.flood(0, 1, api.LevelWarning, ".00000")
	listed := r.only(t)
	if r.calm(60, "..0000"); !r.only(t).Cells[1].Asks {
		t.Errorf("the cells that nobody saw have stopped asking: %+v", r.only(t))
	}
	if !r.answer(t, 61, Acknowledge, listed.ID, listed.Shown()) || r.only(t).Acknowledged == nil {
		t.Errorf("%+v", r.only(t))
	}
}

func TestTheRenewalOfAReplicaThatMissedACalmOpensNoCell(t *testing.T) {
	r := acknowledgedFlood(t)
	r.calm(60, "..0000")
	renewal := wet(61, 1, api.LevelWarning, ".00001")
	renewal.Renewal = true
	if r.record(1, renewal); r.only(t).Acknowledged == nil || len(r.only(t).Cells) != 1 {
		t.Errorf("%+v", r.only(t))
	}
}

func TestAnAcknowledgementCoversNoReturnThatOnlyAnotherReplicaHad(t *testing.T) {
	r, other := acknowledgedFlood(t), newReplica()
	r.calm(60, "..0000")
	r.meet(other)
	other.flood(120, 1, api.LevelWarning, "..0...")
	r.flood(121, 1, api.LevelWarning, "....0.")
	r.acknowledgeAll(t, 122)
	if r.meet(other); r.only(t).Acknowledged != nil {
		t.Errorf("%+v", r.only(t))
	}
}

func TestADangerWhoseCellsAreAllCalmStillRemindsAndCanBeAcknowledged(t *testing.T) {
	r := acknowledgedFlood(t)
	r.calm(60, ".00000")
	r.record(1, *r.logs[1].Open()[0].Reminder(secondsIn(100), secondsIn(100)))
	if a := r.only(t); a.Acknowledged != nil || a.Closed != nil || a.Level != api.LevelWarning {
		t.Errorf("%+v", a)
	}
	if r.acknowledgeAll(t, 101); r.only(t).Acknowledged == nil {
		t.Errorf("%+v", r.only(t))
	}
}
