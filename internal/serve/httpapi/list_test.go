package httpapi

import (
	"fmt"
	"slices"
	"testing"

	"example.com/levee/api"
)

func TestALongLogComesWholeUnlessAPageIsAskedFor(t *testing.T) {
	t.Parallel()
	const notes = 2000
	w := newWorld(t, settled)
	w.later(func() {
		for i := range notes {
			w.controls[i%2*2].Note(w.now(), api.Action{At: w.now().Stamp() - api.Time(i/7), What: api.VerbNote, Comment: fmt.Sprint(i)}, nil)
		}
	})
	c := w.client(0)
	var whole *api.Actions
	w.eventually("both shards' notes are listed, and none is pending", func() bool {
		whole = must(c.Actions(t.Context()))
		return len(whole.Actions) == notes && whole.Unreachable == nil && whole.More == nil &&
			!slices.ContainsFunc(whole.Actions, func(a api.Action) bool { return a.Pending })
	})
	var paged []api.Action
	for more := new(api.More); more != nil; {
		page := must(c.FindActions(t.Context(), api.ActionQuery{Only: api.OnlyNotes, Page: &api.Page{Limit: 300, Before: more.Before}}))
		if paged, more = append(page.Actions, paged...), page.More; len(page.Actions) > 300 {
			t.Fatalf("a page has %d", len(page.Actions))
		}
	}
	if !slices.Equal(paged, whole.Actions) {
		t.Errorf("the pages have %d notes, which are not the %d of the whole log", len(paged), notes)
	}
}
