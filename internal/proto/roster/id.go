package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// ID tells this network from others, in answers and webhook events. It follows
// from the millisecond of the start and the size of the first roster, which never change.
func (p *Plan) ID() string {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 16), uint64(p.Start))
	b = binary.BigEndian.AppendUint64(b, uint64(p.first[len(p.first)-1]))
	sum := sha256.Sum256(b)
	return hex.EncodeToString(sum[:8])
}
