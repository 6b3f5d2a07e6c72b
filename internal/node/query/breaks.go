package query

import "example.com/levee/api"

// breaks covers for the stream that brings a feed another shard's news. Readers cannot see
// it break, and a gap that their window had passed may be filled before it resumes.
type breaks struct {
	gaps    api.Unfilled
	excused api.Excused
	// resumed has the latest round that had begun when a subregion's news resumed.
	resumed map[int]Round
	// broken has each subregion whose news has come at all. It is false if that began with the feed, and has not broken since.
	broken map[int]bool
}

// Resume says that the news of some subregions begins, or comes again after a break.
func (f *Feed) Resume(subregions []int) {
	b := &f.breaks
	for _, s := range subregions {
		if b.resumed == nil {
			b.resumed, b.broken = map[int]Round{}, map[int]bool{}
		}
		_, came := b.broken[s]
		b.resumed[s], b.broken[s] = f.begun, came || f.begun > MostRounds
	}
}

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
			f.breaks.gaps.Note(api.Gap{Subregion: p.Subregion, From: f.standing.From + 1})
			f.Resume([]int{p.Subregion})
		}
	}
}

// missed takes a round's answer. One that was asked after a break has all that came
// during it, so only the gaps and excused slots before its window are in doubt.
func (b *breaks) missed(r Round, a *api.Answer) (all *api.Missed) {
	b.excused.Note(a.From, a.Subregions, nil)
	for _, p := range a.Subregions {
		s := p.Subregion
		if before, resumed := b.resumed[s]; !resumed || r <= before || p.Label == api.Unavailable {
			continue
		}
		delete(b.resumed, s)
		if all = all.Join(b.gaps.Take(s, a.From)); b.broken[s] {
			all = all.Join(b.excused.InDoubt(s, a.From))
		}
	}
	b.gaps.Note(a.Gaps...)
	return all
}
