package trial

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// mostGaps is how many of a subregion's gaps a trial lists.
const mostGaps = 10

// account adds up the answers about one subregion, of each kind and hour, to one part.
type account struct {
	sum  api.Part
	gaps []api.TrialGap
	// retired has the most that were excused in any hour.
	retired [roster.Kinds]int
	// onlyEarly says that every hour so far was before the subregion was added.
	onlyEarly bool
}

// add takes an answer that follows the last of its kind. A period is so long.
func (acc *account) add(kind roster.Kind, a *api.Answer, period api.Time) {
	sum, p := &acc.sum, a.Subregions[0]
	if p.Started != 0 {
		sum.Started = p.Started
	}
	// An hour from before a subregion was added says nothing of it, unless all the hours are such.
	if isEarly := a.To < p.Started; sum.Label == "" || acc.onlyEarly || !isEarly && p.Label.Worse(sum.Label) != sum.Label {
		sum.Label, sum.Reason, acc.onlyEarly = p.Label, p.Reason, isEarly
	}
	sum.Subregion, sum.Expected, sum.Delivered = p.Subregion, sum.Expected+p.Expected, sum.Delivered+p.Delivered
	sum.WitnessedOnly, sum.Silent, sum.OutOfRange = sum.WitnessedOnly+p.WitnessedOnly, sum.Silent+p.Silent, sum.OutOfRange+p.OutOfRange
	acc.retired[kind] = max(acc.retired[kind], p.Retired)
	for _, g := range a.Gaps {
		goesOn := func(kept api.TrialGap) bool {
			return kept.Sensor == g.Sensor && kept.Band == nil && g.Band == nil && kept.To+period == g.From
		}
		if i := slices.IndexFunc(acc.gaps, goesOn); i >= 0 {
			acc.gaps[i].To = g.To
		} else if len(acc.gaps) < mostGaps {
			acc.gaps = append(acc.gaps, api.TrialGap{Kind: kind.String(), Gap: g})
		}
	}
}

func (acc *account) part() api.Part {
	p := acc.sum
	for _, n := range acc.retired {
		p.Retired += n
	}
	if p.Label == api.GapsExplained { // its reason has only one hour's counts
		p.Reason = query.GapsInWords(p.WitnessedOnly-p.OutOfRange, p.Silent, "")
	}
	return p
}
