package cli

import (
	"reflect"
	"testing"

	"example.com/levee/api"
)

func TestASlotThatTheWindowPassedAheadOfTheWatermarkIsMissedAfterABreak(t *testing.T) {
	const second, silent, lag = api.Time(1000), api.Time(100_000), api.Time(18_000)
	for window, want := range map[api.Time]*api.Missed{
		17 * second: {Subregions: []int{0}, From: silent - 1, To: 183 * second},
		30 * second: nil, // this window would have listed a gap
	} {
		var v polledWindow
		var got *api.Missed
		for at := 70 * second; at < 220*second; at += second {
			watermark := at - 5*second
			if watermark >= silent && at <= silent+lag {
				watermark = silent - 1
			}
			if at == 70*second || at == 200*second {
				v.Note(api.Event{Answer: &api.Answer{From: at - window - 1, To: at, Watermark: watermark, Subregions: []api.Part{{Label: api.Complete}}}})
			}
			l := &api.Labeling{From: at - window, To: at, Asked: at, Watermark: watermark}
			if v.Note(api.Event{Label: l}); l.Missed != nil && at != 200*second {
				t.Errorf("window %d: missed %+v at %d, with no break", window, l.Missed, at)
			}
			got = got.Join(l.Missed)
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("window %d: got %+v, want %+v", window, got, want)
		}
	}
}

// A slow process fixes an answer's watermark well after its window has ended.
func TestAPollVouchesForNothingBeyondItsWindow(t *testing.T) {
	var v polledWindow
	parts := []api.Part{{Subregion: 2, Label: api.Complete}}
	v.Polled(&api.Answer{From: 5000, To: 10_000, Watermark: 10_800, Subregions: parts})
	got := v.Polled(&api.Answer{From: 12_000, To: 17_000, Watermark: 16_000, Subregions: parts})
	if want := (&api.Missed{Subregions: []int{2}, From: 10_000, To: 12_000}); !reflect.DeepEqual(got, want) {
		t.Errorf("it has missed %+v, want %+v", got, want)
	}
}
