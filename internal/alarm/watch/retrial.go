package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// Which rules held at some time can come out later: a revision arrives after a cut, or turns out
// to be void. The readings since then go back on the docket, and are judged like a backlog.

// judgedUnderKey holds how each edition of the rules was applied, of those that the ledger's dockets allow for.
var judgedUnderKey = []byte("Judged under")

// retrials knows under which editions of the rules the readings have been judged.
type retrials struct {
	disk       disk.Disk
	checkpoint func()
	// under is as on disk. It is nil until that has been read.
	under []api.Action
}

// retry lists the periods whose rules are not those under which they may have been judged.
func (o *dangerMonitor) retry(l evaluation) {
	t, editions := &o.rules.retrials, o.rules.editions
	same := func(a api.Action, e edition) bool { return a == e.applied }
	known := t.under != nil || codec.DecodeOwn(t.disk.Get(judgedUnderKey), &t.under) == nil
	if known && slices.EqualFunc(t.under, editions, same) {
		return
	}
	var now []api.Action
	for _, e := range editions {
		now = append(now, e.applied)
	}
	listed := false
	for l.subregion = range o.owned.All {
		var changed []api.Action
		if known {
			changed = slices.Concat(pastCommon(t.under, now), pastCommon(now, t.under))
		} else if i := slices.IndexFunc(editions, func(e edition) bool { return e.Mended(l.subregion) }); i >= 0 {
			changed = now[i:]
		}
		since := roster.Never
		for _, a := range changed {
			since = min(since, max(roster.TimeOf(a.At.UTC()), o.plan.StartOf(l.subregion)))
		}
		if present, _ := o.present(l); since <= present {
			o.ledger.List(ledger.Arrived, l.subregion, max(o.plan.PeriodAt(since), o.ledger.Floor()), o.plan.PeriodAt(present))
			listed = true
		}
	}
	if listed {
		t.checkpoint() // the disk keeps its order, so a crash cannot leave the editions without the dockets
	}
	t.disk.Write(disk.Change{Key: judgedUnderKey, Value: codec.Encode(now)})
	t.under = now
}

// pastCommon returns what follows in a the beginning that it shares with b.
func pastCommon(a, b []api.Action) []api.Action {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	return a
}
