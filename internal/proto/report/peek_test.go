package report

import (
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

func TestAHeaderIsReadWithoutARoster(t *testing.T) {
	for _, period := range []roster.Period{7, 3*roster.NarrowPeriods + 7} {
		r := Report{Header: Header{Slot: roster.Slot{Sensor: 90001, Period: period}, Subregion: 511, X: 9, HasReading: true, Value: 834}}
		if got, err := PeekHeader(r.Encode(nil, keys.NewMAC(keys.Secret{})), 512); err != nil || got != r.Header {
			t.Errorf("%+v is read as %+v: %v", r.Header, got, err)
		}
	}
}
