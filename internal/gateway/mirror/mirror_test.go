package mirror

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/oplog"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/office"
)

type memoryNotes [][]byte

func (n *memoryNotes) Keep(number int, note []byte) { *n = append((*n)[:number], note) }

func (n *memoryNotes) Each(visit func([]byte)) {
	for _, note := range *n {
		visit(note)
	}
}

func on(notes Notes) *Mirror { return New(1, []int{2, 3}, oplog.New(), notes) }

// entriesOf returns an alarm's cause and a note for each word.
func entriesOf(words ...string) (all []office.Entry) {
	for _, word := range words {
		raise := &alarm.Event{At: 1, Step: alarm.Raise, Finding: alarm.Finding{Kind: api.Disk, Cause: word}, Weights: map[message.Name]float64{"a": 1, "b": 2, "c": 3}}
		all = append(all, office.Entry{Subregion: 5, Event: raise}, office.Entry{Action: &api.Action{At: 1, What: api.VerbNote, Comment: word}})
	}
	return all
}

// ask has a process reply now, and returns what delivers that.
func (m *Mirror) ask(news News, entries []office.Entry) (deliver func() bool) {
	had, asked := m.Ask()
	news.Fill(entries, had)
	return func() bool { return m.Take(&news, asked) }
}

func (m *Mirror) causes() (words []string) {
	for _, log := range m.alarms {
		for _, ev := range log.Events() {
			words = append(words, ev.Cause)
		}
	}
	return slices.Sorted(slices.Values(words))
}

func (m *Mirror) require(t *testing.T, when string, want ...string) {
	t.Helper()
	notes, _, _ := m.actions.Select(oplog.Query{})
	if !slices.EqualFunc(notes, want, func(a *api.Action, word string) bool { return a.Comment == word }) || !slices.Equal(m.causes(), want) {
		t.Errorf("%s: it has %d notes and the causes %.40q, want %.40q", when, len(notes), m.causes(), want)
	}
	if got := on(m.notes).causes(); !slices.Equal(got, want) {
		t.Errorf("%s: its disk has %.40q, want %.40q", when, got, want)
	}
}

func TestOnlyALaterStartReplacesRelayedRecords(t *testing.T) {
	before, after := News{Control: 2, Life: 9}, News{Control: 2, Life: 4}
	for _, earlierWasHeard := range []bool{true, false} {
		m := on(new(memoryNotes))
		if earlierWasHeard {
			m.ask(before, entriesOf("lost"))()
			m.ask(News{Control: 2, Life: 4, Doubted: []int{5}}, nil)()
			m.require(t, "while it may lack some", "lost")
		}
		late := m.ask(before, entriesOf("lost"))
		m.ask(after, entriesOf("new"))()
		if late(); !slices.Contains(m.causes(), "new") {
			t.Errorf("a late reply leaves %q", m.causes())
		}
		m.ask(after, entriesOf("new"))()
		m.require(t, "after the next reply", "new")
	}
}

func TestARelayedActionIsPendingOnlyUntilAReplicaShowsItConfirmed(t *testing.T) {
	entries := entriesOf("ack")
	for replies, want := range map[string]bool{"2? 2?": true, "2? 2.": false, "2. 2?": false, "2? 3.": false, "3? 2.": false, "2? 2-": true} {
		m := on(new(memoryNotes))
		var onTheirWay []func() bool
		for _, reply := range strings.Fields(replies) { // pending, confirmed, or from before the action
			news, has := News{Control: int(reply[0] - '0'), Life: uint64(reply[0])}, entries
			switch reply[1] {
			case '?':
				news.Pending = []api.Action{*entries[1].Action}
			case '-':
				has = nil
			}
			onTheirWay = append(onTheirWay, m.ask(news, has))
		}
		for _, deliver := range onTheirWay {
			deliver()
		}
		if m.require(t, replies, "ack"); len(m.Pending()) > 0 != want {
			t.Errorf("%s: pending is %+v", replies, m.Pending())
		}
	}
}

func TestALongHistoryComesInPartsAndThenOnlyItsChanges(t *testing.T) {
	var words []string
	for i := range 500 {
		words = append(words, fmt.Sprintf("%0500d", i))
	}
	m, entries := on(new(memoryNotes)), entriesOf(words...)
	for life := uint64(1); life <= 2; life++ {
		parts := 1
		for ; !m.ask(News{Control: 2, Life: life}, entries)(); parts++ {
			if life == 2 {
				m.require(t, "while a later start is read", words...)
			}
		}
		if m.require(t, "once it is read", words...); parts < 3 {
			t.Errorf("it came in %d parts", parts)
		}
		slices.Reverse(entries)
	}
	news := News{Control: 2, Life: 2}
	had, _ := m.Ask()
	if news.Fill(append(entries, entriesOf("new")...), had); len(news.Entries) != 2 {
		t.Errorf("two more entries are sent as %d", len(news.Entries))
	}
}

func TestTheNotesOfAnEarlierReleaseAreRecalled(t *testing.T) {
	entries := entriesOf("old")
	m := on(&memoryNotes{codec.Encode(map[string]any{"Control": 2, "Life": 7, "Doubted": nil, "Records": []map[string]any{{"Subregion": 5, "Event": *entries[0].Event}}})})
	if got := m.causes(); !slices.Equal(got, []string{"old"}) {
		t.Errorf("it recalls %q", got)
	}
	m.ask(News{Control: 3, Life: 1}, entries)()
	m.require(t, "once a replica has given the same", "old")
}
