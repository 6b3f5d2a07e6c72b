package history

import (
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/view"
)

// authorise signs a horizon, and has it obeyed.
func (x *expirer) authorise(sub *view.Subregion, h signedlog.Horizon) {
	h.Era = x.public.Era().Number
	x.grant(sub, h.Sign(x.signer))
}

// grant obeys a horizon, and passes it on if it is news.
func (x *expirer) grant(sub *view.Subregion, signed codec.Signed) {
	for _, log := range [...]*signedlog.Archive{sub.Data, sub.Office} {
		if log.Expire(signed) {
			x.host.PassOnHorizon(log.Log, signed)
		}
	}
}

// takeHorizon learns what another process has allowed to expire.
func (x *expirer) takeHorizon(signed codec.Signed) {
	theirs, err := signedlog.OpenHorizon(signed, x.public)
	if err == nil && x.layout.Followed.Contains(theirs.Log.Subregion) {
		x.grant(x.layout.Subregion(theirs.Log.Subregion), signed)
	}
}
