package catchup

import (
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

func TestAPeerWithRefusedBatchesIsACopyOfJustWhatElseItHas(t *testing.T) {
	first := child(signedlog.Head{Incarnation: 1}, 0, 10)
	second := child(first.Head, 0, 10)
	extension, rival := child(second.Head, 1, 10), child(first.Head, 1, 10)
	for name, tc := range map[string]struct {
		held, refused []*signedlog.Batch
		lacks         bool
	}{
		"at the end":     {[]*signedlog.Batch{first, second}, []*signedlog.Batch{extension, child(extension.Head, 1, 10)}, false},
		"in a new chain": {[]*signedlog.Batch{first, second}, []*signedlog.Batch{child(signedlog.Head{Incarnation: 2}, 1, 10)}, false},
		"as a rival":     {[]*signedlog.Batch{first, second}, []*signedlog.Batch{rival}, false},
		"in its place":   {[]*signedlog.Batch{first}, []*signedlog.Batch{rival}, true},
	} {
		theirs, ours, refused := open(t, disk.NewMemory()), open(t, disk.NewMemory()), map[signedlog.Head]bool{}
		ours.Add(first)
		ours.Add(second)
		for _, b := range tc.held {
			theirs.Add(b)
		}
		for _, b := range tc.refused {
			theirs.Add(b)
			refused[b.Head] = true
		}
		source := Source{Archive: ours, Admit: func(b *signedlog.Batch) bool { return !refused[b.Head] }}
		copyAll(t, &source, theirs)
		if len(ours.Vector()) != 1 || !ours.Vector().Contains(second.Head) || source.Lacks(ours.Vector()) != tc.lacks {
			t.Errorf("%s: the copy is at %v, and the peer lacks some: %v", name, ours.Vector(), !tc.lacks)
		}
		clear(refused)
		source.Reconsider()
		if copyAll(t, &source, theirs); !ours.Has(tc.refused[0].Head) {
			t.Errorf("%s: a batch that is now admitted was not fetched", name)
		}
	}
}

func TestATipThatOnlyFollowsARefusedBatchIsNotLetGo(t *testing.T) {
	theirs, refused := open(t, disk.NewMemory()), child(signedlog.Head{Incarnation: 1}, 0, 10)
	theirs.Add(refused)
	theirs.Add(child(refused.Head, 0, 10))
	source := Source{Archive: open(t, disk.NewMemory()), Admit: func(b *signedlog.Batch) bool { return b.Head != refused.Head }}
	source.Claim(Holding(theirs))
	source.Take(steady.Start, message.Storage, Serve(theirs, *source.Pull(steady.Start)), nil)
	if source.Matched() {
		t.Error("it counts as matched")
	}
}
