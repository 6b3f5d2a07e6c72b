package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
)

// Districts are a setting, so a running process reads them through InForce. journal/places.md has the reasons.

// MaxDistricts is how many a network can have at one time.
const MaxDistricts = 1000

// DistrictID names one district for as long as it lasts, however it is redrawn. The zero DistrictID is no district.
// It is a stored format.
type DistrictID struct {
	Name string
	// Since is the edition of the plan that made it. So a name that is given out again revives no token, rule or webhook.
	Since int
}

// None reports whether the id is that of no district.
func (d DistrictID) None() bool { return d.Name == "" }

// Redrawing replaces all the districts. One that keeps its name, in the same case, stays the same district. It is a stored format.
type Redrawing struct {
	// At is when the blocks change. Tokens, rules and webhooks follow the new borders as soon as a process has the amendment.
	At        Time          `json:"at"`
	Districts api.Districts `json:"districts"`
}

// NewRedrawing returns one that follows the plan's, and is dated now if it can be.
func (p *Plan) NewRedrawing(districts api.Districts, now Time) *Redrawing {
	at := max(now.Stamp(), p.RedrawnAt().Stamp()+1)
	return &Redrawing{At: TimeOf(at.UTC()), Districts: districts}
}

// drawing is the districts from one time on.
type drawing struct {
	// from is 0 for those that the network began with.
	from Time
	// ids is in the order of Config.Districts.
	ids []DistrictID
	// holder is one more than the index in ids of each subregion's district, or 0. Subregions beyond it are in none.
	holder []uint16
}

func (d *drawing) of(s int) DistrictID {
	if s < 0 || s >= len(d.holder) || d.holder[s] == 0 {
		return DistrictID{}
	}
	return d.ids[d.holder[s]-1]
}

// draw checks the plan's districts, and takes them for those that the network began with.
func (p *Plan) draw() error {
	if len(p.Districts) > MaxDistricts {
		return fmt.Errorf("%d districts: use at most %d", len(p.Districts), MaxDistricts)
	}
	var d drawing
	if len(p.Districts) > 0 {
		d.holder = make([]uint16, p.Subregions())
	}
	for i, district := range p.Districts {
		if err := p.checkDistrict(district, p.Districts[:i]); err != nil {
			return err
		}
		for _, s := range district.Subregions {
			if other := d.of(s); !other.None() {
				return fmt.Errorf("subregion %d is in two districts, %q and %q: districts cannot overlap", s, other.Name, district.Name)
			}
			d.holder[s] = uint16(i + 1)
		}
		d.ids = append(d.ids, DistrictID{Name: district.Name})
	}
	p.drawings = []drawing{d}
	return nil
}

func (p *Plan) checkDistrict(d api.District, before api.Districts) error {
	namesake := func(s api.Stretch) bool {
		return strings.EqualFold(s.Name, d.Name) && !slices.Equal(s.Subregions, d.Subregions)
	}
	switch n := len(d.Subregions); {
	case !api.IsStretchName(d.Name):
		return fmt.Errorf("%q cannot name a district: begin with a letter", d.Name)
	case slices.ContainsFunc(before, func(other api.District) bool { return strings.EqualFold(other.Name, d.Name) }):
		return fmt.Errorf("two districts are named %q", d.Name)
	case slices.ContainsFunc(p.Stretches, namesake):
		return fmt.Errorf("%q names both a district and a stretch with other subregions: rename one of them", d.Name)
	case n == 0:
		return fmt.Errorf("district %q has no subregions", d.Name)
	case !slices.IsSorted(d.Subregions) || len(slices.Compact(slices.Clone(d.Subregions))) < n:
		return fmt.Errorf("district %q must list its subregions in order, and once each", d.Name)
	case d.Subregions[0] < 0 || d.Subregions[n-1] >= p.Subregions():
		return fmt.Errorf("district %q has subregions %v, but the network has 0-%d", d.Name, d.Subregions, p.Subregions()-1)
	}
	return nil
}

