package api

import (
	"fmt"
	"slices"
	"strings"
)

// Whereabouts says where an alarm or a place is, in the terms of those who go there.
type Whereabouts struct {
	// Location is at its peak, or else at its middle. It is nil if that is not on the map.
	Location *Location `json:"location,omitempty"`
	// Protects names what lies behind it, by the stretches that hold any of it.
	Protects []string `json:"protects,omitempty"`
	// StretchKM is its length by the marker posts of each stretch that has a km origin of its own.
	StretchKM []StretchKM `json:"stretch_km,omitempty"`
}

// Location is a point on the levee's crest, in degrees of WGS 84.
type Location struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
	// MadeUp is that of the Map. Such a point is in no real place.
	MadeUp bool `json:"made_up,omitempty"`
}

// StretchKM is a length of levee by one stretch's own km.
type StretchKM struct {
	Stretch string  `json:"stretch"`
	From    float64 `json:"from"`
	To      float64 `json:"to"`
}

// Words returns clauses for people, such as ", Mill reach km 41.2-41.3, protects Eastwick, at 51.92210 N 4.47917 E".
// A made-up location is left out.
func (w Whereabouts) Words() string {
	var text strings.Builder
	for _, own := range w.StretchKM {
		fmt.Fprintf(&text, ", %s km %v", own.Stretch, &KMRange{own.From, own.To})
	}
	if len(w.Protects) > 0 {
		text.WriteString(", protects " + strings.Join(w.Protects, " and "))
	}
	if at := w.Location; at != nil && !at.MadeUp {
		text.WriteString(", at " + Point{at.Lon, at.Lat}.String())
	}
	return text.String()
}

// Locate sets an alarm's Whereabouts, from its Subregions, KM and Peak. An alarm about a process has none.
func (m *Map) Locate(a *Alarm) {
	if len(a.Subregions) == 0 {
		a.Whereabouts = Whereabouts{}
		return
	}
	a.Whereabouts = m.Whereabouts(a.Subregions, a.KM)
	if peak := a.Peak; peak != nil && peak.KM != nil && slices.Contains(a.Subregions, peak.Subregion) {
		a.Location = m.location(peak.Subregion, *peak.KM)
	}
}

// Whereabouts returns those of one or more subregions, which ascend. km narrows them, unless it is nil.
func (m *Map) Whereabouts(subregions []int, km *KMRange) (w Whereabouts) {
	// The trouble may be in pieces, so the middle of its km could be a calm place between them.
	middle := subregions[len(subregions)/2]
	length := m.KMOf(middle, middle).Within(km)
	w.Location = m.location(middle, (length.From+length.To)/2)
	for _, s := range m.Stretches {
		if s.Protects == "" && s.KM == nil || !slices.ContainsFunc(subregions, s.Holds) {
			continue
		}
		if s.Protects != "" && !slices.Contains(w.Protects, s.Protects) {
			w.Protects = append(w.Protects, s.Protects)
		}
		if s.KM != nil {
			held := slices.DeleteFunc(slices.Clone(subregions), func(n int) bool { return !s.Holds(n) })
			length := m.KMOf(held[0], held[len(held)-1]).Within(km)
			w.StretchKM = append(w.StretchKM, StretchKM{s.Name, m.OwnKM(s, length.From), m.OwnKM(s, length.To)})
		}
	}
	return w
}

// OwnKM converts the network's km to that of a stretch which has a KM.
func (m *Map) OwnKM(s Stretch, km float64) float64 {
	return roundKM(*s.KM + km - m.KMOf(s.Subregions[0], s.Subregions[0]).From)
}

func (m *Map) location(subregion int, km float64) *Location {
	p, found := m.At(subregion, km)
	if !found {
		return nil
	}
	return &Location{Lat: p[1], Lon: p[0], MadeUp: m.MadeUp}
}

// Within returns the part of a length that lies in another. If there is no other, or no such part, it returns the whole.
func (r KMRange) Within(o *KMRange) KMRange {
	if o == nil || o.To < r.From || r.To < o.From {
		return r
	}
	return KMRange{max(r.From, o.From), min(r.To, o.To)}
}
