package api

// BriefOverview is the short form of an Overview. It names subregions in runs, such as "0-249,260", and lists
// none by itself, so it stays short when a third of a country is flooded or out of reach.
type BriefOverview struct {
	Label     Label `json:"label"`
	Watermark Time  `json:"watermark"`
	From      Time  `json:"from"`
	To        Time  `json:"to"`
	Started   Time  `json:"started"`
	Heading
	ByDistrict []DistrictSummary `json:"by_district"`
}

// DistrictSummary is one district's share of a BriefOverview.
type DistrictSummary struct {
	// District is empty for the subregions that are in none. Subregions are those of it that were asked about.
	District   string `json:"district"`
	Subregions string `json:"subregions"`
	// Label is the worst of them. Labels has the subregions with each label but Complete.
	Label  Label            `json:"label"`
	Labels map[Label]string `json:"labels"`
	// Matches adds up Summary.Matches. Highest is of the readings, and lies in the subregion HighestIn.
	Matches   int      `json:"matches"`
	Highest   *float64 `json:"highest,omitempty"`
	HighestIn *int     `json:"highest_in,omitempty"`
	// Widespread has the subregions in which a tenth or more of the slots match, and Silent those with any silent slot.
	Widespread string `json:"widespread,omitempty"`
	Silent     string `json:"silent,omitempty"`
	// Dark has those that are unavailable, mostly silent, or have only retired sensors. Retired has those with any retired sensor.
	Dark    string `json:"dark,omitempty"`
	Retired string `json:"retired,omitempty"`
}

// Matches counts the slots that are in the query's range, or may be by their band.
func (s *Summary) Matches() int { return s.Readings + s.Pending + s.BandedGaps - s.Recovered }

// Summarise returns the sum of some subregions' summaries, which ascend.
func Summarise(district string, parts []Summary) DistrictSummary {
	const widespread = 10 // one slot in so many
	sum := DistrictSummary{District: district, Label: Complete, Labels: map[Label]string{}}
	where := func(holds func(*Summary) bool) string {
		var found Subregions
		for i := range parts {
			if holds(&parts[i]) {
				found = append(found, parts[i].Subregion)
			}
		}
		return found.String()
	}
	for i := range parts {
		p := &parts[i]
		sum.Label, sum.Matches = sum.Label.Worse(p.Label), sum.Matches+p.Matches()
		if p.Highest != nil && (sum.Highest == nil || *p.Highest > *sum.Highest) {
			sum.Highest, sum.HighestIn = p.Highest, &p.Subregion
		}
	}
	for _, label := range []Label{GapsExplained, Suspect, Unavailable} {
		if found := where(func(p *Summary) bool { return p.Label == label }); found != "" {
			sum.Labels[label] = found
		}
	}
	sum.Subregions = where(func(*Summary) bool { return true })
	sum.Widespread = where(func(p *Summary) bool { return p.Matches() > 0 && widespread*p.Matches() >= p.Expected })
	sum.Silent = where(func(p *Summary) bool { return p.Silent > 0 })
	sum.Retired = where(func(p *Summary) bool { return p.Retired > 0 })
	sum.Dark = where(func(p *Summary) bool {
		heard := p.Expected - p.Silent
		return p.Label == Unavailable || p.Silent > heard || p.Retired > 0 && heard == 0
	})
	return sum
}