// inherit gives a new plan the districts' history, from the plan before it and the amendment between them.
func (p *Plan) inherit(before *Plan, a Amendment) error {
	present := p.drawings[0]
	p.drawings = before.drawings
	if a.Redraw == nil {
		return nil
	}
	if a.Redraw.At <= before.RedrawnAt() {
		return errors.New("districts must be redrawn at a later time than they last were")
	}
	present.from = a.Redraw.At
	for i, id := range present.ids {
		if kept := slices.IndexFunc(before.DistrictIDs(), func(old DistrictID) bool { return old.Name == id.Name }); kept >= 0 {
			present.ids[i] = before.DistrictIDs()[kept]
		} else {
			present.ids[i].Since = a.Edition
		}
	}
	p.drawings = append(slices.Clip(before.drawings), present)
	return nil
}

func (p *Plan) lastDrawing() *drawing { return &p.drawings[len(p.drawings)-1] }

// drawingAt returns the index of the drawing that held at a time.
func (p *Plan) drawingAt(t Time) int {
	then := len(p.drawings) - 1
	for then > 0 && p.drawings[then].from > t {
		then--
	}
	return then
}

// DistrictAt returns the district that subregion s was in at a time, if any.
func (p *Plan) DistrictAt(s int, t Time) DistrictID { return p.drawings[p.drawingAt(t)].of(s) }

// RedrawnAt returns the date of the last Redrawing, or 0.
func (p *Plan) RedrawnAt() Time { return p.lastDrawing().from }

// DistrictIDs returns those of Config.Districts, in the same order.
func (p *Plan) DistrictIDs() []DistrictID { return slices.Clip(p.lastDrawing().ids) }

// DistrictOf returns the district that subregion s is in, if any.
func (p *Plan) DistrictOf(s int) DistrictID { return p.lastDrawing().of(s) }

// DistrictOfSensor returns the district of a sensor's first subregion, wherever it has walked.
func (p *Plan) DistrictOfSensor(id SensorID) DistrictID {
	if !p.Exists(id) {
		return DistrictID{}
	}
	home, _ := p.Home(id)
	return p.DistrictOf(home)
}

// DistrictNamed returns the district of that name, in any case, or an error that lists those that there are.
func (p *Plan) DistrictNamed(name string) (DistrictID, error) {
	d, err := p.Districts.Named(name)
	if err != nil {
		return DistrictID{}, err
	}
	return p.DistrictOf(d.Subregions[0]), nil
}

// HadEnded reports whether a district had been made and removed by a time.
func (p *Plan) HadEnded(d DistrictID, t Time) bool {
	has := func(drawn drawing) bool { return slices.Contains(drawn.ids, d) }
	then := p.drawingAt(t)
	return !has(p.drawings[then]) && slices.ContainsFunc(p.drawings[:then], has)
}

// HadDistrict reports whether any district has ever had that name, in any case.
func (p *Plan) HadDistrict(name string) bool {
	return slices.ContainsFunc(p.drawings, func(d drawing) bool {
		return slices.ContainsFunc(d.ids, func(id DistrictID) bool { return strings.EqualFold(id.Name, name) })
	})
}

// SubregionsOf returns a district's subregions, in order. One that the plan does not have holds none.
func (p *Plan) SubregionsOf(d DistrictID) api.Subregions {
	if i := slices.Index(p.DistrictIDs(), d); i >= 0 {
		return slices.Clip(p.Districts[i].Subregions)
	}
	return nil
}

// DistrictsIn returns the districts that have any of a span's subregions, in the order of their first there.
func (p *Plan) DistrictsIn(sp Span) (found []DistrictID) {
	for s := range sp.All {
		if d := p.DistrictOf(s); !d.None() && !slices.Contains(found, d) {
			found = append(found, d)
		}
	}
	return found
}

// Names returns all that can stand for subregions in a list of them: the stretches, and then the districts.
func (p *Plan) Names() api.Stretches { return slices.Concat(p.Stretches, p.Districts.AsStretches()) }

// WebhookOf returns the sealed address that an amendment last gave a district, or nil.
func (p *Plan) WebhookOf(d DistrictID) (sealed []byte) {
	if !slices.Contains(p.DistrictIDs(), d) {
		return nil
	}
	for _, a := range p.amendments {
		if address, set := a.Webhooks[d.Name]; set && a.Edition >= d.Since {
			sealed = address
		}
	}
	return sealed
}
