package control

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/control/detect"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// assemble gives each part what it needs. They all run under the process's lock.
func (n *Node) assemble(detector *detect.Detector, rules *danger.Book) {
	plan, signer := n.Plan, n.Authority.Signer()
	// The seed holds the Authority's secret, so no node can foresee a draw.
	random := rand.NewChaCha8(sha256.Sum256(fmt.Append(n.Authority.Secret[:], n.Incarnation)))
	serial := uint64(n.Incarnation) >> 2
	n.assembleRevisions(signer)
	segments := n.assembleHistory(signer, random)
	n.startup = startup{plan: plan, log: n.Log, clock: &n.clock, layout: &n.layout, probes: &n.probes, assessor: &n.assessor, sharer: &n.sharer, gossip: n.gossip, reopening: &n.reopening}
	n.stranding = stranding{clock: &n.clock, layout: &n.layout, peers: &n.peers, startup: &n.startup}
	n.errands = errands{replies: map[int]errand{}}

	n.links = links{plan: plan, out: n.Out, clock: &n.clock, layout: &n.layout, catalog: segments, probes: &n.probes, inquiries: &n.inquiries,
		intake: &n.intake, follower: &n.follower, assessor: &n.assessor, stranding: &n.stranding,
		deadline: deadline{length: plan.Deadline, grace: n.Grace}}
	n.probes = prober{out: n.Out, log: n.Log, clock: &n.clock, deadline: &n.links.deadline, nodes: n.layout.nodes, pace: pacer{swamped: n.Swamped}}
	n.follower = follower{out: n.Out, clock: &n.clock, deadline: &n.links.deadline}
	n.peers = peers{out: n.Out, clock: &n.clock, layout: &n.layout, probes: &n.probes, links: &n.links, startup: &n.startup, me: *newPeer(plan, n.Index)}
	for _, index := range plan.PeersOf(n.Index) {
		n.peers.all = append(n.peers.all, newPeer(plan, index))
	}
	n.reopening = reopening{plan: plan, index: n.Index, clock: &n.clock, peers: &n.peers, startup: &n.startup, gossip: n.gossip,
		keptDisk: slices.ContainsFunc(n.layout.subregions, func(sub *subregion) bool { return len(sub.data.Vector()) > 0 }),
		newcomer: !plan.Origin().HasControl(n.Index) && len(n.layout.subregions[0].data.Vector()) == 0}
	n.replicator = replicator{out: n.Out, clock: &n.clock, layout: &n.layout}
	n.sharer = sharer{pinner: &n.pinner, peers: &n.peers, out: n.Out, clock: &n.clock, layout: &n.layout, intake: &n.intake, reader: &n.reader, office: &n.office, replicator: &n.replicator}
	n.intake = intake{clock: &n.clock, peers: &n.peers, replicator: &n.replicator, gossip: n.gossip, startup: &n.startup, reader: &n.reader, auditor: &n.auditor, follower: &n.follower,
		assessor: &n.assessor, expirer: &n.expirer, pinner: &n.pinner}
	n.reader = reader{restoration: &n.restoration, plan: plan, disk: n.Disk, clock: &n.clock, layout: &n.layout, ledger: n.ledger, detector: detector,
		office: &n.office, auditor: &n.auditor, history: &n.history, revoker: &n.revoker, withdrawer: &n.withdrawer}
	n.terminus = terminus{plan: plan, clock: &n.clock, ledger: n.ledger, peers: &n.peers, reader: &n.reader, office: &n.office, disk: n.Disk,
		transit: transit{plan: plan, disk: n.Disk}, repeats: report.Repeats{Size: 1 << 14}}
	n.terminus.link()

	n.assessor = assessor{plan: plan, book: n.Revisions, clock: &n.clock, follower: &n.follower, history: &n.history}
	n.inquiries = inquirer{out: n.Out, clock: &n.clock, public: n.public, serial: serial, open: map[uint64]*inquiry{}}
	n.auditor = auditor{history: &n.history, plan: plan, clock: &n.clock, inquiries: &n.inquiries, layout: &n.layout, startup: &n.startup, public: n.public,
		ledger: n.ledger, disk: n.Disk, random: random, office: &n.office, peers: &n.peers}
	n.watcher = watcher{plan: plan, index: n.Index, clock: &n.clock, layout: &n.layout, ledger: n.ledger, detector: detector,
		probes: &n.probes, dangerMonitor: &n.dangerMonitor, startup: &n.startup, office: &n.office, assessor: &n.assessor,
		vitals: map[message.Addr]api.Vitals{}, controls: map[int]*controlHealth{}, peers: &n.peers, otherRelease: n.OtherRelease}
	n.dangerMonitor = dangerMonitor{plan: plan, ledger: n.ledger, owned: n.layout.owned, calmSince: map[standingRule]calm{}, reviews: make([]review, n.layout.owned.Len()),
		rules:    rulebook{plan: plan, revisions: n.Revisions, editions: []edition{{Book: rules}}, retrials: retrials{disk: n.Disk, checkpoint: n.reader.checkpoint}},
		readFrom: n.history.readFrom, undisturbed: n.watcher.undisturbed,
		restored: n.restoration.before,
		logOf:    func(s int) *alarm.Log { return n.layout.subregion(s).alarms },
		record:   func(s int, e *alarm.Event) { n.office.record(n.layout.subregion(s), record{Event: e}, nil) }}
	n.office = office{plan: plan, disk: n.Disk, peers: &n.peers, replicator: &n.replicator, log: n.Log, signer: signer, clock: &n.clock,
		layout: &n.layout, ledger: n.ledger, probes: &n.probes, incarnation: n.Incarnation, read: n.reader.readRecords}
}

