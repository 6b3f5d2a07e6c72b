package api_test

import (
	"reflect"
	"testing"

	"example.com/levee/api"
)

func TestOnlyMissingReadingsInRangeAreNews(t *testing.T) {
	band := api.Band{new(80.0), nil}
	got := api.BandsOf([]api.Gap{
		{Sensor: 1, Subregion: 4, From: 5, To: 9},
		{Sensor: 3, Subregion: 4, From: 6, To: 6, Band: &band},
		{Sensor: 5, Subregion: 4, From: 7, To: 7, Band: &band, OutOfRange: true},
		{Sensor: 7, Subregion: 4, From: 8, To: 8, Band: &band, Value: new(90.0)},
	})
	if want := []api.Pending{{Sensor: 3, Subregion: 4, Time: 6, Band: band}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
