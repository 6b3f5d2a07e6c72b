package parttest

import (
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// Each of these embeds its interface, so a call that no test has needed yet panics.

type caughtUp struct{ view.Process }

func (caughtUp) Ready() bool    { return true }
func (caughtUp) Isolated() bool { return false }
func (caughtUp) Awake() bool    { return true }
func (caughtUp) Settled() bool  { return true }

type holder struct {
	view.Holder
	index int
}

func (h holder) Node() view.Node                         { return node{index: h.index} }
func (holder) IsCopy() bool                              { return true }
func (holder) HasBeenRead() bool                         { return true }
func (holder) HasMoreRecords() bool                      { return false }
func (holder) Lagging() bool                             { return false }
func (holder) Stale() bool                               { return false }
func (holder) LacksEarlierStarts() bool                  { return false }
func (holder) LackedFormerTips() signedlog.Vector        { return nil }
func (holder) SilentFor(steady.Time, time.Duration) bool { return false }

type node struct {
	view.Node
	index int
}

func (n node) Addr() message.Addr             { return message.StorageAddr(n.index) }
func (node) Chain() signedlog.Incarnation     { return Chain }
func (node) KeepsRestarting(steady.Time) bool { return false }
func (node) Down() bool                       { return false }
func (node) Relayed() bool                    { return false }
func (node) Faltered() bool                   { return false }
func (node) Restarts() int                    { return 0 }

// alone is the host of an office with no replica.
type alone struct {
	office.Host
	p *Process
}

func (alone) SendRecords(*view.Subregion, *signedlog.Batch)   {}
func (alone) TellConfirmed(*view.Subregion, *signedlog.Batch) {}
func (alone) Patience() time.Duration                         { return 0 }

func (a alone) ReadRecords(sub *view.Subregion, b *signedlog.Batch) {
	for _, r := range office.RecordsOf(b) {
		if a.p.Office.Apply(sub, b.Head, r); a.p.Apply != nil {
			a.p.Apply(sub, b.Head, r)
		}
	}
}

// setClock reads what a test has set it to.
type setClock struct {
	*clock.Keeper
	steady steady.Time
}

func (c *setClock) Steady() steady.Time            { return c.steady }
func (c *setClock) Moment() view.Moment            { return view.Moment{Now: c.Now(), Steady: c.steady} }
func (*setClock) DateOf(m view.Moment) roster.Time { return m.Now }
func (*setClock) MayOutdate(roster.Time) bool      { return true }
