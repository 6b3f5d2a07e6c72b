package control

import "example.com/levee/internal/shard/budget"

// background is the work that no answer waits for. It goes in short steps, so that probes and their replies get the lock in between.
type background struct {
	budget.Queue
	// danger has only judging, so that no other work can keep an alarm waiting.
	danger                              budget.Queue
	judging, sealing, detecting, saving budget.Task
	// staged is how many subregions are ready for the checkpoint that is being made.
	staged int
}

// stagedPages is how many of the ledger's pages one step encodes. The rest of a subregion counts as subregionPages.
const stagedPages, subregionPages = 256, 20

func (n *Node) assembleBackground() {
	b := &n.background
	b.judging.Cause, b.judging.Step = budget.Judging, n.watcher.JudgeDanger
	b.sealing.Cause, b.sealing.Step = budget.Sealing, func() (func(), bool) { return n.history.Seal(n.agreed()) }
	b.detecting.Cause, b.detecting.Step = budget.Detector, n.watchLosses
	b.saving.Cause, b.saving.Step = budget.Checkpoint, n.saveLedger
}

// While the disk is so many bytes behind, the process seals and fetches no segment, and then takes on no further backlog.
// They would fill the memory that fresh readings need, and keep operators' actions waiting for their sync.
const unwrittenForSegments, unwrittenForBacklogs = 32 << 20, 64 << 20

func (n *Node) unwritten() int {
	if n.Unwritten == nil {
		return 0
	}
	return n.Unwritten()
}

// later adds a task to the background.
func (n *Node) later(t *budget.Task) { n.background.Add(n.clock.Steady(), t) }

func (n *Node) judgeSoon() { n.background.danger.Add(n.clock.Steady(), &n.background.judging) }

func (n *Node) saveLedger() (aside func(), more bool) {
	b := &n.background
	if b.staged == len(n.layout.subregions) {
		b.staged = 0
		n.reader.checkpoint()
		n.carried.ForgetSaved()
		return nil, false
	}
	for pages := 0; pages < stagedPages && b.staged < len(n.layout.subregions); b.staged++ {
		pages += subregionPages + n.ledger.Stage(n.layout.subregions[b.staged].index)
	}
	return nil, true
}
