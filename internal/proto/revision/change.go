package revision

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Change is what a revision does. It is a stored format.
type Change struct {
	Rekey   *Rekey     `cbor:"1,keyasint,omitempty"`
	Rotate  []Rotate   `cbor:"2,keyasint,omitempty"`
	Place   *Placement `cbor:"3,keyasint,omitempty"`
	Restore *Restore   `cbor:"4,keyasint,omitempty"`
	// Amend needs the root, since it can have data deleted, and says who belongs to the network.
	Amend *roster.Amendment `cbor:"5,keyasint,omitempty"`
	// Claim, Turn and Settle put amendments in order. Turn comes with Amend.
	Claim  *Claim     `cbor:"6,keyasint,omitempty"`
	Turn   *Turn      `cbor:"7,keyasint,omitempty"`
	Settle Settlement `cbor:"8,keyasint,omitempty"`
	// Keyless comes with a Settle that is too late for some growth's first period.
	Keyless *Keyless `cbor:"15,keyasint,omitempty"`
	// BackupDate needs the root, since it lets answers be complete.
	BackupDate *BackupDate `cbor:"16,keyasint,omitempty"`
	// Lapse names a claim whose growth no control process has taken, or still can.
	Lapse *ID `cbor:"14,keyasint,omitempty"`

	Pin      *Pin   `cbor:"10,keyasint,omitempty"`
	AddToken *Token `cbor:"11,keyasint,omitempty"`
	// AddLimitedToken is a kind of its own, so that release 0.6.0 does not take such a token for a full one: see NewToken.
	AddLimitedToken *Token `cbor:"17,keyasint,omitempty"`
	// RevokeToken ends the tokens of that name that have no higher number than this revision.
	RevokeToken  string      `cbor:"12,keyasint,omitempty"`
	RevokeSensor *Revocation `cbor:"13,keyasint,omitempty"`
	Rules        *Rules      `cbor:"20,keyasint,omitempty"`
	// DistrictRules is a kind of its own, so that release 0.6.0 does not take them for the network's: see NewRules.
	DistrictRules *Rules   `cbor:"23,keyasint,omitempty"`
	Webhook       *Webhook `cbor:"21,keyasint,omitempty"`
	// IgnoredWebhook is a sealed address that a machine has had without giving an order.
	IgnoredWebhook []byte `cbor:"22,keyasint,omitempty"`

	// Instruments is an edit to those that are declared: see InstrumentEdits.
	Instruments []byte `cbor:"24,keyasint,omitempty"`

	// Undated says that no checked clock gave the date of a change that ends tokens. A Dating then does.
	Undated bool    `cbor:"30,keyasint,omitempty"`
	Dating  *Dating `cbor:"31,keyasint,omitempty"`

	Standby *Standby `cbor:"40,keyasint,omitempty"`

	// Replacement comes with a Rotate of both built-in tokens.
	Replacement *Replacement `cbor:"50,keyasint,omitempty"`

	// By is the token that asked for it, if one did.
	By *Bearer `cbor:"9,keyasint,omitempty"`
}

func (c *Change) needsRoot() bool {
	return c.Rekey != nil || c.Rotate != nil || c.Place != nil || c.Restore != nil || c.Amend != nil ||
		c.Claim != nil || c.Turn != nil || c.Settle != nil || c.Keyless != nil || c.BackupDate != nil || c.Replacement != nil
}

// Process names a storage node or a control process.
type Process struct {
	Role  string
	Index int
}

func (p Process) String() string { return fmt.Sprintf("%s %d", p.Role, p.Index) }

// Rekey gives a process its next generation of keys, and refuses all before.
// Keys follow from the root and the generation, so two operators who rekey one
// process at once make the same change.
type Rekey struct {
	Who        Process
	Generation int
	// Key checks a storage node's signatures.
	Key ed25519.PublicKey `cbor:",omitempty"`
}

// NewRekey returns the change that takes a process to a generation.
func NewRekey(root keys.Root, who Process, generation int) Change {
	k := &Rekey{Who: who, Generation: generation}
	if who.Role == "storage" {
		k.Key = root.Signer(who.Index, generation).Public().(ed25519.PublicKey)
	}
	return Change{Rekey: k}
}

