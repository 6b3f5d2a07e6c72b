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
	seen := Members(st.episodes(), card.ID).AsShown(api.Shown{Raised: card.Raised, Affected: card.Affected})
	if len(seen) != 1 || seen[0].Subregion != 1 || seen[0].lastAsk().Size != 3 {
		t.Fatalf("got %+v", seen)
	}
}
