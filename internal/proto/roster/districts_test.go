package roster

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
)

func district(name string, first, last int) api.District {
	return api.District{Name: name, Subregions: api.Span(first, last)}
}

func planWith(t *testing.T, subregions int, districts ...api.District) *Plan {
	t.Helper()
	c := DefaultConfig(0, subregions)
	c.ShardSize, c.Districts = 50, districts
	p, err := NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func amendedBy(t *testing.T, p *Plan, a Amendment) *Plan {
	t.Helper()
	a.Edition = p.Edition() + 1
	next, err := p.Amended(a)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func redrawn(t *testing.T, p *Plan, at Time, districts ...api.District) *Plan {
	t.Helper()
	return amendedBy(t, p, Amendment{Redraw: &Redrawing{At: at, Districts: districts}})
}

func TestBadDistrictsAreRefusedByName(t *testing.T) {
	for want, districts := range map[string]api.Districts{
		"subregion 4 is in two":   {district("North", 0, 4), district("South", 4, 6)},
		"two districts are named": {district("North", 0, 4), district("NORTH", 5, 6)},
		"the network has 0-9":     {district("North", 0, 10)},
		"has no subregions":       {{Name: "North"}},
		"begin with a letter":     {district("", 0, 1)},
		"once each":               {{Name: "North", Subregions: api.Subregions{1, 1}}},
		"and a stretch":           {district("sluice", 2, 4)},
	} {
		c := DefaultConfig(0, 10)
		c.Stretches, c.Districts = api.Stretches{{Name: "Sluice", Subregions: api.Span(2, 3)}}, districts
		if _, err := NewPlan(c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", districts, err, want)
		}
	}
}

func TestANameThatIsGivenOutAgainIsAnotherDistrict(t *testing.T) {
	p := planWith(t, 10, district("North", 0, 4))
	north := p.DistrictOf(0)
	p = amendedBy(t, p, Amendment{Webhooks: map[string][]byte{"North": []byte("desk")}})
	p = redrawn(t, p, 100, district("South", 7, 9), district("North", 0, 6))
	if got := p.SubregionsOf(north); !slices.Equal(got, api.Span(0, 6)) || string(p.WebhookOf(north)) != "desk" {
		t.Fatalf("redrawn, North has %v and webhook %q", got, p.WebhookOf(north))
	}
	p = redrawn(t, redrawn(t, p, 200), 300, district("North", 0, 4))
	again, err := p.DistrictNamed("north")
	if err != nil || again == north || p.SubregionsOf(north) != nil || p.WebhookOf(again) != nil || p.WebhookOf(north) != nil {
		t.Fatalf("North was %v and is %v (%v)", north, again, err)
	}
}

func TestBlocksAreCutAtShardsAtEveryHundredCellsAndAtBorders(t *testing.T) {
	p := planWith(t, 75, district("North", 0, 24), district("South", 60, 74))
	var got []Span
	for b := range p.BlocksAt(Span{0, 74}, 0) {
		got = append(got, b.Span)
	}
	if want := []Span{{0, 19}, {20, 24}, {25, 39}, {40, 49}, {50, 59}, {60, 69}, {70, 74}}; !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestGrowthEndsNoBlock(t *testing.T) {
	for _, p := range []*Plan{planWith(t, 10), planWith(t, 10, district("North", 0, 9))} {
		grown := amendedBy(t, p, Amendment{Growth: &Growth{Subregions: 3, Sensors: 1, From: 1}})
		if was, is := p.BlockOf(0), grown.BlockOf(0); is.From != 0 || is.Until != 0 || is.District != was.District || !grown.DistrictOf(12).None() {
			t.Errorf("the block was %v and is %v", was, is)
		}
	}
}

func TestRedrawingChangesNoEarlierBlockAndJoinsNone(t *testing.T) {
	const subregions = 70
	random := rand.New(rand.NewPCG(1, 2))
	p := planWith(t, subregions)
	for at := Time(10); at < 200; at += 10 {
		west, east := random.IntN(35), 35+random.IntN(35)
		next := redrawn(t, p, at, api.Districts{district("West", 0, west), district("East", east, subregions-1)}[random.IntN(3):]...)
		for s := range subregions {
			was, is := p.BlockOf(s), next.BlockOf(s)
			if is.First < was.First || is.Last > was.Last || is.District != next.DistrictOf(s) || next.BlockOf(is.First) != is || next.BlockOf(is.Last) != is {
				t.Fatalf("at %d, the block of %d went from %v to %v", at, s, was, is)
			}
			if changed := is.Span != was.Span || is.District != was.District; changed != (is.From == at) {
				t.Fatalf("at %d, the block of %d went from %v to %v", at, s, was, is)
			} else if changed {
				was.Until = at
			}
			if got := next.BlockAt(s, at-1); got != was || next.BlockAt(s, at) != is {
				t.Fatalf("just before %d, the block of %d was %v, and is now said to have been %v", at, s, was, got)
			}
		}
		p = next
	}
}

func TestEveryPositionIsInACell(t *testing.T) {
	for length, want := range map[float64]int{20: 1, 149: 1, 500: 5, 10000: MaxCells} {
		p := Plan{Config: Config{Length: length}}
		from, _ := p.CellKM(2, 0)
		_, to := p.CellKM(2, want-1)
		if p.Cells() != want || p.CellOf(0) != 0 || p.CellOf(255) != want-1 || from != 2*length/1000 || to != 3*length/1000 {
			t.Errorf("a subregion of %v m has %d cells, from km %v to %v", length, p.Cells(), from, to)
		}
	}
}
