package oldrules

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
)

func TestOnlyAnExpiryBeforeTheKeysIsPassedOverInAPartThatWasVouchedFor(t *testing.T) {
	for _, c := range []struct {
		label         api.Label
		keyless, want roster.Time
	}{{api.Complete, 9, 0}, {api.Unavailable, 9, 5}, {api.Complete, 4, 5}, {api.Complete, 0, 5}} {
		signed := &api.Answer{}
		signed.Subregions = []api.Part{{Subregion: 2, Label: api.Complete}, {Subregion: 3, Label: c.label}}
		standing := ledger.Standing{Facts: availability.Facts{Expired: 5, Keyless: c.keyless}}
		if got := Keyless(standing, signed, 3).Facts.Expired; got != c.want {
			t.Errorf("%+v: expired up to %d", c, got)
		}
	}
}
