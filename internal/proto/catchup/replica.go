package catchup

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

const (
	// Portion is about how many bytes one fetch brings. The link paces them.
	Portion = message.Portion
	// A chain that a copy lacks more than LongRun batches of has a backlog.
	LongRun = 16
	// stepsPerReply bounds what one reply has Prepare do. A pushed batch gets none.
	stepsPerReply = 32
)

// Serve answers a Fetch.
func Serve(a *signedlog.Archive, f message.Fetch) *message.Batches {
	switch {
	case Skips(a, f):
		return Decline(f, message.NotYet)
	case f.OlderThan != 0:
		return &message.Batches{Fetch: f, Tips: a.OlderThan(f.OlderThan, pageSize)}
	case f.Tips:
		return servePage(a.Vector(), f)
	}
	reply := &message.Batches{Fetch: f, Batches: a.Next(f.After, Portion)}
	if a.Expired(f.After) {
		reply.Horizon = a.GrantFor(f.After.Incarnation)
	}
	return reply
}

// Skips reports whether a copy cannot answer a Fetch until it has the batches that it has skipped.
func Skips(a *signedlog.Archive, f message.Fetch) bool {
	if f.Tips {
		return f.OlderThan != 0 && a.SkippedBefore() != 0
	}
	// A place with no hash comes before the batch of its number.
	next := signedlog.Head{Incarnation: f.After.Incarnation, Seq: f.After.Seq}
	if f.After.Hash != (signedlog.Hash{}) {
		next.Seq++
	}
	horizon, _ := a.Horizon()
	next.Seq = max(next.Seq, horizon.Floor.Of(next.Incarnation).Seq+1)
	return a.Skipped(next)
}

func servePage(tips signedlog.Vector, f message.Fetch) *message.Batches {
	rest := tips[after(tips, f.After):]
	return &message.Batches{Fetch: f, Tips: rest[:min(len(rest), pageSize)]}
}

// Decline answers a Fetch that cannot be served.
func Decline(f message.Fetch, why message.Declined) *message.Batches {
	return &message.Batches{Fetch: f, Declined: why}
}

// Backlogged reports whether a copy at some position lacks a long run of batches before a given one.
func Backlogged(at signedlog.Vector, h signedlog.Head) bool {
	return h.Seq > at.Of(h.Incarnation).Seq+LongRun
}

// Source is one peer's claim to hold a log, and the fetching from it. Each
// peer has its own, so one that lies or stalls delays no other.
type Source struct {
	Archive *signedlog.Archive
	// Ration, if not nil, is charged for each new batch. Sources may share one. Only a storage node is refused
	// once it is spent: what one control process has let in, every other must be able to read.
	Ration *Ration
	// Admit, if not nil, says whether the peer may be the first to bring a batch.
	Admit func(*signedlog.Batch) bool
	// Prepare, if not nil, does at most so many slow steps that a new batch needs before it is added, and says whether they were
	// the last. No step is needed twice. A batch that is not ready is still claimed, and is fetched again.
	Prepare func(b *signedlog.Batch, most int) (done int, ready bool)

	claim  claim
	barred barred
	lead   lead
	// refuted is set when a reply brings the copy no nearer to the claim, and cleared when one
	// does.
	refuted bool

	// asked is the one fetch that awaits a reply, or nil. No other is sent before askFrom.
	asked   *message.Fetch
	askFrom steady.Time
	// secondhand is set if that fetch went to another, who knows the peer's tips.
	secondhand bool
	// pushed is the latest batch that came before its parent, until it has been fetched towards.
	pushed signedlog.Head
	// passedOn is the latest batch that another control process has entered, and that this copy could not take at once.
	passedOn signedlog.Head
	// wanted is the tip being fetched towards, or the first to try next. It
	// moves past one that brings nothing, so that the others are still copied.
	wanted signedlog.Head
	// next is where the following fetch starts on the way to wanted, unless its Seq is 0. When
	// a batch of an unknown branch arrives, next steps back by stride, in search of the batch
	// at which the branches part.
	next   signedlog.Head
	stride uint64
}

// Claim takes what the peer says it holds. A primary leaves out what no backup has, though a replica may have shown that already.
func (s *Source) Claim(h message.Holding) {
	s.claim.update(h, s.mostTips())
	if s.passedOn.Seq == 0 || s.refuted || s.settled(s.passedOn) {
		s.passedOn = signedlog.Head{}
	} else if s.claim.tips.Of(s.passedOn.Incarnation).Seq < s.passedOn.Seq {
		s.Expect(s.passedOn)
	}
}