// Pin is batches under a storage node's former keys that the control center
// has seen, and so that count. Pins add up.
type Pin struct {
	Subregion int
	// Generation is the node's when the pin was made.
	Generation int
	Heads      signedlog.Vector
	// Backups had stopped taking such batches, and all that they held is within Heads.
	Backups []int
}

// TokenHash is all that is kept of a token. Tokens are random, so it needs no salt.
type TokenHash [sha256.Size]byte

// HashOf returns a token's hash.
func HashOf(token string) TokenHash { return sha256.Sum256([]byte(token)) }

// Token is a named token.
type Token struct {
	Name           string
	Hash           TokenHash
	Operator, Duty bool
	// District, unless it is none, is the only one in which the token can change anything.
	District roster.DistrictID `cbor:",omitzero"`
	// Expires is when it stops being taken, or 0 for never.
	Expires api.Time `cbor:",omitempty"`
	// Poster can post instruments' readings, and do nothing else.
	Poster bool `cbor:",omitempty"`
}

// NewToken returns the change that adds a token.
func NewToken(t Token) Change {
	if t.District.None() && t.Expires == 0 && !t.Poster {
		return Change{AddToken: &t}
	}
	return Change{AddLimitedToken: &t}
}

// addedToken returns the token that a change adds, or nil.
func (c *Change) addedToken() *Token { return cmp.Or(c.AddToken, c.AddLimitedToken) }

// The names of the built-in tokens.
const (
	OperatorToken = "operator"
	ViewerToken   = "viewer"
)

// Rotate replaces a built-in token. The highest generation counts.
type Rotate struct {
	Name       string
	Generation int
	Hash       TokenHash
}

// NewRotate returns the next generation of a built-in token.
func NewRotate(s *State, root keys.Root, name string) Rotate {
	next := s.Era.After(s.Rotated[name].Generation)
	return Rotate{Name: name, Generation: next, Hash: HashOf(root.Token(name, next))}
}

// Revocation ends a sensor's service for good. Several of one sensor add up.
type Revocation struct {
	Sensor roster.SensorID
	// First is the first slot that it excuses, or roster.MaxPeriods if it leaves that to a later one.
	First roster.Period
	// Logged is how far each log, by subregion, had been read. What the sensor
	// claims in later batches is ignored.
	Logged map[int]signedlog.Vector
}

// UnmarshalCBOR takes the MaxPeriods of earlier releases, which is roster.NarrowPeriods, for today's.
func (r *Revocation) UnmarshalCBOR(item []byte) error {
	type plain Revocation
	err := codec.Decode(item, (*plain)(r))
	if r.First == roster.NarrowPeriods {
		r.First = roster.MaxPeriods
	}
	return err
}

// ExcuseFrom sets First. One period cannot be stored, so the next stands for it.
func (r *Revocation) ExcuseFrom(first roster.Period) {
	if r.First = first; first == roster.NarrowPeriods {
		r.First++
	}
}

// Excuses reports whether it excuses any slot.
func (r Revocation) Excuses() bool { return r.First < roster.MaxPeriods }

// Rules replaces the danger rules of the network, or of one district. The last by Rank, and then in the revisions' order, counts.
type Rules struct {
	// District is none for the network's.
	District roster.DistrictID `cbor:",omitzero"`
	// List is empty for the default rules, or in a district for the network's.
	List []api.Rule
	// Literal says that a list of subregions means just those. Without it, one may stand for all that there were.
	Literal bool `cbor:",omitempty"`
	// Chosen says that the list is meant as it is, even if it is just the default rules of an earlier release.
	Chosen bool `cbor:",omitempty"`
	// Rank is when they were applied, or just after all that their author knew if that is later. Earlier releases left it at 0.
	Rank api.Time `cbor:",omitempty"`
	// Once says that they count only as their request's first try. Earlier releases left it unset, and every try of theirs counts.
	Once bool `cbor:",omitempty"`
}
