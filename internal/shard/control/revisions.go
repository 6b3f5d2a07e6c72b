package control

import (
	"crypto/ed25519"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// revisionsPerSecond is the bytes of revisions that one storage node may have sent to it.
const revisionsPerSecond = 32 << 10

// firstKeys returns those that the storage nodes had when the network began.
func (o *Options) firstKeys(nodes roster.Span) *keys.Public {
	if o.Public == nil {
		return o.Authority.Public(nodes)
	}
	return o.Public.Under(o.Plan)
}

// StorageKeys returns every key that a storage node has had, the present one last.
func (n *Node) StorageKeys(node int) []ed25519.PublicKey {
	public := n.firstKeys(roster.Span{First: node, Last: node})
	public.Later = n.public.Later
	return public.Of(node)
}

// screen takes a note about revisions, and reports whether a message is another
// kind that may be acted on. None may until the process knows who has been locked out,
// and which sensors there are.
func (n *Node) screen(from message.Addr, m *message.Message) bool {
	if m.Revisions != nil {
		n.gossip.Take(n.clock.Steady(), from, m.Revisions)
		n.callRoll()
		n.revoker.Follow()
		n.revoker.Excuse()
		return false
	}
	n.gossip.Met(n.clock.Steady(), from)
	n.revoker.Follow()
	return n.mayRead()
}

// mayRead is reopening.mayRead, and tells the forwarder.
func (n *Node) mayRead() bool {
	may := n.reopening.mayRead()
	n.forwarder.mayRead.Store(may)
	return may
}

// tickRevisions passes on new revisions, and has the ledger obey them. The parts that keep their own pace take their turn too.
func (n *Node) tickRevisions() {
	n.callRoll()
	n.revoker.Follow()
	n.revoker.Excuse()
	n.revoker.EnterWidenings()
	n.office.Tick()
	n.comparer.tick()
	if n.savings.Tick() {
		n.office.AfterSync(func() {})
	}
	if n.reopening.keptDisk {
		n.gossip.MakeDo(n.clock.Steady())
	}
	n.gossip.Tick(n.clock.Steady())
}

// Revise makes a change in the control center's name. It is in force here on return.
func (n *Node) Revise(a *api.Action, change revision.Change) error {
	err := n.Revisions.Revise(n.Authority.Signer(), a, change)
	if err == nil && a != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.office.NoteRevision(*a)
	}
	return err
}

// Spread reports whether a storage node is known to have the revisions of a state on its disk.
func (n *Node) Spread(s *revision.State) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.gossip.Spread(s)
}

// OnMostStorage is Spread for over half of the storage nodes.
func (n *Node) OnMostStorage(s *revision.State) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.onMostStorage(s)
}

func (n *Node) onMostStorage(s *revision.State) bool {
	kept, _ := n.copies(s)
	return 2*kept > len(n.layout.holding())
}

// Crossing returns how much longer than a small revision those of a state may take to reach a storage node.
func (n *Node) Crossing(s *revision.State) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.gossip.Crossing(s)
}

// Copies returns how many storage nodes are known to have the revisions of a state on their disks, and how many more are up and could.
func (n *Node) Copies(s *revision.State) (kept, awaited int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.copies(s)
}

func (n *Node) copies(s *revision.State) (kept, awaited int) {
	for _, node := range n.layout.holding() {
		switch {
		case n.gossip.Keeps(node.addr, s):
			kept++
		case !node.down && node.trouble != message.DiskStalled && !n.gossip.CannotSave(node.addr, s):
			awaited++
		}
	}
	return kept, awaited
}

// ToldRevisions reports whether, since its start, others have told the process all the revisions that they know.
func (n *Node) ToldRevisions() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.gossip.Current()
}

// ToldByStorage is ToldRevisions, if a storage node is among those. Another control process may have been away for as long as this one.
func (n *Node) ToldByStorage() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.gossip.Current() && n.gossip.HeardNode()
}

// KnowsRevisions reports whether the process has caught up with the revisions, and has not been cut off since.
func (n *Node) KnowsRevisions() bool {
	// The few nodes that it hears may be as far behind as its own disk.
	misled := (n.Isolated() || n.Rejoining()) && len(n.RecordsInDoubt(slices.Collect(n.layout.owned.All))) > 0
	return n.ToldRevisions() && n.Ready() && !n.MayBeBehind() && !misled
}

// Poll returns a test of whether another process has been asked since now, and had no
// revision that this process lacks. The test also does the asking.
func (n *Node) Poll(now roster.Time) (answered func(now roster.Time) bool) {
	return n.poll(now, func(now, since steady.Time) bool { return n.gossip.LevelSince(now, since) && n.gossip.Current() })
}

// PollStorage is Poll, for which no control process will do.
func (n *Node) PollStorage(now roster.Time) (answered func(now roster.Time) bool) {
	return n.poll(now, n.gossip.LevelWithStorage)
}

// PollAllStorage is Poll, which every storage node must answer.
func (n *Node) PollAllStorage(now roster.Time) (answered func(now roster.Time) bool) {
	return n.poll(now, n.gossip.LevelWithAllStorage)
}

func (n *Node) poll(now roster.Time, level func(now, since steady.Time) bool) (answered func(now roster.Time) bool) {
	n.lock(now)
	defer n.mu.Unlock()
	since := n.clock.Steady()
	return func(now roster.Time) bool {
		n.lock(now)
		defer n.mu.Unlock()
		return level(n.clock.Steady(), since)
	}
}

// ConfirmRevisions tells the process that the revisions of a state are on a second disk, and whether that is a storage node's.
func (n *Node) ConfirmRevisions(s *revision.State, stored bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.office.ConfirmRevisions(s, stored)
}
