package control

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

func TestTheLatestReadingsAreUnavailableWhileASilentSensorsLastMayBeUnread(t *testing.T) {
	for name, tc := range map[string]struct {
		silent, unread bool
		want           api.Label
	}{
		"a silent sensor in a refill": {true, true, api.Unavailable},
		"a silent sensor":             {true, false, api.GapsExplained},
		"a refill":                    {false, true, api.Complete},
	} {
		r := newRig(t)
		sealed := segment.IntervalAt(r.Plan, 2, 5)
		first := sealed.Last + 2000
		r.at(r.Plan.PeriodStart(first + 10))
		for p := first; p < first+8; p++ {
			for id := range roster.SensorID(50) {
				if id != 21 || !tc.silent {
					r.logIn(int(id/10), r.entries(readingOf(id, p))...)
				}
			}
		}
		facts := availability.Sound()
		if tc.unread {
			r.readEntry(catalog.Entry{ID: segment.ID{Interval: sealed}})
			facts.UnreadFrom, facts.UnreadUntil = r.history.Unread(r.sub.view)
		}
		q := query.Query{Kind: r.Plan.Kind(21), Values: roster.AllValues, Subregions: []int{2}, Latest: &query.Latest{},
			From: r.Plan.PeriodStart(first + 1), To: r.Plan.PeriodStart(first + 6), Watermark: r.Plan.PeriodStart(first + 6)}
		if facts.UnreadIn(q.From, q.To) {
			t.Fatal("the window itself is unread")
		}
		pending := PendingQuery{node: r.Node, query: q, parts: []*assessment{{Standing: ledger.Standing{Facts: facts}}}}
		if got := pending.Answer().Subregions[0]; got.Label != tc.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
