package control

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/alarm/watch"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/audit"
	"example.com/levee/internal/shard/carried"
	"example.com/levee/internal/shard/detect"
	"example.com/levee/internal/shard/history"
	"example.com/levee/internal/shard/local"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/paths"
	"example.com/levee/internal/shard/posts"
	"example.com/levee/internal/shard/prove"
	"example.com/levee/internal/shard/view"
)

// assemble gives each part what it needs. They all run under the process's lock.
func (n *Node) assemble(detector *detect.Detector, rules *danger.Book) {
	plan, signer := n.Plan, n.Authority.Signer()
	// The seed holds the Authority's secret, so no node can foresee a draw.
	secret := n.Authority.Present()
	random := rand.NewChaCha8(sha256.Sum256(fmt.Append(secret[:], n.Incarnation)))
	n.assembleRevisions(signer)
	env := view.Env{Plan: plan, Index: n.Index, Clock: &n.clock, Process: &n.startup, Layout: &n.layout.view, Ledger: n.ledger, Revisions: n.Revisions,
		Public: n.public, Signer: signer, Incarnation: n.Incarnation, Disk: n.Disk, Out: n.Out, Log: n.Log}
	n.office = office.New(env, n.gossip, host{n})
	n.cutter = cutter{public: n.public, office: n.office, log: n.Log}
	n.Notes = local.New(env, n.Origin, host{n}, n.office.Sync)
	n.revoker = office.NewRevoker(n.office, host{n})
	n.auditor = audit.New(env, random, n.office, host{n})
	n.watcher = watch.New(env.Watched(n.office), rules, host{n})
	n.history = history.New(env, random, n.office, n.auditor, n.watcher, host{n})
	n.posts = posts.New(env, n.office, host{n})
	n.prover = prove.New(env, &n.mu, n.revoker, n.history, n.auditor)
	n.savings = local.NewSavings(env, func(s int) *catchup.Ration { return n.layout.subregion(s).holders[0].data.Ration })
	n.startup = startup{plan: plan, log: n.Log, clock: &n.clock, layout: &n.layout, probes: &n.probes, assessor: &n.assessor, sharer: &n.sharer, gossip: n.gossip, reopening: &n.reopening}
	n.stranding = stranding{clock: &n.clock, layout: &n.layout, peers: &n.peers, startup: &n.startup}

	n.links = links{plan: plan, out: n.Out, clock: &n.clock, layout: &n.layout, catalog: n.history.Catalog(), probes: &n.probes, auditor: n.auditor,
		intake: &n.intake, follower: &n.follower, assessor: &n.assessor, stranding: &n.stranding, changes: &n.changes,
		deadline: paths.Deadline{Length: plan.Deadline, Grace: n.grace}}
	n.probes = prober{out: n.Out, log: n.Log, clock: &n.clock, deadline: &n.links.deadline, nodes: n.layout.nodes, pace: pacer{swamped: n.Swamped}}
	n.skipper = skipper{plan: plan, out: n.Out, clock: &n.clock, skips: plan.IsStandby(n.Index)}
	n.filler = filler{out: n.Out, clock: &n.clock, layout: &n.layout}
	n.follower = follower{skipper: &n.skipper, out: n.Out, unwritten: n.unwritten, clock: &n.clock, deadline: &n.links.deadline}
	n.peers = peers{out: n.Out, clock: &n.clock, layout: &n.layout, probes: &n.probes, links: &n.links, startup: &n.startup, watched: n.watcher.Watched, unread: n.unread, withheld: n.Withheld, relieves: n.relieves, me: *newPeer(plan, n.Index)}
	for _, index := range plan.PeersOf(n.Index) {
		p := newPeer(plan, index)
		if n.peers.possible = append(n.peers.possible, p); plan.IsStandby(index) && n.peers.isReplica(p) {
			n.peers.roll.own = p
		}
	}
	n.callRoll()
	n.reopening = reopening{plan: plan, index: n.Index, clock: &n.clock, peers: &n.peers, startup: &n.startup, gossip: n.gossip,
		keptDisk: slices.ContainsFunc(n.layout.subregions, n.hadRead),
		newcomer: !plan.Origin().HasControl(n.Index) && !n.hadRead(n.layout.subregions[0])}
	n.replicator = replicator{out: n.Out}
	n.forwarder = forwarder{out: n.Out, public: n.public, layout: &n.layout, peers: &n.peers}
	n.sharer = sharer{pinner: &n.pinner, peers: &n.peers, out: n.Out, clock: &n.clock, layout: &n.layout, intake: &n.intake, reader: &n.reader, office: n.office, replicator: &n.replicator}
	n.intake = intake{plan: plan, public: n.public, clock: &n.clock, peers: &n.peers, replicator: &n.replicator, gossip: n.gossip, startup: &n.startup, reader: &n.reader, auditor: n.auditor, follower: &n.follower,
		assessor: &n.assessor, history: n.history, pinner: &n.pinner}
	n.alarms = alarm.NewIndex()
	n.reader = reader{plan: plan, startup: &n.startup, disk: n.Disk, clock: &n.clock, layout: &n.layout, ledger: n.ledger, detector: detector,
		office: n.office, auditor: n.auditor, history: n.history, revoker: n.revoker, cutter: &n.cutter, precaution: &n.precaution, duty: &n.duty, posts: n.posts, worked: n.Worked}
	n.precaution = precaution{plan: plan, clock: &n.clock, layout: &n.layout, peers: &n.peers, office: n.office, settle: n.assessor.settle}
	n.carried = carried.New(env, n.office, func(taken roster.Time) { n.clock.HearCarried(taken) })

	n.assessor = assessor{plan: plan, layout: &n.layout, ledger: n.ledger, office: n.office, revoker: n.revoker, auditor: n.auditor, book: n.Revisions, clock: &n.clock, follower: &n.follower, history: n.history,
		precaution: &n.precaution}
}

// assembleRevisions has the process learn of changes from its peers and storage nodes, and check signatures by them.
func (n *Node) assembleRevisions(signer ed25519.PrivateKey) {
	peers := message.Controls(n.Plan.PeersOf(n.Index))
	for _, node := range n.layout.holding() {
		peers = append(peers, node.addr)
	}
	if n.Revisions == nil {
		n.Revisions, peers = revision.NewBook(revision.Signers{Authority: n.public.Authority}), nil
	}
	n.gossip = catchup.NewGossip(n.Revisions, n.Out, peers, revisionsPerSecond)
	n.public.Later = func(node int) []ed25519.PublicKey { return n.Revisions.State().LaterKeys(node) }
	n.public.PresentEra = n.Revisions.PresentEra
	for _, sub := range n.layout.subregions {
		sub.data.Reissue(signer)
		sub.office.Reissue(signer)
	}
	n.pinner = pinner{gossip: n.gossip, signer: signer, public: n.public, probes: &n.probes, log: n.Log}
	for _, sub := range n.layout.subregions {
		for _, h := range sub.holders {
			n.pinner.guard(h)
			n.cutter.guard(h)
		}
	}
}
