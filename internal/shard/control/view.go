package control

import (
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// These complete the interfaces of package view.

func (su *startup) Ready() bool           { return su.ready.Load() }
func (su *startup) Isolated() bool        { return su.probes.isolated.Load() }
func (su *startup) Began() steady.Time    { return su.began }
func (su *startup) HeldUpAt() roster.Time { return su.blindAt }

func (node *storageNode) Addr() message.Addr                 { return node.addr }
func (node *storageNode) Down() bool                         { return node.down }
func (node *storageNode) Incarnation() signedlog.Incarnation { return node.incarnation }
func (node *storageNode) Chain() signedlog.Incarnation       { return node.chain }
func (node *storageNode) Relayed() bool                      { return node.leader != nil }
func (node *storageNode) RoutedAt() steady.Time              { return node.routedAt }
func (node *storageNode) Faltered() bool                     { return node.faltered }
func (node *storageNode) Restarts() int                      { return node.restarts }

func (node *storageNode) KeepsRestarting(now steady.Time) bool {
	return node.restarts >= loopRestarts && now.Sub(node.restartedAt[node.restarts%loopRestarts]) <= loopWithin
}

func (h *holder) Node() view.Node                      { return h.node }
func (h *holder) Claimed() signedlog.Vector            { return h.data.Claimed() }
func (h *holder) ClaimedRecords() signedlog.Vector     { return h.office.Claimed() }
func (h *holder) LacksRecords(v signedlog.Vector) bool { return h.office.Lacks(v) }
func (h *holder) HasMoreRecords() bool                 { return h.office.CredibleButBulk() }
func (h *holder) HasBeenRead() bool                    { return h.reading.Round() != 0 }
func (h *holder) Lagging() bool                        { return h.lagging }
func (h *holder) Stale() bool                          { return h.debt.stale }

func (h *holder) SilentFor(now steady.Time, long time.Duration) bool {
	return h.debt.silentFor(now, long)
}
