package campaign

import (
	"time"

	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
)

// backhaul gives one network in three a backhaul: one link for all, or one for each subregion.
func (d *dice) backhaul() {
	link := func() backhaul.Link {
		return pick(d, backhaul.Named["cellular"], backhaul.Named["storm-cellular"], backhaul.Named["satellite"],
			backhaul.Link{RoundTrip: 40 * time.Millisecond, Mbits: pick(d, 0.0, 10)},
			// A short link that is narrow has queues far longer than its round trip.
			backhaul.Link{RoundTrip: pick[time.Duration](d, 1, 5, 20) * time.Millisecond, Loss: pick(d, 0, 0.01), Mbits: pick(d, 0.256, 0.256, 0.512)})
	}
	b := &d.Deployment.Backhaul
	switch d.IntN(6) {
	case 0:
		b.Link = link()
	case 1:
		for s := range d.Layout.Subregions {
			if !d.oneIn(4) {
				b.List = append(b.List, scenario.PlacedLink{Subregions: field.ListOf(s), Link: link()})
			}
		}
	}
}
