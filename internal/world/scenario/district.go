package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
)

// District is some subregions that have their own staff. If no district lists any, they share the levee equally, in order.
type District struct {
	Name       string           `yaml:"name"`
	Subregions field.Subregions `yaml:"subregions,omitempty"`
}

// SharesEqually reports whether no district lists its subregions.
func (l *Layout) SharesEqually() bool {
	return !slices.ContainsFunc(l.Districts, func(d District) bool { return !d.Subregions.IsZero() })
}

// equalShares divides a levee into so many runs, or fewer if it has too few subregions.
func equalShares(subregions, count int) []roster.Span {
	shares := make([]roster.Span, min(count, subregions))
	for i := range shares {
		shares[i] = roster.Span{First: i * subregions / len(shares), Last: (i+1)*subregions/len(shares) - 1}
	}
	return shares
}

func (l *Layout) districts() (all api.Districts) {
	if l.SharesEqually() {
		for i, share := range equalShares(l.Subregions, len(l.Districts)) {
			all = append(all, api.District{Name: l.Districts[i].Name, Subregions: api.Span(share.First, share.Last)})
		}
		return all
	}
	for _, d := range l.Districts {
		all = append(all, api.District{Name: d.Name, Subregions: d.Subregions.In(l.Subregions)})
	}
	return all
}

// checkDistricts leaves it to the plan to refuse districts that overlap.
func (l *Layout) checkDistricts() error {
	for _, d := range l.Districts {
		if err := CheckName("district", d.Name); err != nil {
			return err
		}
		if l.SharesEqually() {
			continue
		}
		if err := d.Subregions.Check(l.Subregions); err != nil {
			return fmt.Errorf("district %q: %w", d.Name, err)
		}
	}
	return nil
}

// fitDistricts scales the districts down together, if they reach beyond a levee that has just been shortened.
func (l *Layout) fitDistricts(before *roster.Plan) {
	beyond := func(d District) bool { return d.Subregions.Check(l.Subregions) != nil }
	if l.SharesEqually() || !slices.ContainsFunc(l.Districts, beyond) {
		return
	}
	held := map[string][]int{}
	for s := range l.Subregions {
		name := before.DistrictOf(s * before.Subregions() / l.Subregions).Name
		held[name] = append(held[name], s)
	}
	for i, d := range l.Districts {
		l.Districts[i].Subregions = field.ListOf(held[d.Name]...)
	}
	l.Districts = slices.DeleteFunc(l.Districts, func(d District) bool { return d.Subregions.IsZero() })
}

// ParseDistricts reads a value of layout.districts, for a network that runs under a plan.
func ParseDistricts(text string, plan *roster.Plan) (api.Districts, error) {
	set, err := parsePair("layout.districts", "layout.districts="+text)
	sc := Default()
	sc.Layout.Subregions = plan.Subregions()
	if err == nil {
		err = set.apply(sc)
	}
	for i := range sc.Layout.Districts {
		sc.Layout.Districts[i].Subregions.Resolve(plan.Stretches)
	}
	if len(sc.Layout.Districts) > plan.Subregions() {
		err = cmp.Or(err, errors.New("there are more districts than subregions"))
	}
	return sc.Layout.districts(), cmp.Or(err, sc.Layout.checkDistricts())
}
