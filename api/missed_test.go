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

func TestASubregionThatBeganDuringABreakIsMissed(t *testing.T) {
	const second, window = Time(1000), Time(20_000)
	old, grown := []Part{{Subregion: 0}}, []Part{{Subregion: 0}, {Subregion: 1}}
	// Each stay is at one server, with a label every second.
	type stay struct {
		from, to Time
		parts    []Part
	}
	for name, tc := range map[string]struct {
		stays []stay
		want  *Missed
	}{
		"before the new window":        {[]stay{{100, 110, old}, {200, 210, grown}}, &Missed{[]int{0, 1}, 105 * second, 180 * second}},
		"within the new window":        {[]stay{{100, 110, old}, {200, 210, []Part{{Subregion: 0}, {Subregion: 1, Started: 190 * second}}}}, &Missed{[]int{0}, 105 * second, 180 * second}},
		"in a short break":             {[]stay{{100, 110, old}, {115, 130, grown}}, nil},
		"a server that lacks the part": {[]stay{{100, 110, grown}, {111, 199, old}, {200, 210, grown}}, &Missed{[]int{1}, 105 * second, 180 * second}},
	} {
		var c Lapses
		var got *Missed
		for _, s := range tc.stays {
			c.Note(Event{Answer: &Answer{From: s.from*second - window, To: s.from * second, Subregions: s.parts}})
			for at := s.from * second; at <= s.to*second; at += second {
				l := &Labeling{Watermark: at - 5*second, From: at - window, Asked: at}
				c.Note(Event{Label: l})
				got = got.Join(l.Missed)
			}
		}
		if !reflect.DeepEqual(got, tc.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, tc.want)
		}
	}
}
