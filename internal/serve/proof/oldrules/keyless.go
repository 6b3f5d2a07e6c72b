package oldrules

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
)

// Keyless returns the standing under which a signed answer's part is recomputed. Release 0.5.0 vouched for an added
// subregion if only the time before its sensors had keys had expired. Later releases sign such a part as unavailable.
func Keyless(s ledger.Standing, signed *api.Answer, subregion int) ledger.Standing {
	vouched := func(p api.Part) bool { return p.Subregion == subregion && p.Label != api.Unavailable }
	if s.Facts.Expired <= s.Facts.Keyless && slices.ContainsFunc(signed.Subregions, vouched) {
		s.Facts.Expired = 0
	}
	return s
}
