// Package manifest signs the pieces of an export, and checks a saved one offline.
//
// Invariants:
//   - A control process signs only files that it has written itself.
//   - The first piece fixes the window and the subregions, and the others must cover those exactly once.
//     So an export with a piece left out, or given twice, does not verify.
//   - Every piece is signed with its export's id, so that of another export does not verify either.
//   - Alarms speak only for the readings that were signed before them.
package manifest

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

const (
	version = 1
	// kindPiece differs from every other kind that the Authority signs.
	kindPiece = 'E'
)

// Kinds are the kinds of sensors' reading, which every export has.
var Kinds = slices.Sorted(maps.Keys(api.Units))

// KindsOf returns those that an export must cover, given some of its pieces.
func KindsOf(pieces []api.ExportPiece) []string {
	if slices.ContainsFunc(pieces, func(p api.ExportPiece) bool { return p.Instruments || p.Kind == api.InstrumentsKind }) {
		return append(slices.Clip(Kinds), api.InstrumentsKind)
	}
	return Kinds
}

func signedText(p api.ExportPiece) []byte {
	p.Signature = nil
	text, _ := json.Marshal(p) // no field can fail
	return text
}

// Sign sets a piece's Authority and Signature.
func Sign(p *api.ExportPiece, key ed25519.PrivateKey) {
	p.Authority = key[ed25519.SeedSize:]
	signed := codec.Sign(key, kindPiece, signedText(*p))
	p.Signature = signed[len(signed)-ed25519.SignatureSize:]
}

func checkSignature(p api.ExportPiece, signers ...ed25519.PublicKey) error {
	if !slices.ContainsFunc(signers, func(key ed25519.PublicKey) bool { return bytes.Equal(p.Authority, key) }) {
		return errors.New("the export is signed with another key than this Authority's: is it from another cluster?")
	}
	if len(p.Signature) != ed25519.SignatureSize || !codec.Assemble(kindPiece, signedText(p), p.Signature).By(p.Authority) {
		return fmt.Errorf("the Authority's signature does not match: the manifest's entry for %s from %v was changed", cmp.Or(p.Kind, "alarms and actions"), p.From)
	}
	return nil
}

// Intact reports whether a piece is as it was signed, by whatever key it names. Release 0.5.0 drops the id
// of the pieces in an export that it finishes, after which they are not.
func Intact(p api.ExportPiece) bool {
	return len(p.Authority) == ed25519.PublicKeySize && checkSignature(p, p.Authority) == nil
}

// Worst is Label.Worse, where an empty label counts for nothing.
func Worst(a, b api.Label) api.Label { return cmp.Or(a, b).Worse(b) }

// Of returns the manifest of some pieces, if they make up a whole export.
func Of(pieces []api.ExportPiece) (*api.Manifest, error) {
	pieces = slices.SortedFunc(slices.Values(pieces), func(a, b api.ExportPiece) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.From, b.From), cmp.Compare(a.Subregions, b.Subregions))
	})
	if len(pieces) == 0 || pieces[0].Kind != "" {
		return nil, errors.New("the manifest lacks the alarms and the operator log")
	}
	head := pieces[0]
	m := &api.Manifest{Version: version, Network: head.Network, From: head.From, To: head.To, Subregions: head.Subregions,
		Unreachable: head.Unreachable, Rows: map[string]int{}, Pieces: pieces}
	for _, p := range pieces {
		if p.Network != m.Network {
			return nil, fmt.Errorf("the pieces are of two networks, %s and %s", m.Network, p.Network)
		}
		if p.Export != head.Export {
			return nil, fmt.Errorf("the alarms and the operator log belong to another export than the %s readings from %v", p.Kind, p.From)
		}
		if p.Export != "" && p.Issued > head.Issued { // a manifest of 0.5.0 does not list them
			later, _ := api.ParseSubregions(p.Subregions) // checkCover refuses bad ones
			m.Unreachable = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Unreachable, later))))
		}
		m.Label = Worst(m.Label, p.Label)
		for _, f := range p.Files {
			m.Rows[f.Table] += f.Rows
		}
	}
	m.Label = cmp.Or(m.Label, api.Unavailable)
	return m, checkCover(head, pieces[1:])
}

// checkCover takes pieces that are in order of time.
func checkCover(head api.ExportPiece, pieces []api.ExportPiece) error {
	type lane struct {
		kind      string
		subregion int
	}
	all, err := api.ParseSubregions(head.Subregions)
	if err != nil {
		return err
	}
	var lanes []lane
	reached := map[lane]api.Time{}
	for _, kind := range KindsOf(append(slices.Clip(pieces), head)) {
		for _, s := range all {
			lanes, reached[lane{kind, s}] = append(lanes, lane{kind, s}), head.From
		}
	}
	lacks := func(l lane, until api.Time) error {
		return fmt.Errorf("the manifest lacks the %s readings of subregion %d from %v to %v", l.kind, l.subregion, reached[l], until)
	}
	for _, p := range pieces {
		some, err := api.ParseSubregions(p.Subregions)
		if err != nil {
			return err
		}
		for _, s := range some {
			l := lane{p.Kind, s}
			if from, wanted := reached[l]; !wanted || p.From < from || p.To > head.To {
				return fmt.Errorf("the piece from %v for subregions %s is there twice, or belongs to another export", p.From, p.Subregions)
			} else if p.From > from {
				return lacks(l, p.From)
			}
			reached[l] = p.To
		}
	}
	for _, l := range lanes {
		if reached[l] < head.To {
			return lacks(l, head.To)
		}
	}
	return nil
}
