package alarm

import (
	"cmp"
	"slices"
	"sync"
)

// Index has incidents in the order of pages.
type Index struct {
	mu     sync.RWMutex
	ranked [ranks][]*Listed
	named  map[string]*Listed
}

// IndexOf groups some episodes.
func IndexOf(episodes []Episode) *Index {
	x := &Index{named: map[string]*Listed{}}
	for _, in := range Incidents(episodes) {
		l := listed(in)
		x.ranked[l.rank] = append(x.ranked[l.rank], l)
		for i := range in {
			for _, id := range in[i].IDs() {
				x.named[id] = l
			}
		}
	}
	for _, list := range x.ranked {
		slices.SortFunc(list, func(a, b *Listed) int { return a.compare(b.place) })
	}
	return x
}

func byOpening(a, b *Episode) int {
	return cmp.Or(cmp.Compare(a.Opened, b.Opened), cmp.Compare(a.Subregion, b.Subregion), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number))
}
