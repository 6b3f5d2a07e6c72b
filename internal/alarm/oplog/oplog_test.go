package oplog

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/api"
)

func TestPagesAddUpToTheWholeLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := func(most int) int { return rapid.IntRange(0, most).Draw(t, "") }
		word := func(words ...string) string { return words[number(len(words)-1)] }
		l, shard := New(), number(2)
		q := Query{Shards: func(s int) bool { return s != shard }, Only: word("", api.OnlyNotes, api.OnlyActions, api.OnlyRevisions),
			Window: api.Window{From: api.Time(number(3)), To: api.Time(number(8))}}
		var records []*entry
		for range number(60) {
			e := &entry{&api.Action{At: api.Time(1 + number(6)), What: word(api.VerbNote, api.VerbRetire, api.VerbEnroll), Subject: word("a", "b"),
				RequestID: word("", "x", "y"), Revision: uint64(number(1))}, []int{number(1)}}
			if l.Add(e.shards[0], e.Action); q.covers(e) {
				records = append(records, e)
			}
		}
		slices.SortFunc(records, func(a, b *entry) int {
			return map[bool]int{true: -1}[earlier(a, b)] + map[bool]int{true: 1}[earlier(b, a)]
		})
		var want []api.Action
		for _, e := range records {
			want = append(want, *e.Action)
		}
		want = slices.DeleteFunc(api.WithoutRepeats(slices.Compact(want)), func(a api.Action) bool { return !q.Window.Contains(a.At) || !parts[q.Only](&a) })
		for _, q.Page = range []*api.Page{nil, {Limit: 1 + number(5)}} {
			var got []*api.Action
			for {
				page, more, err := l.Select(q)
				if got = append(page, got...); err != nil || more != nil && len(page) != q.Page.Limit {
					t.Fatalf("a page of %d: %v", len(page), err)
				} else if more == nil {
					break
				}
				q.Page.Before = more.Before
			}
			if !slices.EqualFunc(got, want, func(a *api.Action, b api.Action) bool { return *a == b }) {
				t.Fatalf("%+v gives %d actions, want %+v", q.Page, len(got), want)
			}
		}
	})
}

func TestAFirstTryIsFoundWhateverTheLoginOrCommentOfItsRepeat(t *testing.T) {
	l, first := New(), api.Note{RequestID: "a", By: "bo"}.Action(1, api.VerbAck, "x")
	l.Add(0, new(api.Note{RequestID: "b", By: "ana"}.Action(1, api.VerbAck, "x")))
	l.Add(0, &first)
	if got := l.FirstTry(api.Note{RequestID: "a", By: "cy", Comment: "once more"}.Action(2, api.VerbAck, "x")); got != &first {
		t.Errorf("it finds %+v", got)
	}
}