// mostTips bounds a claim. A page is asked for only once the tips before it are held or barred,
// and each of an honest peer's is on a branch of its own.
func (s *Source) mostTips() int { return len(s.Archive.Vector()) + len(s.barred.stems) + 2*pageSize }

// Recognise ends a listing if the peer's digest shows that it holds what this copy does, but for the chains that it has named.
func (s *Source) Recognise() {
	if c, own := &s.claim, s.Archive.Vector(); c.listing && !c.try(own) {
		c.try(withChains(own, c.named))
	}
}

// Secondhand says that the page which has just been asked for will not come from the peer itself. It may then be older than the digest.
func (s *Source) Secondhand() { s.claim.changed, s.secondhand = true, true }

// Forget drops what the peer has said, since it may now have another disk.
func (s *Source) Forget() {
	s.claim.forget()
	s.passedOn = signedlog.Head{}
}

// Claimed returns what the peer says it holds.
func (s *Source) Claimed() signedlog.Vector { return s.claim.tips }

// Listing reports whether Claimed is only part of what the peer holds.
func (s *Source) Listing() bool { return s.claim.listing }

// Matched reports whether the archive holds all that the peer claims.
func (s *Source) Matched() bool {
	matched := len(s.claim.unmatched(s.settled)) == 0 && !s.claim.listing
	s.refuted = s.refuted && !matched
	return matched
}

// Credible reports whether the peer claims more than the archive holds, and
// has not been asked for it in vain.
func (s *Source) Credible() bool { return !s.Matched() && !s.refuted }

// CredibleButBulk is Credible, whatever the peer claims of instruments' readings.
func (s *Source) CredibleButBulk() bool {
	return s.Credible() && (s.claim.listing || slices.ContainsFunc(s.claim.unmatched(s.settled), s.pressing))
}

// pressing reports whether a tip has yet to be fetched, and is not of instruments' readings.
func (s *Source) pressing(h signedlog.Head) bool {
	return !s.Archive.Log.Bulk(h.Incarnation) && !s.settled(h)
}

// Pardon takes back a refutation that was not the peer's own word, and reports whether there was one.
func (s *Source) Pardon() (refuted bool) {
	refuted, s.refuted = s.refuted, false
	return refuted
}

// Lacks reports whether the peer's claim leaves out any of these held batches.
func (s *Source) Lacks(heads signedlog.Vector) bool {
	tips := s.barred.cutBack(s.claim.tips)
	for _, h := range heads {
		if !s.Archive.Includes(tips, h) {
			return true
		}
	}
	return false
}

// choose returns the tip to fetch towards, unless all that are known are held.
func (s *Source) choose() (_ signedlog.Head, found bool) {
	unmatched := s.claim.unmatched(s.settled)
	if len(unmatched) == 0 {
		return signedlog.Head{}, false
	}
	// Instruments' history waits for all else, unless that has been asked for in vain.
	if s.Archive.Log.Office && !s.refuted && slices.ContainsFunc(unmatched, s.pressing) {
		unmatched = slices.DeleteFunc(slices.Clone(unmatched), func(h signedlog.Head) bool { return !s.pressing(h) })
	}
	if unmatched.Contains(s.pushed) && !s.settled(s.pushed) {
		return s.pushed, true // fresh batches wait for it
	}
	for _, h := range unmatched {
		if signedlog.CompareHeads(h, s.wanted) >= 0 && !s.settled(h) {
			return h, true
		}
	}
	return unmatched[0], true
}

// Chain returns the chain that the latest fetch was about.
func (s *Source) Chain() signedlog.Incarnation { return s.wanted.Incarnation }

// Sidestep aims the next fetch at a chain that no other source is fetching, and reports whether
// it could. It does not leave a search for a fork, since that would begin again.
func (s *Source) Sidestep(taken func(signedlog.Incarnation) bool) bool {
	if want, found := s.choose(); !found || !taken(want.Incarnation) {
		return true
	}
	if s.stride != 0 {
		return false
	}
	for _, h := range s.claim.unmatched(s.settled) {
		if !taken(h.Incarnation) && !s.settled(h) {
			s.wanted, s.pushed = h, signedlog.Head{}
			return true
		}
	}
	return false
}

