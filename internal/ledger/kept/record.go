package kept

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

const (
	// Within is how soon after its action an answer must be taken. A later one is not what was known.
	Within = 10 * time.Second
	// kind differs from every other that the Authority signs.
	kind   = 'K'
	idTime = "20060102T150405.000Z"
)

var idForm = regexp.MustCompile(`^\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{12}`)

// IDOf returns the id for an action that has none. Ids sort by time.
func IDOf(a api.Action) string {
	sum := sha256.Sum256(codec.Encode(a))
	return fmt.Sprintf("%s-%x", a.At.UTC().Format(idTime), sum[:6])
}

// IDIn returns the id with which a text begins, or "".
func IDIn(text string) string { return idForm.FindString(text) }

// TimeOf returns the date of an id's action.
func TimeOf(id string) (api.Time, error) {
	if id != "" && IDIn(id) == id {
		if at, err := time.Parse(idTime, id[:len(idTime)]); err == nil {
			return api.TimeOf(at), nil
		}
	}
	return 0, fmt.Errorf("%.60q is not the id of a kept answer: give the field kept of an action in the operator log", id)
}

// Order is what is to be kept.
type Order struct {
	Action api.Action
	// Shards are those that log the action.
	Shards []int
	// Query is in its URL form.
	Query string
	// Taker is the control process that took the action.
	Taker int
	// Shown is as in api.Kept.
	Shown *api.ShownAnswer `json:",omitempty"`
	// Brief asks for no rows, so that a process which has no time for queries still answers.
	Brief bool `json:"-"`
}

// Head is what the Authority signs. It is a stored format.
type Head struct {
	Action api.Action `cbor:"1,keyasint"`
	Kept   api.Kept   `cbor:"2,keyasint"`
	// Body is the SHA-256 of the Record's, unless the State is failed.
	Body []byte `cbor:"3,keyasint,omitempty"`
}

// Record is a signed Head and the packed answer. Storage nodes hold the first alone.
type Record struct {
	Head codec.Signed
	Body []byte `json:",omitempty"`
}

// Signer makes one control process's records.
type Signer struct {
	Key     ed25519.PrivateKey
	Control int
	// Former has the keys that signed before the root was last replaced.
	Former []ed25519.PublicKey
}

func (s Signer) head(o Order, taken api.Time) Head {
	return Head{Action: o.Action, Kept: api.Kept{ID: o.Action.Kept, Query: o.Query, Taken: taken, Control: &s.Control, StandIn: s.Control != o.Taker, Shown: o.Shown}}
}

// Failure returns the record that no answer could be had.
func (s Signer) Failure(o Order, now api.Time, cause error) Record {
	h := s.head(o, now)
	h.Kept.State, h.Kept.Reason = api.KeptFailed, fmt.Sprintf("%.300s", cause.Error())
	return Record{Head: codec.Sign(s.Key, kind, h)}
}

// Answer returns the record of a concluded answer, or if that came too late, a Failure with its label and counts.
// Rows that it has only tallied count as left out.
func (s Signer) Answer(o Order, taken api.Time, a *api.Answer) Record {
	h := s.head(o, taken)
	if after := taken.UTC().Sub(o.Action.At.UTC()); after.Abs() > Within {
		had := countsWithTallies(a)
		h.Kept.State, h.Kept.Late = api.KeptFailed, &api.ShownAnswer{Label: a.Label, Had: had}
		h.Kept.Reason = fmt.Sprintf("the answer is dated %v from the action, so it may not be what was known; it was %s, %v", after, a.Label, had)
		return Record{Head: codec.Sign(s.Key, kind, h)}
	}
	body, err := packAndDescribe(a, &h.Kept)
	if err != nil {
		return s.Failure(o, taken, err)
	}
	if h.Kept.State == api.KeptCut && o.Brief {
		h.Kept.Reason = "the control center had no time to list the readings"
	}
	sum := sha256.Sum256(body)
	h.Body = sum[:]
	return Record{codec.Sign(s.Key, kind, h), body}
}

func countsWithTallies(a *api.Answer) api.EntryCounts {
	had := countsOf(a)
	for _, t := range a.Tallies {
		had.Readings += t.Readings
	}
	return had
}

// packAndDescribe returns as much of an answer as fits, and sets the state, label, watermark and counts of k.
func packAndDescribe(a *api.Answer, k *api.Kept) (body []byte, err error) {
	body, fitted, err := fit(a)
	if err != nil {
		return nil, err
	}
	had := countsWithTallies(a)
	k.State, k.Label, k.Watermark, k.Had = api.KeptWhole, a.Label, a.Watermark, &had
	if fitted != had {
		k.State = api.KeptCut
		k.LeftOut = &api.EntryCounts{Readings: had.Readings - fitted.Readings, Gaps: had.Gaps - fitted.Gaps, Pending: had.Pending - fitted.Pending}
	}
	return body, nil
}

// Check must have passed any record that comes from another process or from a file.
func (r Record) Check(authority ed25519.PublicKey, former ...ed25519.PublicKey) error {
	var h Head
	if !r.Head.By(r.SignerAmong(authority, former...)) || r.Head.Peek(kind, &h) != nil {
		return errors.New("the Authority's signature does not match: the signed statement was changed")
	}
	if sum := sha256.Sum256(r.Body); len(r.Body) > 0 && !bytes.Equal(sum[:], h.Body) {
		return errors.New("the entries are not those that the Authority signed")
	}
	_, err := TimeOf(h.Kept.ID)
	return err
}

// SignerAmong returns the former key of the Authority that signed the record, or else the present one.
func (r Record) SignerAmong(authority ed25519.PublicKey, former ...ed25519.PublicKey) ed25519.PublicKey {
	if i := slices.IndexFunc(former, r.Head.By); i >= 0 {
		return former[i]
	}
	return authority
}

// Open returns the head of a checked record, with the state that fits what there is of it.
func (r Record) Open() Head { return openHead(r.Head, len(r.Body) > 0) }

func openHead(signed codec.Signed, hasBody bool) (h Head) {
	if err := signed.Peek(kind, &h); err != nil {
		panic(fmt.Errorf("a kept answer that the Authority signed cannot be read: %w", err))
	}
	if !hasBody && h.Kept.State.HasEntries() {
		h.Kept.State = api.KeptSummary
	}
	return h
}

// worth orders the records of one id: entries are best, then a summary, then a late one, and of two alike the taker's own.
func worth(k api.Kept) (n int) {
	for _, good := range [...]bool{k.State.HasEntries(), k.State.Signed(), k.Late != nil, !k.StandIn} {
		if n *= 2; good {
			n++
		}
	}
	return n
}

// Better reports whether one description of an id is worth more than another.
func Better(k, other api.Kept) bool {
	return k.State != api.KeptMissing && (other.State == api.KeptMissing || worth(k) > worth(other))
}

func (e entry) beats(old entry) bool {
	if old == nil || bytes.Equal(e[1:], old[1:]) { // as for each head that a start reads again
		return old == nil || e[0] > old[0]
	}
	return cmp.Or(cmp.Compare(worth(e.kept()), worth(old.kept())), bytes.Compare(old, e)) > 0
}
