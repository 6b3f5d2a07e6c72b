package query

import "example.com/levee/api"

// Joined says that readers have been given the standing answer as their first. They lack the news that
// came while it was made, and the rows of a shard that did not answer. The window may pass both before an answer has them.
func (f *Feed) Joined() {
	for i := range f.recent {
		n := &f.recent[i]
		if n.joined = true; n.missed != nil && n.missed.To > f.standing.From {
			f.missed = f.missed.Join(n.missed)
		}
	}
	for _, p := range f.standing.Subregions {
		if p.Label == api.Unavailable && p.Expected == 0 {
			f.noteUnshown(p.Subregion, f.standing.From)
		}
	}
}

// Expect says that there may be rows which no news will bring, but any round that begins from now on.
// If the window passes some of their time before such a round has their subregion, that is missed.
func (f *Feed) Expect(rows *api.Missed) {
	f.recent = append(f.recent, news{after: f.begun, expected: rows})
}

// awaitExpected takes up what was expected before a round began.
func (f *Feed) awaitExpected(r Round) {
	for _, n := range f.recent {
		if n.expected != nil && n.after < r {
			for _, s := range n.expected.Subregions {
				f.noteUnshown(s, n.expected.From)
			}
		}
	}
}

func (f *Feed) noteUnshown(subregion int, from api.Time) {
	if f.unshown == nil {
		f.unshown = map[int]api.Time{}
	}
	if earlier, noted := f.unshown[subregion]; !noted || from < earlier {
		f.unshown[subregion] = from
	}
}

// passedUnshown returns what the window has passed of the parts that some reader's first answer lacked, once an answer has them.
func (f *Feed) passedUnshown(a *api.Answer) (all *api.Missed) {
	for i := 0; i < len(a.Subregions) && len(f.unshown) > 0; i++ {
		p := &a.Subregions[i]
		if from, noted := f.unshown[p.Subregion]; noted && p.Label != api.Unavailable {
			if delete(f.unshown, p.Subregion); from < a.From {
				all = all.Join(&api.Missed{Subregions: []int{p.Subregion}, From: from, To: a.From})
			}
		}
	}
	return all
}