// FarAhead reports whether what the peer has next is a long run of batches.
func (s *Source) FarAhead() bool {
	want, found := s.choose()
	return found && Backlogged(s.Archive.Vector(), want)
}

// Idle reports whether Pull would fetch now, if anything is lacking.
func (s *Source) Idle(now steady.Time) bool { return now >= s.askFrom }

// Awaited reports whether a fetch sent less than so long ago is unanswered.
func (s *Source) Awaited(now steady.Time, within time.Duration) bool {
	return s.asked != nil && now.Sub(s.askFrom)+steady.Timeout < within
}

// AwaitsPage reports whether a fetch of tips is unanswered.
func (s *Source) AwaitsPage() bool { return s.asked != nil && s.asked.Tips }

// Reset forgets a fetch that a broken link may have lost.
func (s *Source) Reset() { s.asked, s.askFrom = nil, 0 }

// Pull returns the next Fetch to send to the peer, or nil.
func (s *Source) Pull(now steady.Time) *message.Fetch {
	if s.Matched() || !s.Idle(now) {
		return nil
	}
	f := message.Fetch{Log: s.Archive.Log, Tips: true, After: s.claim.listed, Listing: s.claim.listings}
	if want, found := s.choose(); found {
		s.aimAt(want)
		f, s.pushed = message.Fetch{Log: f.Log, After: s.from()}, signedlog.Head{}
	}
	s.asked, s.askFrom, s.secondhand = &f, now.Add(steady.Timeout), false
	return &f
}

// Asked reports whether a reply is to the fetch that awaits one.
func (s *Source) Asked(reply *message.Batches) bool { return s.asked != nil && *s.asked == reply.Fetch }

// aimAt sets where to fetch from. That is the end of the chain, unless a walk
// along another branch is under way.
func (s *Source) aimAt(want signedlog.Head) {
	inc := want.Incarnation
	end := signedlog.Head{Incarnation: inc, Seq: max(1, min(s.Archive.Vector().Of(inc).Seq+1, want.Seq))}
	underWay := s.next.Seq != 0 && s.next.Incarnation == inc && signedlog.CompareHeads(s.next, want) < 0
	if !underWay || s.stride == 0 && signedlog.CompareHeads(s.next, end) < 0 {
		s.next, s.stride = end, 0
	}
	if horizon, _ := s.Archive.Horizon(); s.Archive.Expired(s.next) {
		s.next = signedlog.Head{Incarnation: inc, Seq: horizon.Floor.Of(inc).Seq + 1}
	}
	s.wanted = want
}

// Add writes a batch that the peer holds. It has come from a storage node, or from a control process.
func (s *Source) Add(now steady.Time, from message.Role, b *signedlog.Batch) signedlog.Outcome {
	if _, ready := s.prepare(b, 0); !ready {
		if from == message.Control {
			s.passedOn = b.Head
		}
		return signedlog.Orphan
	}
	return s.add(now, from, b, false)
}

func (s *Source) prepare(b *signedlog.Batch, most int) (done int, ready bool) {
	if s.Prepare == nil || b.Log != s.Archive.Log || s.Archive.Has(b.Head) {
		return 0, true
	}
	return s.Prepare(b, most)
}

func (s *Source) add(now steady.Time, from message.Role, b *signedlog.Batch, asked bool) signedlog.Outcome {
	if from == message.Storage && !s.Ration.Admits(now) && !s.Archive.Has(b.Head) || s.bars(b) {
		return signedlog.Refused
	}
	tips := len(s.Archive.Vector())
	outcome := s.Archive.Add(b)
	switch cost := Cost(b) + tipCost*(len(s.Archive.Vector())-tips); {
	case !outcome.New():
	case from == message.Storage && !s.Ration.Left(now):
		s.Ration.chargeTrickle(now, cost)
	default:
		s.Ration.charge(now, cost, asked)
	}
	return outcome
}

// TakePassedOn adds the batches that another control process has fetched from the peer, calling kept for each new one.
func (s *Source) TakePassedOn(now steady.Time, batches []*signedlog.Batch, kept func(*signedlog.Batch, signedlog.Outcome)) {
	steps := stepsPerReply
	for _, b := range batches {
		done, ready := s.prepare(b, steps)
		if steps -= done; !ready {
			s.passedOn = b.Head
			s.Expect(b.Head)
		} else if outcome := s.add(now, message.Control, b, false); outcome.New() {
			kept(b, outcome)
		}
	}
}

