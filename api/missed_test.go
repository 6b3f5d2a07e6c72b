package api

import (
	"reflect"
	"testing"
)

func TestALabelSaysWhatTheWindowHasPassedOver(t *testing.T) {
	const second = Time(1000)
	for name, tc := range map[string]struct {
		// Subregion 2 is unavailable from 100 s for so long, or there is no label at all.
		window, out Time
		broken      bool
		want        []Missed
	}{
		"a short outage":                {window: 60 * second, out: 50 * second},
		"a long one":                    {window: 60 * second, out: 90 * second, want: []Missed{{[]int{2}, 94 * second, 130 * second}}},
		"a long break":                  {window: 60 * second, out: 90 * second, broken: true, want: []Missed{{[]int{1, 2}, 94 * second, 130 * second}}},
		"a window within the usual lag": {window: 2 * second},
	} {
		var c Lapses
		var got []Missed
		for at := 70 * second; at < 300*second; at += second {
			out := at >= 100*second && at < 100*second+tc.out
			l := &Labeling{Watermark: at - 5*second, From: at - tc.window, Asked: at}
			switch {
			case out && tc.broken:
				continue
			case out:
				l.Subregions = []Part{{Subregion: 1, Label: GapsExplained}, {Subregion: 2, Label: Unavailable}}
			case at == 70*second || at == 100*second+tc.out && tc.broken:
				c.Note(Event{Answer: &Answer{From: l.From, To: at, Subregions: []Part{{Subregion: 1}, {Subregion: 2}}}})
			}
			if c.Note(Event{Label: l}); l.Missed != nil {
				got = append(got, *l.Missed)
			}
		}
		if !reflect.DeepEqual(got, tc.want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestNothingIsMissedFromBeforeTheNetworkBegan(t *testing.T) {
	const second, started = Time(1000), Time(1000_000)
	for available, want := range map[Time]*Missed{
		started + 500*second: nil,
		started + 700*second: {[]int{2}, started - 1, started + 100*second},
	} {
		var c Lapses
		c.Note(Event{Answer: &Answer{Started: started, From: started - 500*second, To: started + 100*second, Subregions: []Part{{Subregion: 2, Label: Unavailable}}}})
		l := &Labeling{Watermark: available - 5*second, From: available - 600*second, Asked: available}
		if c.Note(Event{Label: l}); !reflect.DeepEqual(l.Missed, want) {
			t.Errorf("got %+v, want %+v", l.Missed, want)
		}
	}
}