// assembleHistory makes the parts that seal and delete old readings, and returns their catalog.
func (n *Node) assembleHistory(signer ed25519.PrivateKey, random *rand.ChaCha8) *catalog.Catalog {
	plan, rank := n.Plan, n.Plan.Rank(n.Index)
	// The process keeps the segment of every entry that it holds, even if the ledger has no use for it.
	// Otherwise a restore could spread an entry whose segment is in no shard's store.
	segments := catalog.New(catalog.Options{
		Plan: plan, Subregions: n.layout.followed, Store: segment.Store{Disk: n.Disk}, Random: random,
		Out: &n.history, Peers: n.peers.alive, Faulted: n.history.recordFault,
		Stored: n.history.file, Arrived: n.history.adopt, Expiring: n.history.expiring,
	})
	n.expirer = expirer{plan: plan, peers: &n.peers, disk: n.Disk, out: n.Out, public: n.public, signer: signer, clock: &n.clock,
		layout: &n.layout, ledger: n.ledger, startup: &n.startup, office: &n.office, reopening: &n.reopening}
	n.bequests = bequests{plan: plan, disk: n.Disk, clock: &n.clock, layout: &n.layout, startup: &n.startup, monitor: &n.dangerMonitor}
	n.history = history{out: n.Out, restoration: &n.restoration, plan: plan, index: n.Index, disk: n.Disk, clock: &n.clock, layout: &n.layout, ledger: n.ledger,
		catalog: segments, startup: &n.startup, office: &n.office, auditor: &n.auditor, expirer: &n.expirer, bequests: &n.bequests}
	n.sealer = sealer{plan: plan, clock: &n.clock, ledger: n.ledger, catalog: segments, disk: n.Disk, signer: signer,
		rank: rank, layout: &n.layout, bequests: &n.bequests, alarmed: n.history.alarmed, ceilingFor: n.expirer.ceilingFor, authorise: n.expirer.authorise}
	return segments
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
	n.restoration = restoration{book: n.Revisions, resumed: map[revision.Era]roster.Time{}, recorded: map[int]revision.Era{}, backedUp: map[revision.Era]roster.Time{}}
	n.public.PresentEra = n.Revisions.PresentEra
	for _, sub := range n.layout.subregions {
		sub.data.Reissue(signer)
		sub.office.Reissue(signer)
	}
	n.pinner = pinner{gossip: n.gossip, signer: signer, public: n.public, probes: &n.probes, log: n.Log}
	n.revoker = revoker{book: n.Revisions, signer: signer, ledger: n.ledger, disk: n.Disk, log: n.Log, plan: n.Plan, clock: &n.clock, layout: &n.layout,
		follower: &n.follower, obeyed: map[revision.ID]bool{}, first: map[roster.SensorID]revision.Revocation{}, lockouts: map[roster.SensorID]*lockout{},
		awaited: map[int]signedlog.Vector{}, ancestors: map[ancestor]bool{}, reader: &n.reader}
	n.withdrawer = withdrawer{book: n.Revisions, office: &n.office, clock: &n.clock, startup: &n.startup,
		saved: map[savedLog][]signedlog.Vector{}, trueDates: map[api.Action]api.Time{}}
	n.endings = endingDater{book: n.Revisions, signer: signer, clock: &n.clock, disk: n.Disk, office: &n.office, log: n.Log, seen: map[revision.ID]bool{}}
	n.ledger.TellBranches(n.revoker.leadsTo)
	for _, sub := range n.layout.subregions {
		for _, h := range sub.holders {
			n.pinner.guard(h)
		}
	}
}
