package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// mostGapsOfASort is how many bands, and how many silences, a place lists.
const mostGapsOfASort = 5

// worstGaps keeps what could hide a peak, before that is known. A nil one keeps nothing.
type worstGaps struct {
	// inBand counts the missing readings of each.
	inBand [256]int
	// highest has the highest bands first, and of equal ones the earliest.
	highest  []bandedGap
	silences []silence
}

type bandedGap struct {
	slot roster.Slot
	band roster.Band
	gap  api.Gap
}

// addBanded takes a missing reading. It calls explain only if that is among the highest so far.
func (w *worstGaps) addBanded(t *partBuilder, slot roster.Slot, band roster.Band, explain func(*api.Gap)) {
	if w == nil {
		return
	}
	w.inBand[band]++
	at := t.ledger.plan.TimeOf(slot).Stamp()
	i, _ := slices.BinarySearchFunc(w.highest, at, func(kept bandedGap, at api.Time) int {
		return cmp.Or(cmp.Compare(band, kept.band), cmp.Compare(kept.gap.From, at), cmp.Compare(kept.slot.Sensor, slot.Sensor))
	})
	if i < mostGapsOfASort {
		gap := api.Gap{Sensor: int(slot.Sensor), Subregion: t.part.Subregion, From: at, To: at, Band: &t.ledger.bands[t.Kind][band]}
		explain(&gap)
		w.highest = slices.Insert(w.highest[:min(len(w.highest), mostGapsOfASort-1)], i, bandedGap{slot, band, gap})
	}
}

func (w *worstGaps) addSilence(s silence) {
	if w != nil {
		w.silences = append(w.silences, s)
	}
}

// hiddenFrom returns what could be higher than a place's peak, or nil, given its longest silences. The caller holds no lock.
func (w *worstGaps) hiddenFrom(t *partBuilder, place *api.PeakPlace, silences []api.Gap) *api.Hidden {
	scale, peak := &t.ledger.plan.Scales[t.Kind], roster.MinValue
	if place.Peak != nil {
		peak = roster.ValueOf(place.Peak.Value)
	}
	w.highest = slices.DeleteFunc(w.highest, func(g bandedGap) bool { return scale.Range(g.band).Max <= peak })
	bounded := place.Silent == 0 && place.Label != api.Unavailable
	if len(w.highest) == 0 && bounded {
		return nil
	}
	hidden := &api.Hidden{Gaps: append(w.placedBands(t), silences...)}
	for band, count := range w.inBand {
		if count > 0 && scale.Range(roster.Band(band)).Max > peak {
			hidden.Banded += count
		}
	}
	if len(w.highest) == 0 {
		return hidden
	}
	top := &w.highest[0]
	if scale.Range(top.band).Min > peak && t.Filter.KM == nil { // a band has no km, so it proves nothing about one
		hidden.Above = top.gap.Band[0]
	}
	if bounded {
		hidden.AtMost = top.gap.Band[1]
	}
	return hidden
}

func (w *worstGaps) placedBands(t *partBuilder) []api.Gap {
	gaps := make([]api.Gap, len(w.highest))
	for i, kept := range w.highest {
		gaps[i] = kept.gap
		t.ledger.mu.RLock()
		gaps[i].KM = (&locator{Ledger: t.ledger}).lastKnown(kept.slot)
		t.ledger.mu.RUnlock()
	}
	return gaps
}

// longestSilences also counts the silent slots. As in a part, no sensor is called silent at a time whose history is still to be read.
func (w *worstGaps) longestSilences(t *partBuilder) (gaps []api.Gap, slots int) {
	if len(w.silences) == 0 || t.silentFrom() > t.To {
		return nil, 0
	}
	all := excerpt.Silences{Subregion: t.part.Subregion, Runs: t.tabulate(nil, w.silences)}
	cutter := t.cutter(&api.GapWindow{SilentFrom: stampOf(t.silentFrom()), To: stampOf(t.To)}) // the carried slots have been cut out already
	cuts, slots := cutter.Append(nil, all.Runs)
	slices.SortStableFunc(cuts, func(a, b excerpt.Cut) int {
		return cmp.Or(cmp.Compare(b.To-b.From, a.To-a.From), cmp.Compare(a.From, b.From))
	})
	for _, c := range cuts[:min(len(cuts), mostGapsOfASort)] {
		t.lockAndPlace(all.Runs[c.Run:][:1])
		gaps = append(gaps, all.Gap(c))
	}
	return gaps, slots
}
