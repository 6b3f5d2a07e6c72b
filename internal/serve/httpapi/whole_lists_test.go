package httpapi

import (
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

// above returns a rule that the world's usual readings meet in some subregions.
func above(level api.Level, subregions string) api.Rule {
	return api.Rule{Name: string(level), Subregions: subregions, Threshold: api.Threshold{Above: new(70.0), Level: level}}
}

// awaitDanger returns the one danger alarm that control 0 lists, once it is as wanted.
func (w *world) awaitDanger(what string, wanted func(api.Alarm) bool) (a api.Alarm) {
	w.Helper()
	c := w.client(0)
	w.eventually(what, func() bool {
		list := slices.DeleteFunc(must(c.Alarms(w.Context())).Alarms, func(a api.Alarm) bool { return a.Kind != api.Danger })
		if len(list) != 1 {
			return false
		}
		a = list[0]
		return wanted(a)
	})
	return a
}

func TestAnAlarmIsTheSameWhicheverOfItsSubregionsIsAskedAbout(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	must(w.client(0).ApplyRules(t.Context(), []api.Rule{above(api.LevelWarning, ""), above(api.LevelAction, "0")}, api.Note{}))
	covers := func(list *api.Alarms, s int) api.Alarm {
		for _, a := range list.Alarms {
			if a.Kind == api.Danger && slices.Contains(a.Affected, s) {
				return a
			}
		}
		return api.Alarm{}
	}
	lastOfShard := w.plan.ShardSize - 1
	for _, control := range []int{0, 2} {
		c := w.client(control)
		w.eventually("the list of a shard's last subregion has all of its alarm, and the next shard has its own", func() bool {
			west, east := covers(must(c.Alarms(t.Context(), lastOfShard)), lastOfShard), covers(must(c.Alarms(t.Context(), subregions-1)), subregions-1)
			return west.Level == api.LevelAction && len(west.Affected) == w.plan.ShardSize && east.Level == api.LevelWarning && len(east.Affected) == subregions-w.plan.ShardSize
		})
	}
}

func TestAStretchsLogAndReportHaveTheNotesThatAnotherShardKeeps(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	c := w.client(0)
	must(c.Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "sandbags"}, Subregions: "Pump house"}))
	must(c.Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "night shift"}}))
	if log := must(c.Actions(t.Context(), 4)); len(log.Actions) != 2 {
		t.Errorf("the log is %+v", log)
	}
	if page := string(must(c.Report(t.Context(), api.Window{}, 4))); !strings.Contains(page, "sandbags") || !strings.Contains(page, "night shift") {
		t.Error("the report lacks a note")
	}
	w.kill(2)
	w.kill(3)
	if log := must(c.Actions(t.Context(), 0)); !slices.Contains(log.Unreachable, 4) {
		t.Errorf("with the other shard down, the log may lack %v", log.Unreachable)
	}
}

func TestARepeatedAcknowledgementCoversNothingThatCameAfterItsFirstTry(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	c, note := w.client(0), api.Note{By: "ana", RequestID: "r1"}
	must(c.ApplyRules(t.Context(), []api.Rule{above(api.LevelWarning, "0")}, api.Note{}))
	warning := w.awaitDanger("it warns", func(api.Alarm) bool { return true })
	must(c.ActOnAlarm(t.Context(), warning.ID, api.VerbAck, note))
	must(c.ApplyRules(t.Context(), []api.Rule{above(api.LevelWarning, "0-1"), above(api.LevelAction, "0")}, api.Note{}))
	w.awaitDanger("it has grown and spread", func(a api.Alarm) bool { return a.Level == api.LevelAction && len(a.Affected) == 2 })
	must(c.ActOnAlarm(t.Context(), warning.ID, api.VerbAck, note))
	if a := w.awaitDanger("it is listed", func(api.Alarm) bool { return true }); a.Acknowledged != nil {
		t.Errorf("the repeat has acknowledged %+v", a)
	}
	note.RequestID = "r2"
	w.awaitDanger("a new request covers it", func(a api.Alarm) bool {
		note.RequestID += "+"
		must(c.ActOnAlarm(t.Context(), warning.ID, api.VerbAck, note))
		return a.Acknowledged != nil
	})
}

func TestARequestWithoutShownClearsNothingNewAndSaysWhatItAcknowledged(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	c := w.client(0)
	must(c.ApplyRules(t.Context(), []api.Rule{above(api.LevelWarning, "0")}, api.Note{}))
	warning := w.awaitDanger("it warns", func(api.Alarm) bool { return true })
	must(c.Acknowledge(t.Context(), warning, api.Note{}))
	must(c.ApplyRules(t.Context(), []api.Rule{above(api.LevelAction, "0")}, api.Note{}))
	w.awaitDanger("it has grown", func(a api.Alarm) bool { return a.Level == api.LevelAction })
	if resp, body := w.request("POST", "/v1/alarms/"+warning.ID+"/clear", operatorToken, "{}"); resp.StatusCode != http.StatusConflict || !strings.Contains(body, "danger (action") {
		t.Errorf("a clear gets %s: %s", resp.Status, body)
	}
	if _, err := c.ActOnAlarm(t.Context(), warning.ID, api.VerbClear, api.Note{}); err == nil {
		t.Error("the client has cleared it")
	}
	if resp, body := w.request("POST", "/v1/alarms/"+warning.ID+"/ack", operatorToken, "{}"); resp.StatusCode != http.StatusOK || !strings.Contains(body, `"level":"action"`) {
		t.Errorf("an acknowledgement gets %s: %s", resp.Status, body)
	}
}

