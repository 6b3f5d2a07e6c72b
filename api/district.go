package api

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// District is some subregions that have their own staff, and may have their own tokens, rules and webhook.
type District struct {
	Name       string     `json:"name"`
	Subregions Subregions `json:"subregions"`
}

// districtText is a District in JSON. Its subregions are text, as in "0-249", since a nation has thousands.
type districtText struct {
	Name       string `json:"name"`
	Subregions string `json:"subregions"`
}

// MarshalJSON implements json.Marshaler.
func (d District) MarshalJSON() ([]byte, error) {
	return json.Marshal(districtText{d.Name, d.Subregions.String()})
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (d *District) UnmarshalJSON(data []byte) (err error) {
	var text districtText
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	d.Name = text.Name
	d.Subregions, err = ParseSubregions(text.Subregions)
	return err
}

// Districts are a network's districts. They do not overlap, and need not cover every subregion.
type Districts []District

// Named returns the district of that name, in any case, or an error that lists those that there are.
func (all Districts) Named(name string) (District, error) {
	name = strings.TrimSpace(name)
	if i := slices.IndexFunc(all, func(d District) bool { return strings.EqualFold(d.Name, name) }); i >= 0 {
		return all[i], nil
	}
	if len(all) == 0 {
		return District{}, fmt.Errorf("no district is named %q: the network has none", name)
	}
	return District{}, fmt.Errorf("no district is named %q: use one of %q", name, all.AsStretches().names())
}

// AsStretches returns the districts as names for their subregions.
func (all Districts) AsStretches() Stretches {
	names := make(Stretches, len(all))
	for i, d := range all {
		names[i] = Stretch{Name: d.Name, Subregions: d.Subregions}
	}
	return names
}

// Names returns all that can stand for subregions in a list of them: the stretches, and then the districts.
func (s *Status) Names() Stretches { return slices.Concat(s.Stretches, s.Districts.AsStretches()) }
