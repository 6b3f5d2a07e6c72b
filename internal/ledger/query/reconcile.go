package query

import (
	"slices"
	"strconv"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// Parts are read at different moments, and by different shards. So one may list as silent a slot whose reading another has
// counted. That reading is authentic and says where the sensor was, so the first part is put as its ledger would now give it.

// reconcile takes out of the silent gaps every slot that some part has counted as delivered.
func reconcile(plan *roster.Plan, a *api.Answer, shared *excerpt.List) {
	if len(a.Gaps)+len(shared.Cuts())+len(a.GapSheets) == 0 {
		return
	}
	var delivered []slotRun
	for _, c := range a.Counted {
		if !c.Missing && !c.Heard {
			delivered = append(delivered, slotRun{sensor: c.Sensor, from: c.From, to: c.To})
		}
	}
	if delivered == nil {
		return
	}
	delivered = joinRuns(delivered)
	listContradicted(plan, a, delivered)
	if !slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Band == nil && overlaps(delivered, g.Sensor, g.From, g.To) }) &&
		!anySilenceOverlaps(shared.Cuts(), delivered) {
		return
	}
	period := api.Time(plan.Period.Milliseconds())
	shared.MoveSilencesTo(a)
	gaps, ended := excerpt.GrowGaps([]api.Gap{}, len(a.Gaps)), map[int]int{}
	for _, g := range a.Gaps {
		for g.Band == nil && g.From <= g.To && overlaps(delivered, g.Sensor, g.From, g.To) {
			heard, before := runsFrom(delivered, g.Sensor, g.From)[0], g
			if before.To = heard.from - period; before.From <= before.To {
				gaps = append(gaps, before)
			}
			ended[g.Subregion] += int((min(g.To, heard.to)-max(g.From, heard.from))/period) + 1
			g.From = heard.to + period
		}
		if g.From <= g.To {
			gaps = append(gaps, g)
		}
	}
	sortGaps(gaps)
	a.Gaps, a.Label = gaps, api.Complete
	for i := range a.Subregions {
		p := &a.Subregions[i]
		if slots := ended[p.Subregion]; slots > 0 {
			endSilence(p, slots)
		}
		a.Label = a.Label.Worse(p.Label)
	}
}

func anySilenceOverlaps(cuts []excerpt.Cut, delivered []slotRun) bool {
	return slices.ContainsFunc(cuts, func(c excerpt.Cut) bool { return !c.Carried && overlaps(delivered, int(c.Sensor), c.From, c.To) })
}

// listContradicted lists the gaps of those parts whose sheets have a delivered slot as silent.
func listContradicted(plan *roster.Plan, a *api.Answer, delivered []slotRun) {
	if len(a.GapSheets) == 0 {
		return
	}
	// A silence is charged only around its sensor's home.
	near, last := map[int]bool{}, -1
	for _, run := range delivered {
		if home, _ := plan.Home(roster.SensorID(run.sensor)); home != last {
			for s := home - plan.Reach; s <= home+plan.Reach; s++ {
				near[s] = true
			}
			last = home
		}
	}
	r, contradicted := takeGapReader(plan), map[int]bool{}
	defer gapReaders.Put(r)
	for i := range a.Unlisted.Sheeted {
		if p := &a.Unlisted.Sheeted[i]; near[p.Subregion] {
			contradicted[p.Subregion], r.cuts = anySilenceOverlaps(r.addPart(a, p), delivered), r.cuts[:0]
		}
	}
	listSheeted(plan, a, func(subregion int) bool { return contradicted[subregion] })
}

// endSilence takes some silent slots off a part's counts and reason.
func endSilence(p *api.Part, slots int) {
	witnessed := p.WitnessedOnly - p.OutOfRange
	besides := strings.TrimPrefix(p.Reason, GapsInWords(witnessed, p.Silent, ""))
	p.Silent, p.Expected = p.Silent-slots, p.Expected-slots
	switch {
	case p.Label != api.GapsExplained:
	case p.Silent > 0 || witnessed > 0:
		p.Reason = GapsInWords(witnessed, p.Silent, "") + besides
	case besides != "":
		p.Label, p.Reason = api.Unavailable, strings.TrimPrefix(besides, beforeDoubt)
	default:
		p.Label, p.Reason = api.Complete, ""
	}
}

const beforeDoubt = ". Besides, "

// GapsInWords returns the reason for a part that is gaps-explained. doubt is why it would be
// unavailable if it had no gap, and is empty only if it would then be complete.
func GapsInWords(witnessed, silent int, doubt string) string {
	const never, nothing = " that may be in range never arrived", "nothing is known of "
	text := make([]byte, 0, 128)
	if witnessed > 0 {
		text = append(AppendCount(text, witnessed, "witnessed reading"), never...)
	}
	if witnessed > 0 && silent > 0 {
		text = append(text, ", and "...)
	}
	if silent > 0 {
		text = AppendCount(append(text, nothing...), silent, "slot")
	}
	if doubt != "" {
		text = append(append(text, beforeDoubt...), doubt...)
	}
	return string(text)
}

// AppendCount appends a number of things in words, such as "2 slots".
func AppendCount(text []byte, n int, thing string) []byte {
	if text = append(append(strconv.AppendInt(text, int64(n), 10), ' '), thing...); n == 1 {
		return text
	}
	return append(text, 's')
}
