package proof

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
)

const keptVersion = 1

// KeptVerdict is what a sound file of a kept answer says.
type KeptVerdict struct {
	Action api.Action `json:"action"`
	Kept   api.Kept   `json:"kept"`
}

// keptFile is an ordinary answer with more fields, if that is whole. One that was cut is
// under another name, so that no program takes it for an answer and believes its label.
type keptFile struct {
	KeptVerdict
	*api.Answer
	Excerpt *api.Answer `json:"excerpt,omitempty"`
	Proof   struct {
		Version   int    `json:"kept_version"`
		Authority []byte `json:"authority"`
		Signed    []byte `json:"signed"`
		Entries   []byte `json:"entries,omitempty"`
	} `json:"proof"`
}

func keptFileOf(r kept.Record, authority ed25519.PublicKey) (f keptFile, err error) {
	h := r.Open()
	f.KeptVerdict = KeptVerdict{h.Action, h.Kept}
	f.Proof.Version, f.Proof.Authority, f.Proof.Signed, f.Proof.Entries = keptVersion, authority, r.Head, r.Body
	switch h.Kept.State {
	case api.KeptWhole:
		f.Answer, err = r.Answer()
	case api.KeptCut:
		f.Excerpt, err = r.Answer()
	}
	return f, err
}

// KeptText returns the file of a checked record.
func KeptText(r kept.Record, authority ed25519.PublicKey) ([]byte, error) {
	f, err := keptFileOf(r, authority)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(f)
	return append(text, '\n'), err
}

// IsKept reports whether a text is for VerifyKept, and not for Verify. It need not be whole.
func IsKept(text []byte) bool {
	return bytes.Contains(text, []byte(`"kept_version"`)) || bytes.HasPrefix(text, []byte(`{"action"`))
}

// VerifyKept checks that a file shows just what the Authority signed: an answer, when it was taken, and the action that it goes with.
func VerifyKept(content []byte, authority ed25519.PublicKey) (*KeptVerdict, error) {
	const depth = -1 // an excerpt lies one deeper than an answer
	var f keptFile
	fields, err := decodeStrictly(content, depth, &f)
	switch {
	case err != nil:
		return nil, err
	case f.Proof.Version != keptVersion:
		return nil, fmt.Errorf("the kept answer has format %d, and this program reads %d", f.Proof.Version, keptVersion)
	case !bytes.Equal(f.Proof.Authority, authority):
		return nil, ErrOtherKey
	}
	r := kept.Record{Head: f.Proof.Signed, Body: f.Proof.Entries}
	if err := r.Check(authority); err != nil {
		return nil, err
	}
	signed, err := keptFileOf(r, authority)
	if err != nil {
		return nil, err
	}
	verdict := signed.KeptVerdict
	if f.Kept.Shown == nil { // release 0.5.0 writes the file without it. The verdict still tells it
		signed.Kept.Shown = nil
	}
	c := comparison{claim: "the file", source: "the signed answer", ordered: true}
	if err := cmp.Or(c.field("action", text(f.Action), text(signed.Action)), c.field("description", text(f.Kept), text(signed.Kept))); err != nil {
		return nil, err
	}
	switch shown, known := cmp.Or(f.Answer, f.Excerpt), cmp.Or(signed.Answer, signed.Excerpt); {
	case !signed.Kept.State.Signed():
		return nil, fmt.Errorf("no answer was kept: %s", signed.Kept.Reason)
	case (f.Answer == nil) != (signed.Answer == nil) || (f.Excerpt == nil) != (signed.Excerpt == nil):
		return nil, fmt.Errorf("the file's form was changed: what the Authority signed is %q", signed.Kept.State)
	case known != nil:
		if err := c.answers(shown, known); err != nil {
			return nil, err
		}
	}
	if original := []byte(text(signed)); !bytes.Equal(bytes.TrimSpace(content), original) {
		if known, err := checkText(original, depth); err != nil || !maps.Equal(fields, known) {
			return nil, cmp.Or(err, errors.New("a field was added, removed or made null"))
		}
	}
	return &verdict, nil
}
