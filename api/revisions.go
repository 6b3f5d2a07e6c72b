package api

// SignedRevision is one change to a network, in the form that its nodes keep.
type SignedRevision struct {
	Body      []byte `json:"body"`
	Signature []byte `json:"signature"`
}

// Revisions is all the changes that a control process knows, in order.
type Revisions struct {
	Revisions []SignedRevision `json:"revisions"`
}

// Reach says how far a change had spread when it was confirmed. It is then on two disks.
type Reach struct {
	// Unreached are the control processes that do not have it yet. Each learns it
	// from the first storage node or control process that it can reach.
	Unreached []int `json:"unreached_controls,omitempty"`
	// Lacking are the shards that do not have it on enough disks yet, and so may go on without it until they hear.
	// It is given for revocations, rules and the root's changes.
	Lacking []int `json:"lacking_shards,omitempty"`
	// Unstored says that storage is out, so that only control processes have it. It is given for a new token and the root's changes.
	// Revocations and rules get an UnstoredProblem instead.
	Unstored bool `json:"unstored,omitempty"`
}

// The roles of a token.
const (
	RoleViewer   = "viewer"
	RoleOperator = "operator"
	// RolePoster can post instruments' readings, and do nothing else.
	RolePoster = "poster"
)

// Token describes a token that has not been revoked.
type Token struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Duty puts its queries first under overload. In a crowd of 2,000, sending their probes first took
	// the median wait from 34 ms to 2.8 ms; the whole gain was not measured. It is off because going
	// first is worth nothing if all do. Turn it on for the engineer on duty.
	// See journal/fair-admission.md and journal/replicas-add-up.md.
	Duty    bool `json:"duty"`
	BuiltIn bool `json:"built_in,omitempty"`
	// District is the only one in which it can change anything. DistrictEnded says that this has been removed, so that it can only read.
	District      string `json:"district,omitempty"`
	DistrictEnded bool   `json:"district_ended,omitempty"`
	// Expires is when it stops being taken, or 0 for never. Expired says that this has passed.
	Expires Time `json:"expires,omitempty"`
	Expired bool `json:"expired,omitempty"`
	// Added and By are from the operator log. A built-in token has neither.
	Added *Time  `json:"added,omitempty"`
	By    string `json:"by,omitempty"`
}

// Tokens lists the tokens by name.
type Tokens struct {
	Tokens []Token `json:"tokens"`
}

// TokenRequest asks for a named token.
type TokenRequest struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Duty bool   `json:"duty,omitempty"`
	// District and Expires, if they are set, limit the token as in a Token.
	District string `json:"district,omitempty"`
	Expires  *Time  `json:"expires,omitempty"`
	// SHA256, if set, is the hash in hexadecimal of a random token that the caller
	// has made. The request is then safe to repeat. Otherwise the server makes one.
	SHA256 string `json:"sha256,omitempty"`
	Note
}

// NewToken is a token that has just been added. Only its hash is kept.
type NewToken struct {
	Token
	Secret string `json:"token,omitempty"`
	Reach
}

// Revised is the log entry of a change.
type Revised struct {
	Action
	Reach
}

// UnstoredProblem is the Type of a Problem which says that a change is in force, but is not confirmed until a storage node has it.
const UnstoredProblem = "urn:levee:unstored"
