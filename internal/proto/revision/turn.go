package revision

import (
	"crypto/rand"
	"errors"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Two amendments of one edition cannot both count, so those who make them take turns. A turn is three revisions:
//
//  1. A Claim. Its author goes on once every control process and most storage nodes have it, and have told all
//     that they know. So it has seen every amendment that was taken before.
//  2. The amendment. Its author does not keep it, and a control process takes it only while that claim is the last:
//     see Book.AddInTurn. Once one has, it is decided, and spreads like any revision.
//  3. A Settlement, once every control process and most storage nodes have the amendment. Only then is it confirmed.
//
// An amendment that was taken by one process, whose disk was then lost, can come to light after
// another of its edition. It was never settled, and so displaces none that was.
//
// A turn that changes only settings can do without some processes, so long as every shard holds its revisions: see excused.go.
//
// Growth can likewise come to light after its first period. So its claim has that period, and no answer that the growth
// would change is vouched for until the edition has been made, or every control process has been asked and the claim has lapsed.
// Its amendment is then void, unless it has been settled.

// Claim begins a turn, and ends all before it.
type Claim struct {
	// Edition is the one that its author means to make, and Replicas how many each shard would then have.
	Edition, Replicas int
	// Nonce tells apart two claims that are otherwise the same.
	Nonce string
	// From is the first period of the subregions that it would add, or 0 if it adds none.
	From roster.Period `cbor:",omitempty"`
	// OnlySettings says that it would change neither the roster nor the replicas. It may add standbys and gateways.
	OnlySettings bool `cbor:",omitempty"`
}

// NewClaim returns the change that claims the turn to make a plan.
func NewClaim(next *roster.Plan) Change {
	amendment := next.Amendments()[next.Edition()-1]
	claim := &Claim{Edition: next.Edition(), Replicas: next.Replicas, Nonce: rand.Text(), OnlySettings: amendment.Displaceable()}
	if g := amendment.Growth; g != nil && g.Subregions > 0 {
		claim.From = g.From
	}
	return Change{Claim: claim}
}

// Undecided returns the claim to add subregions that would begin first, of those that have neither
// lapsed nor had their edition made. A control process that is out of reach may have taken its amendment.
func (s *State) Undecided() (claim ID, from roster.Period) { return s.undecided, s.undecidedFrom }

func (s *State) findUndecided() {
	for _, e := range s.entries {
		c := e.Change.Claim
		open := c != nil && s.standing[e.id] != nil && c.Edition > len(s.editions) && !s.lapsed(e.id)
		if open && c.From != 0 && (s.undecidedFrom == 0 || c.From < s.undecidedFrom) {
			s.undecided, s.undecidedFrom = e.id, c.From
		}
	}
}

func (s *State) lapsed(claim ID) bool {
	return slices.ContainsFunc(s.entries, func(e entry) bool {
		return e.Change.Lapse != nil && *e.Change.Lapse == claim && s.standing[e.id] != nil
	})
}

// Voids reports whether the claim to add subregions from a period on has lapsed, and they have not been added.
func (s *State) Voids(from roster.Period) bool {
	added := func(a roster.Amendment) bool { return a.Growth != nil && a.Growth.From == from }
	return from != 0 && !slices.ContainsFunc(s.Amendments, added) && slices.ContainsFunc(s.entries, func(e entry) bool {
		return e.Change.Claim != nil && e.Change.Claim.From == from && s.lapsed(e.id)
	})
}

// Plan returns the plan that follows from the one that the caller holds, which is that itself if the revisions tell it nothing new.
// The held plan may be ahead of them, since it also comes with a machine's share. It goes back only from growth that is void.
func (s *State) Plan(held *roster.Plan) *roster.Plan {
	if ahead := held.Amendments()[min(len(s.Amendments), held.Edition()):]; len(ahead) > 0 && ahead[0].Growth != nil && s.Voids(ahead[0].Growth.From) {
		held = held.Origin()
	}
	return held.Under(s.Amendments)
}

// Amendments returns those in force.
func (b *Book) Amendments() []roster.Amendment { return b.State().Amendments }

// Turn says where an amendment belongs.
type Turn struct {
	Claim ID
	// After names the amendments before it.
	After []ID
	// Voters are the control processes that took part.
	Voters []int `cbor:",omitempty"`
}

// Settlement names amendments, from the first on, that no others can replace. Their sensors may be given keys.
type Settlement []ID

// Editions names the revisions that have the Amendments.
func (s *State) Editions() []ID { return slices.Clip(s.editions) }

// Voted reports whether a control process took part in the turn that made an edition.
func (s *State) Voted(control, edition int) bool {
	if edition < 1 || edition > len(s.editions) {
		return false
	}
	turn := s.standing[s.editions[edition-1]].Change.Turn
	return turn != nil && slices.Contains(turn.Voters, control)
}

// OpenClaim returns the last claim, unless there is none or its edition has been made.
func (s *State) OpenClaim() (ID, *Claim) {
	for _, e := range slices.Backward(s.entries) {
		if c := e.Change.Claim; c != nil && s.standing[e.id] != nil && c.Edition == len(s.editions)+1 {
			return e.id, c
		}
	}
	return ID{}, nil
}

// orderAmendments finds those that are in force: the settled ones, and then the longest run that follows from them.
// Of two as long, that of the later claim counts.
func (s *State) orderAmendments() {
	for _, e := range s.entries {
		if run := e.Change.Settle; s.standing[e.id] != nil && len(run) > len(s.editions) && s.continues(run, s.editions) {
			s.editions = slices.Clone(run)
		}
	}
	settled, bestClaim := s.editions, -1
	for _, e := range s.entries {
		t := e.Change.Turn
		if t == nil || s.lapsed(t.Claim) {
			continue
		}
		run, claim := append(slices.Clone(t.After), e.id), slices.IndexFunc(s.entries, func(e entry) bool { return e.id == t.Claim })
		better := len(run) > len(s.editions) || len(run) == len(s.editions) && claim >= bestClaim
		if better && s.continues(run, settled) {
			s.editions, bestClaim = run, claim
		}
	}
	// Networks have stored amendments that were made without a turn. Of those, the first of each edition counts.
	for _, e := range s.entries {
		if a := e.Change.Amend; a != nil && e.Change.Turn == nil && s.standing[e.id] != nil && a.Edition == len(s.editions)+1 {
			s.editions = append(s.editions, e.id)
		}
	}
	s.Settled = len(settled)
	for _, id := range s.editions {
		s.Amendments = append(s.Amendments, *s.standing[id].Change.Amend)
	}
}

// continues reports whether a run of amendments is all known, stands, and begins with another.
func (s *State) continues(run, start []ID) bool {
	for i, id := range run {
		if e := s.standing[id]; e == nil || e.Change.Amend == nil || e.Change.Amend.Edition != i+1 {
			return false
		}
	}
	return len(run) >= len(start) && slices.Equal(run[:len(start)], start)
}

// displaced reports whether a revision is an amendment whose edition another has.
func (s *State) displaced(e entry) bool {
	return e.Change.Turn != nil && !slices.Contains(s.editions, e.id)
}

// ErrOutOfTurn refuses an amendment whose claim is not the last.
var ErrOutOfTurn = errors.New("another operator is changing the plan, or has just changed it")

// AddInTurn is how an amendment first enters any book. It is refused unless its turn is still open and check passes it.
func (b *Book) AddInTurn(s Signed, check func(roster.Amendment) error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	e, err := b.Signers.open(s)
	state := b.State()
	if err != nil || state.known[e.id] {
		return err
	}
	if c := e.Change; c.Amend == nil || c.Turn == nil || c.Amend.Edition != len(c.Turn.After)+1 {
		return errors.New("the revision is not an amendment that fits its turn")
	}
	if last, open := state.OpenClaim(); open == nil || state.lapsed(last) || last != e.Change.Turn.Claim || !slices.Equal(e.Change.Turn.After, state.editions) {
		return ErrOutOfTurn
	}
	if err := check(*e.Change.Amend); err != nil {
		return err
	}
	return b.add([]Signed{s}, false)
}

// IDsOf names some revisions.
func IDsOf(revisions []Signed) []ID {
	ids := make([]ID, len(revisions))
	for i, r := range revisions {
		ids[i] = idOf(r)
	}
	return ids
}

// The paths at which the root talks with each control process during a turn.
const (
	CanvassPath = "/v1/revisions/canvass"
	ProposePath = "/v1/revisions/propose"
)

// Canvass gives a control process the root's revisions, and asks for those that are not in Have.
type Canvass struct {
	Revisions []Signed
	Have      []ID
}

// Vote is the reply to a Canvass.
type Vote struct {
	Control int
	// Life is new with each start of the process.
	Life      uint64
	Revisions []Signed
	// Storage is the nodes that have the root's revisions, and had none that this process lacks.
	Storage []int
	// Unshared is the subregions of which the process may have something that a holder lacks.
	Unshared []int
	// Kept has the digests of its kept answers, whose entries no storage node holds.
	Kept map[string][]byte
}

// Proposal asks a control process to take an amendment. Life is that of its Vote,
// since one that has started again may have lost a later claim with its disk.
type Proposal struct {
	Life      uint64
	Amendment Signed
}
