package export

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strconv"
	"strings"

	"example.com/levee/api"
)

var peaksHeader = []string{"rank", "subregion", "stretches", "label", "reason", "kind", "unit", "from", "to",
	"peak", "peak_time", "peak_km", "peak_sensor", "limit", "seconds_over", "over_km_from", "over_km_to",
	"rise", "rise_from", "rise_to", "rise_km_from", "rise_km_to", "may_be_higher", "above", "at_most",
	"delivered", "witnessed_only", "silent", "retired"}

// PeaksCSV returns a line for each listed place. Each subregion that is left out and may hide a higher peak follows, with no rank or figures.
func PeaksCSV(p *api.Peaks) []byte {
	lines := [][]string{peaksHeader}
	for i := range p.Places {
		lines = append(lines, peakLine(p, strconv.Itoa(i+1), &p.Places[i]))
	}
	for _, part := range p.Subregions {
		if _, hides := slices.BinarySearch(p.Hiding, part.Subregion); hides {
			lines = append(lines, peakLine(p, "", &api.PeakPlace{Part: part, Hidden: new(api.Hidden)}))
		}
	}
	var text bytes.Buffer
	_ = csv.NewWriter(&text).WriteAll(lines) // a buffer cannot fail
	return text.Bytes()
}

func peakLine(p *api.Peaks, rank string, place *api.PeakPlace) []string {
	peak, over, rise, hidden := make([]string, 4), make([]string, 3), make([]string, 5), []string{"false", "", ""}
	if r := place.Peak; r != nil {
		peak, rise[0] = []string{number(&r.Value), r.Time.String(), number(&r.KM), strconv.Itoa(r.Sensor)}, "0"
		if p.Query.Above != nil {
			over[0] = "0"
		}
	}
	if o := place.Over; o != nil {
		over = []string{number(&o.Seconds), number(&o.KM.From), number(&o.KM.To)}
	}
	if r := place.Rise; r != nil {
		rise = []string{number(&r.Amount), r.From.String(), r.To.String(), number(&r.KM.From), number(&r.KM.To)}
	}
	if h := place.Hidden; h != nil {
		hidden = []string{"true", number(h.Above), number(h.AtMost)}
	}
	return slices.Concat(
		[]string{rank, strconv.Itoa(place.Subregion), inert(strings.Join(place.Stretches, ", ")), string(place.Label), inert(place.Reason), p.Query.Kind, p.Query.Unit, p.From.String(), p.To.String()},
		peak, []string{number(p.Query.Above)}, over, rise, hidden,
		[]string{strconv.Itoa(place.Delivered), strconv.Itoa(place.WitnessedOnly), strconv.Itoa(place.Silent), strconv.Itoa(place.Retired)})
}