func TestAnAcknowledgementThatWaitedIsRefusedIfNewsCameMeanwhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	c, token := w.client(0), w.operator("ana")
	must(c.ApplyRules(t.Context(), []api.Rule{above(api.LevelWarning, "0")}, api.Note{}))
	warning := w.awaitDanger("it warns", func(api.Alarm) bool { return true })
	path := "/v1/alarms/" + warning.ID + "/ack"
	status, reply := w.post(path, token, "{}", func() {
		until := w.now().Add(1500 * time.Millisecond)
		w.eventually("time passes", func() bool { return w.now() > until })
		must(c.ApplyRules(t.Context(), []api.Rule{above(api.LevelAction, "0")}, api.Note{}))
		w.awaitDanger("it has grown", func(a api.Alarm) bool { return a.Level == api.LevelAction })
	})
	if status != http.StatusConflict || !strings.Contains(reply, "has had news") {
		t.Errorf("it gets %d: %s", status, reply)
	}
}

func TestAChangeThatWaitedUndoesNoneThatCameMeanwhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	c := w.client(1)
	w.operator("bob")
	for _, tc := range []struct {
		path, body string
		meanwhile  func()
		status     int
	}{
		{"/v1/rules/apply", `{"rules": [{"above": 200}]}`, func() { must(c.ApplyRules(t.Context(), []api.Rule{above(api.LevelAction, "")}, api.Note{})) }, http.StatusConflict},
		{"/v1/tokens/add", `{"name": "bob", "role": "operator"}`, func() { must(c.RevokeToken(t.Context(), "bob", api.Note{})) }, http.StatusConflict},
		{"/v1/rules/apply", `{"rules": [{"above": 200}]}`, func() { w.operator("ana") }, http.StatusOK},
	} {
		status, reply := w.post(tc.path, operatorToken, tc.body, func() {
			until := w.now().Add(1500 * time.Millisecond)
			w.eventually("time passes", func() bool { return w.now() > until })
			tc.meanwhile()
		})
		if status != tc.status || status == http.StatusConflict && !strings.Contains(reply, "while this one waited") {
			t.Errorf("%s gets %d: %s", tc.path, status, reply)
		}
	}
}

func TestRulesThatAreSentAgainUndoNoLaterOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	c, note, lax := w.client(0), api.Note{RequestID: "r1"}, []api.Rule{{Threshold: api.Threshold{Above: new(200.0)}}}
	first := must(c.ApplyRules(t.Context(), lax, note))
	if again := must(c.ApplyRules(t.Context(), lax, note)); *again.Applied != *first.Applied {
		t.Errorf("%+v was applied again as %+v", first.Applied, again.Applied)
	}
	later := must(c.ApplyRules(t.Context(), []api.Rule{above(api.LevelAction, "")}, api.Note{}))
	_, err := c.ApplyRules(t.Context(), lax, note)
	if p := asProblem(err); p == nil || p.Status != http.StatusConflict || !reflect.DeepEqual(w.controls[0].Rules().Rules, later.Rules) {
		t.Errorf("the repeat gives %v, and leaves %+v", err, w.controls[0].Rules().Rules)
	}
	must(c.ApplyRules(t.Context(), lax, api.Note{RequestID: "r2"}))
}

func TestALengthThatCouldLieInThreeSubregionsIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for more, refused := range map[float64]bool{0: false, 1: true} {
		_, err := w.client(0).ApplyRules(t.Context(), []api.Rule{{Threshold: api.Threshold{Above: new(200.0), Within: w.plan.Length + more}}}, api.Note{})
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "longer than a subregion") {
			t.Errorf("%v m more than a subregion: %v", more, err)
		}
	}
}

func TestARetirementThatIsSentAgainUndoesNoLaterEnrolment(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.silence(21)
	for _, step := range []struct {
		what, id string
		status   int
	}{{"retire", "a", http.StatusOK}, {"retire", "a", http.StatusOK}, {"enroll", "b", http.StatusOK}, {"retire", "a", http.StatusConflict}, {"retire", "c", http.StatusOK}} {
		if resp, body := w.request("POST", "/v1/sensors/21/"+step.what, operatorToken, `{"request_id": "`+step.id+`"}`); resp.StatusCode != step.status {
			t.Fatalf("%+v: %s", step, body)
		}
	}
}
