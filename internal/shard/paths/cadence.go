package paths

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
)

// Rest is how much longer than a replica a peer of another shard waits for a word that has no news. Four in five peers are such,
// and their words were half of an idle process's work. They follow only the nodes at a border. If the leader of those hangs,
// a query there still waits less than it would for a dead node. See journal/cheap-shards.md.
const Rest = 250 * time.Millisecond

// Cadence picks the words that go to such a peer.
type Cadence struct{ last message.Leading }

// Sends reports whether a word is to go.
func (c *Cadence) Sends(word message.Leading) bool {
	last := &c.last
	same := word.Ready == last.Ready && word.Links.Poor == last.Links.Poor && word.CPU == last.CPU && slices.Equal(word.Nodes, last.Nodes) && word.Records == nil &&
		word.Clock.Verdict == last.Clock.Verdict && word.Clock.Jumped == last.Clock.Jumped && (word.Clock.Echo == 0) == (last.Clock.Echo == 0)
	if same && word.Clock.Sent.Sub(last.Clock.Sent) <= Rest+Rest/10 {
		return false
	}
	c.last = word
	return true
}
