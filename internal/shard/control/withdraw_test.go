package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

// Control 1 has missed the revocation of a token, and takes its actions before and after that.
func TestWhatARevokedTokenHidInASplitNetworkIsWithdrawn(t *testing.T) {
	b := running(t)
	must := func(err error) {
		t.Helper()
		if b.run(time.Second); err != nil {
			t.Fatal(err)
		}
	}
	action := func(what, subject string) api.Action {
		return api.Action{At: b.now.Stamp(), What: what, Subject: subject, By: "dana"}
	}
	must(b.control(0).Revise(new(action(api.VerbAddToken, "token dana")), revision.Change{AddToken: &revision.Token{Name: "dana"}}))
	b.passRevisions(0, 1)
	dana := new(b.control(1).Revisions.State().Tokens[revision.TokenHash{}].Bearer)
	b.mute[21], b.mute[23] = true, true
	b.kill(store(4))
	b.run(10 * time.Second)
	must(b.control(1).ActOnSensor(b.now, 23, action(api.VerbRetire, "sensor 23"), dana, func() {}))
	must(b.control(0).Revise(new(action(api.VerbRevokeToken, "token dana")), revision.Change{RevokeToken: "dana"}))
	b.run(10 * time.Second)
	must(b.control(1).ActOnSensor(b.now, 21, action(api.VerbRetire, "sensor 21"), dana, func() {}))
	must(b.control(1).ActOnAlarm(b.now, b.control(1).Episodes()[0], action(api.VerbAck, "node-down-4-1"), dana, func() {}))
	since := b.above80(2)
	since.From, since.To = b.now, b.now.Add(time.Minute)
	b.run(time.Minute)
	// Control 0 knows better, and its records reach control 1 even before the revocation does.
	b.expect(b.askAt(1, since), api.GapsExplained, 0, 1)

	b.passRevisions(0, 1)
	b.run(2 * time.Second)
	b.start(center(1), b.afterPowerCut(center(1)))
	b.passRevisions(0, 1)
	b.run(5 * time.Second)
	for c := range 2 {
		a := b.expect(b.askAt(c, since), api.GapsExplained, 0, 1)
		withdrawn := slices.DeleteFunc(b.control(c).Actions(), func(a api.Action) bool { return a.What != api.VerbWithdraw })
		if a.Gaps[0].Sensor != 21 || a.Subregions[0].Retired != 1 || len(withdrawn) != 2 || b.alarms(c)[0].Acknowledged != nil {
			t.Errorf("control %d has %+v, %+v and %+v", c, a.Gaps, withdrawn, b.alarms(c))
		}
	}
}
