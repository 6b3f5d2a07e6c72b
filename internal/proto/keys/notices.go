package keys

import (
	"crypto/ed25519"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// noticeKind differs from every other kind that the Authority signs.
const noticeKind = 'G'

// notice tells sensors of one step of growth. It fits in a frame with its signature.
type notice struct {
	_ struct{} `cbor:",toarray"`
	// Step counts the steps before it.
	Step int
	// Subregions is negative if they are a levee of their own. A field for that would keep earlier releases' sensors from reading any notice.
	Subregions      int
	Sensors, Spares int
	From            roster.Period
}

// Notices is what a sensor needs to pass on the roster's growth, and to check what it is told of more.
type Notices struct {
	Authority ed25519.PublicKey `json:"authority"`
	// Signed has one for each step, oldest first.
	Signed []codec.Signed `json:"signed,omitempty"`
}

// Notices signs some steps of growth, from the first on.
func (a Authority) Notices(steps []roster.Growth) *Notices {
	signer := a.firstSigner()
	n := &Notices{Authority: publicOf(signer)}
	for i, g := range steps {
		if g.Break {
			g.Subregions = -g.Subregions
		}
		n.Signed = append(n.Signed, codec.Sign(signer, noticeKind, notice{Step: i, Subregions: g.Subregions, Sensors: g.Sensors, Spares: g.Spares, From: g.From}))
	}
	return n
}

// ReadNotice returns what a notice says, without checking who signed it.
func ReadNotice(signed codec.Signed) (step int, _ roster.Growth, err error) {
	var n notice
	err = signed.Peek(noticeKind, &n)
	return n.Step, roster.Growth{Subregions: max(n.Subregions, -n.Subregions), Break: n.Subregions < 0, Sensors: n.Sensors, Spares: n.Spares, From: n.From}, err
}
