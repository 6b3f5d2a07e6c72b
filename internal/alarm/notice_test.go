package alarm

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
)

func (st story) notices(network string) (all []api.Notice) {
	for _, incident := range Incidents(st.episodes()) {
		all = append(all, incident.Notices(network)...)
	}
	return all
}

func TestNoticesTellTheWholeStoryAndNeverChange(t *testing.T) {
	st := story{}
	var told []api.Notice
	for _, step := range []struct {
		happen func()
		want   string
	}{
		{func() { st.raise(1, 10, silence(3)); st.raise(2, 11, silence(3)) }, "opened"},
		{func() { st.ack(20, "ana\n<!channel>") }, "acknowledged"},
		{func() { st.raise(1, 30, silence(143)) }, "grew"},
		{func() { st.raise(1, 35, silence(144)) }, ""},
		{func() { st.raise(6, 40, silence(9)) }, "opened"},
		{func() { st.raise(4, 50, silence(9)) }, "spread merged"},
		{func() { st.ack(60, "ben") }, "acknowledged"},
		{func() { st.end(1, 70, api.Silence) }, "eased"},
		{func() { st.raise(1, 75, silence(5)) }, "spread"},
		{func() {
			for s := range st {
				st.end(s, 80, api.Silence)
			}
		}, "closed"},
	} {
		step.happen()
		var news []string
		for _, n := range st.notices("net") {
			i := slices.IndexFunc(told, func(old api.Notice) bool { return old.ID == n.ID })
			if i < 0 {
				told, news = append(told, n), append(news, n.Event)
			} else if !reflect.DeepEqual(n, told[i]) {
				t.Errorf("%s has changed", n.ID)
			}
			if n.Text == "" || strings.ContainsAny(n.Text, "\n<") {
				t.Errorf("the text is %q", n.Text)
			}
		}
		if got := strings.Join(news, " "); got != step.want {
			t.Fatalf("got %q, want %q", got, step.want)
		}
	}
	if other := st.notices("other")[0]; other.ID == told[0].ID || other.Network != "other" {
		t.Errorf("another network sends %+v", other)
	}
}

func TestAStoryThatChangesIsToldAgainToItsEnd(t *testing.T) {
	st := story{}
	st.raise(1, 10, down("It is down."))
	st.end(1, 60, api.NodeDown)
	first := st.notices("net")
	st.raise(1, 11, down("It is cut off.")) // from across a partition
	second := st.notices("net")
	if len(second) != 2 || second[0].ID == first[0].ID || second[1].ID == first[1].ID {
		t.Fatalf("first %+v, then %+v", first, second)
	}
}

func TestAnOperatorAcknowledgesOnlyWhatTheCardShowed(t *testing.T) {
	st := story{}
	st.raise(1, 10, silence(3))
	card := st.only(t)
	st.raise(1, 20, silence(143))
	st.raise(2, 9, silence(3)) // older, but learned later
	seen, _, _ := Members(st.episodes(), card.ID).AsShown(api.Shown{Raised: card.Raised, Affected: card.Affected})
	if len(seen) != 1 || seen[0].Subregion != 1 || seen[0].lastAsk().Size != 3 {
		t.Fatalf("got %+v", seen)
	}
}

func TestWhichChangesAreNews(t *testing.T) {
	closed, one, two := new(api.Time(9)), []int{1}, []int{1, 2}
	action := api.Severity{Level: api.LevelAction}
	for name, tc := range map[string]struct {
		was, is api.Alarm
		want    string
	}{
		"it stays at the action level": {api.Alarm{Severity: action}, api.Alarm{Severity: action}, ""},
		"it came and went elsewhere":   {api.Alarm{Affected: one}, api.Alarm{Affected: two}, "spread"},
		"it closes, naming all places": {api.Alarm{Subregions: one}, api.Alarm{Subregions: two, Closed: closed}, "closed"},
		"it closes, naming fewer":      {api.Alarm{Subregions: two}, api.Alarm{Subregions: one, Closed: closed}, "closed"},
		"it stays closed":              {api.Alarm{Closed: closed}, api.Alarm{Closed: closed}, ""},
		"a part is acknowledged":       {api.Alarm{}, api.Alarm{Acknowledgements: make([]api.Action, 1)}, ""},
	} {
		var got []string
		tc.is.Reason = "Why."
		for _, c := range changes(map[string]api.Alarm{"": tc.was}, &tc.is) {
			if got = append(got, c.event); strings.HasSuffix(c.text(&tc.is), "Why.") == (c.event == api.Closed) {
				t.Errorf("%s: the text is %q", name, c.text(&tc.is))
			}
		}
		if strings.Join(got, " ") != tc.want {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestANoticeGathersEventsUpToItsLastInstant(t *testing.T) {
	first, last := Event{Step: Raise, Finding: down("")}, Event{At: at(0).Add(Gather), Step: Raise, Finding: down("")}
	in := Incident(Replay([]PlacedEvent{{1, first}, {2, last}}))
	if told := in.Notices(""); len(in.moments()) != 1 || len(told) != 1 || len(told[0].Alarm.Subregions) != 2 || in.Edition().events != 2 {
		t.Errorf("told %+v", told)
	}
}

func TestADangerWhoseRuleIsLoweredHasEased(t *testing.T) {
	events := []Event{met(0, 3, "wet", api.LevelAction, 100), met(30, 3, "wet", api.LevelAction, 101), met(60, 3, "wet", api.LevelWarning, 101)}
	if told := eventsOf(Episodes(3, events)); !slices.Equal(told, []string{api.Opened, api.Eased}) {
		t.Errorf("the webhook is told %q", told)
	}
}
