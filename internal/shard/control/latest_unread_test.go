package control

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/shard/catalog"
)

// partInRefill answers about a recent window, in which a sensor may be silent, while older history may be unread.
func partInRefill(t *testing.T, silent, unread bool, latest *query.Latest) api.Part {
	t.Helper()
	r := newRig(t)
	sealed := segment.IntervalAt(r.Plan, 2, 5)
	first := sealed.Last + 2000
	r.at(r.Plan.PeriodStart(first + 10))
	for p := first; p < first+8; p++ {
		for id := range roster.SensorID(50) {
			if id != 21 || !silent {
				r.logIn(int(id/10), r.entries(readingOf(id, p))...)
			}
		}
	}
	facts := availability.Sound()
	if unread {
		r.readEntry(catalog.Entry{ID: segment.ID{Interval: sealed}})
		facts.UnreadFrom, facts.UnreadUntil = r.history.Unread(r.sub.view)
	}
	q := query.Query{Kind: r.Plan.Kind(21), Values: roster.AllValues, Subregions: []int{2}, Latest: latest,
		From: r.Plan.PeriodStart(first + 1), To: r.Plan.PeriodStart(first + 6), Watermark: r.Plan.PeriodStart(first + 6)}
	if facts.UnreadIn(q.From, q.To) {
		t.Fatal("the window itself is unread")
	}
	pending := PendingQuery{node: r.Node, query: q, parts: []*assessment{{Standing: ledger.Standing{Facts: facts}}}}
	return pending.Answer().Subregions[0]
}

func TestTheLatestReadingsAreUnavailableWhileASilentSensorsLastMayBeUnread(t *testing.T) {
	for name, tc := range map[string]struct {
		silent, unread bool
		want           api.Label
	}{
		"a silent sensor in a refill": {true, true, api.Unavailable},
		"a silent sensor":             {true, false, api.GapsExplained},
		"a refill":                    {false, true, api.Complete},
	} {
		if got := partInRefill(t, tc.silent, tc.unread, &query.Latest{}); got.Label != tc.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestKnownIssueLatestLacksItsQuerysLabelInARefill(t *testing.T) {
	known.IssueIf(t, partInRefill(t, true, true, &query.Latest{}).Label != partInRefill(t, true, true, nil).Label, "only latest is unavailable")
}
