package signedlog

import (
	"crypto/ed25519"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
)

// Reissue signs for the present era the horizons of a copy that has been restored from a backup. Those of
// an earlier era bind nobody, since a captured node may have kept one that lets go of what the backup has brought back.
func (a *Archive) Reissue(key ed25519.PrivateKey) {
	var changes []disk.Change
	present := a.public.Era()
	a.disk.Scan(a.key(tableHorizon), disk.End(a.key(tableHorizon)), func(at, value []byte) bool {
		var h Horizon
		if codec.Signed(value).Peek(kindHorizon, &h) == nil && h.Era < present.Number && !h.binds(present) {
			h.Era = present.Number
			signed := h.Sign(key)
			if slices.Equal(value, a.signedHorizon) {
				a.signedHorizon = signed
			}
			changes = append(changes, disk.Change{Key: slices.Clone(at), Value: signed})
		}
		return true
	})
	if changes != nil {
		a.disk.Write(changes...)
	}
}