// Expect adds to the claim a batch that the peer has sent, and that cannot be added yet.
// The other tips of its chain stay until they are settled, since a query may be waiting for them.
func (s *Source) Expect(h signedlog.Head) {
	owed := slices.DeleteFunc(slices.Clone(s.claim.tips.Tips(h.Incarnation)), s.settled)
	if tips := s.claim.tips.With(signedlog.Ordered(append(owed, h))...); len(tips) <= len(s.Archive.Vector())+pageSize {
		s.claim.tips, s.claim.matched, s.pushed = tips, 0, h
	}
}

// Take adds the batches that a Fetch brought, calling kept for each new one.
// It reports whether the peer showed something that the copy lacked, then or when it was asked.
func (s *Source) Take(now steady.Time, from message.Role, reply *message.Batches, kept func(*signedlog.Batch, signedlog.Outcome)) (progress bool) {
	if !s.Asked(reply) {
		return false
	}
	s.asked, s.askFrom = nil, now
	if reply.Declined == message.NotYet {
		s.askFrom = now.Add(steady.Moment)
	}
	if reply.Declined != message.Served {
		return false
	}
	if reply.Fetch.Tips {
		return s.claim.awaits(reply.Fetch) && s.takePage(now, reply.Tips)
	}
	progress = reply.Horizon != nil && s.Archive.Expire(reply.Horizon)
	if s.lead.showing {
		return s.takeShown(reply.Batches) || progress
	}
	progress = s.takeBatches(now, from, reply.Batches, kept) || progress
	earned := !progress && s.earned(reply)
	onTheWay := s.next != reply.Fetch.After && signedlog.CompareHeads(s.next, s.wanted) < 0
	switch {
	case s.settled(s.wanted):
		s.next = signedlog.Head{}
		s.refuted = s.refuted && !progress
	case progress:
		s.refuted = false
	case !onTheWay:
		s.refuted, s.next, s.askFrom = true, signedlog.Head{}, now.Add(steady.Moment)
		s.wanted.Seq++
	}
	return progress || earned
}

// takePage reports whether there are more pages. A listing that outgrows any
// true one begins again after a pause, so the peer is never matched by it.
func (s *Source) takePage(now steady.Time, tips signedlog.Vector) (more bool) {
	more = s.claim.takePage(tips)
	switch {
	case more && after(s.claim.tips, s.claim.listed) > s.mostTips():
		s.claim.tips, s.askFrom = nil, now.Add(steady.Patience)
		s.claim.list()
		return false
	case !more && s.claim.listing && s.secondhand:
		s.askFrom = now.Add(steady.Moment)
	}
	return more
}

// ServeClaim answers a Fetch of tips with the peer's, for a process that cannot reach the peer.
func (s *Source) ServeClaim(f message.Fetch) *message.Batches {
	if s.claim.listing {
		return Decline(f, message.NotYet)
	}
	return servePage(s.claim.tips, f)
}

func (s *Source) takeBatches(now steady.Time, from message.Role, batches []*signedlog.Batch, kept func(*signedlog.Batch, signedlog.Outcome)) (progress bool) {
	steps := stepsPerReply
	for _, b := range batches {
		if b == nil || b.Head.Incarnation != s.next.Incarnation || signedlog.CompareHeads(b.Head, s.next) <= 0 {
			break
		}
		if s.Archive.Expired(b.Head) {
			s.next = b.Head // the floor has risen since the fetch was sent
			continue
		}
		if s.bars(b) {
			s.next = b.Head
			s.noteBarred(b)
			continue
		}
		done, ready := s.prepare(b, steps)
		if steps -= done; !ready {
			s.Expect(b.Head)
			return true
		}
		outcome := s.add(now, from, b, true)
		// A parent that is not held, at a number that is, proves a fork further back.
		if outcome == signedlog.Orphan && b.Parent.Seq > 0 && b.Parent.Seq <= s.Archive.Vector().Of(b.Head.Incarnation).Seq {
			s.show(b.Head)
			s.stride = min(b.Parent.Seq, 4*s.stride+4)
			s.next = signedlog.Head{Incarnation: b.Head.Incarnation, Seq: b.Head.Seq - s.stride}
			return true
		}
		if !outcome.Held() {
			break
		}
		s.next = b.Head
		if outcome.New() {
			progress = true
			kept(b, outcome)
		}
	}
	return progress
}
