package alarm

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Each shard has an Index of its own alarms. A list about several joins a page from each.

// Standing is where an alarm stands among the pages of any Index.
type Standing struct {
	Rank   int
	End    roster.Time
	ID     string
	Opened api.Time
}

// Open reports whether the alarm is.
func (s Standing) Open() bool { return s.Rank == rankOpen }

func (s Standing) place() place { return place{s.End, s.ID} }

// Standing returns the incident's.
func (l *Listed) Standing() Standing {
	return Standing{Rank: l.rank, End: l.end, ID: l.id, Opened: l.Incident[0].Opened.Stamp()}
}

// ListedAfter reports whether the incident is new or has changed since the Index had some Turn.
func (l *Listed) ListedAfter(turn int) bool { return l.turn > turn }

// Turn returns a number that rises with each change.
func (x *Index) Turn() int {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.turns
}

// CheckPage fails for a page that Select would refuse.
func CheckPage(page *api.Page) error {
	_, _, err := start(page)
	return err
}

// JoinPages returns the page that one Index of all would give, oldest first. It takes what several have given
// for that same page, and the sum of their counts of later ones.
func JoinPages[T any](page *api.Page, all []T, more api.More, standing func(T) Standing) ([]T, *api.More) {
	last, limit, _ := start(page) // each Index has checked it
	slices.SortStableFunc(all, func(a, b T) int {
		x, y := standing(a), standing(b)
		if x.Open() && y.Open() {
			return 0
		}
		return cmp.Or(cmp.Compare(x.Rank, y.Rank), y.place().compare(x.place()))
	})
	found := all[:0]
	for _, entry := range all {
		switch s := standing(entry); {
		case s.Open():
			found = append(found, entry)
		case limit > 0:
			found, limit, last = append(found, entry), limit-1, cursor{s.Rank, s.place()}
		case s.Rank == rankSeen:
			more.Alarms++
		default:
			more.Alarms++
			more.Unacknowledged++
		}
	}
	slices.SortStableFunc(found, func(a, b T) int { return cmp.Compare(standing(a).Opened, standing(b).Opened) })
	if more.Before = last.String(); more.Alarms == 0 {
		return found, nil
	}
	return found, &more
}
