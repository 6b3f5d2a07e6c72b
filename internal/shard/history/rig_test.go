package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/audit"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/parttest"
)

// rig is a history with no peers.
type rig struct {
	*parttest.Process
	Host
	history *History
	expirer *expirer
	sealer  *sealer
	// nodesDisk is shared by all the storage nodes.
	nodesDisk disk.Disk
}

func newRig(t *testing.T, adjust ...func(*roster.Config)) *rig {
	r, random := &rig{Process: parttest.New(t, adjust...), nodesDisk: disk.NewMemory()}, rand.NewChaCha8([32]byte{})
	r.history = New(r.Env, random, r.Office, audit.New(r.Env, random, r.Office, nil), nil, r)
	r.Apply, r.expirer, r.sealer = r.history.Apply, &r.history.expirer, &r.history.sealer
	return r
}

func (*rig) LivePeers(int) []message.Addr              { return nil }
func (*rig) PassOnHorizon(signedlog.Log, codec.Signed) {}

// expireTo has the other replica move subregion 2's horizon.
func (r *rig) expireTo(h signedlog.Horizon) {
	h.Log = r.Sub.Data.Log
	r.history.TakeHorizon(h.Sign(r.Authority.Signer()))
}

func keepsFiveMinutes(c *roster.Config) { c.Retention, c.SealAfter = 5*time.Minute, time.Minute }

// deliverSegments lets seconds pass, in which the storage nodes keep the segments that they are sent.
func (r *rig) deliverSegments() {
	holder := segment.NewHolder(segment.Store{Disk: r.nodesDisk})
	for range 2 {
		r.After(time.Second)
		for node := range r.Plan.Subregions() {
			r.history.TendCopies(node, catalog.Route{Working: true, Up: true, CatchingUp: r.history.CatchesUp(node)})
		}
		for ; len(r.Sent) > 0; r.Sent = r.Sent[1:] {
			r.history.catalog.Take(r.Clock.Steady(), message.StorageAddr(r.Sent[0].To), holder.Serve(r.Sent[0].SegmentRequest))
		}
	}
}
