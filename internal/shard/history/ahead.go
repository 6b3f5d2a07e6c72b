package history

import (
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

// DeletedAhead reports whether one of the logs has lost such a report, and it has not expired.
func (hist *History) DeletedAhead(logs []int) bool {
	return slices.ContainsFunc(logs, func(s int) bool {
		horizon, _ := hist.layout.Subregion(s).Data.Horizon()
		return horizon.Ahead != 0 && horizon.Ahead >= hist.ledger.Floor() || hist.untold[s] != 0 && hist.ledger.Unsealed(s, hist.untold[s]) != nil
	})
}

// untoldKey holds history.untold.
var untoldKey = []byte("Ahead")

// RecallUntold must be called once the ledger has been brought up to the logs. Horizons of earlier releases did not say
// whether they let such a report go. So at the first start since, all that the ledger had not sealed may have been.
func (hist *History) RecallUntold() error {
	if blob := hist.disk.Get(untoldKey); blob != nil {
		return codec.DecodeOwn(blob, &hist.untold)
	}
	hist.untold = map[int]roster.Period{}
	deleted := slices.ContainsFunc(hist.layout.Subregions, func(sub *view.Subregion) bool { return sub.Data.Reminder(0) != nil })
	for s := range hist.layout.Followed.All {
		if !deleted || !hist.ledger.Covers(s) {
			continue
		}
		for _, interval := range hist.ledger.Unsealed(s, roster.MaxPeriods) {
			hist.untold[s] = interval.Last + 1
		}
	}
	hist.disk.Write(disk.Change{Key: untoldKey, Value: codec.Encode(hist.untold)})
	return nil
}
