package sim

import (
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/budget"
)

// These are the prices of work, in the time of one core. They come from profiles of a flooded shard: see journal/short-of-cpu.md.
const (
	// priceOfJob is that of waking a thread.
	priceOfJob = 8 * time.Microsecond
	// priceOfPacket is for one that is sent or read, and for a message between control processes.
	priceOfPacket = 15 * time.Microsecond
	priceOfSync   = 150 * time.Microsecond
	// priceOfSigning and priceOfChecking are for a batch or a statement, and priceOfTags for each report that control checks.
	priceOfSigning  = 30 * time.Microsecond
	priceOfChecking = 95 * time.Microsecond
	priceOfTags     = 4 * time.Microsecond
	// priceOfBatch and priceOfReport are for writing them, and at control for entering and judging them.
	priceOfBatch  = 40 * time.Microsecond
	priceOfReport = 20 * time.Microsecond
	// priceOfDigest is for checking and entering a carried one, and priceOfRepeat for seeing whether it has come before.
	priceOfDigest = 10 * time.Microsecond
	priceOfRepeat = 500 * time.Nanosecond
	// priceOfUpkeep is for each subregion in each second, and priceOfAside for each piece of background work.
	priceOfUpkeep = 100 * time.Microsecond
	priceOfAside  = 200 * time.Microsecond
	// priceOfPart and priceOfRow are for an answer's.
	priceOfPart = 10 * time.Microsecond
	priceOfRow  = 200 * time.Nanosecond
)

// chargeBatch takes what a control node says that it has done.
func (p *process) chargeBatch(work budget.Work, b *signedlog.Batch) {
	reports := time.Duration(len(b.Entries))
	switch work {
	case budget.Checking:
		p.charge(priceOfChecking + reports*priceOfTags)
	case budget.Entering:
		p.charge(priceOfBatch + reports*priceOfReport)
	}
}

// chargeReceived is for the work that a message's kind shows.
func (p *process) chargeReceived(m *message.Message) {
	if m.Relay != nil {
		m = m.Relay.Message
	}
	switch {
	case m.Answer != nil:
		p.charge(priceOfChecking)
	case m.Inquiry != nil:
		p.charge(priceOfSigning)
	case m.Carried != nil:
		p.chargeDigests(m.Carried)
	case p.addr.Role == message.Storage:
		p.charge(time.Duration(len(m.SignedBatches())) * (priceOfChecking + priceOfBatch))
	}
}

// chargeDigests is for those that were carried along the levee. Most come out at several nodes, and control checks only the first.
func (p *process) chargeDigests(load []report.Carried) {
	if p.core == nil {
		return
	}
	for _, c := range load {
		if p.charge(priceOfRepeat); !p.core.digests.Has(c) {
			p.core.digests.Note(c)
			p.charge(priceOfDigest)
		}
	}
}

// chargeSent is chargeReceived for the sender.
func (p *process) chargeSent(to message.Addr, m *message.Message) {
	if p.addr.Role == message.Control && to.Role == message.Control {
		p.charge(priceOfPacket)
	} else if p.addr.Role == message.Storage && m.Push != nil {
		p.charge(priceOfSigning + priceOfBatch)
	}
}
