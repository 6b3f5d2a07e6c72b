package cli

import (
	"errors"
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export/manifest"
)

// exportOutcome is what --json prints for an export, or for one piece.
type exportOutcome struct {
	File       string           `json:"file"`
	Verified   bool             `json:"verified"`
	Reason     string           `json:"reason,omitempty"`
	CannotShow []string         `json:"cannot_show,omitempty"`
	Piece      *api.ExportPiece `json:"piece,omitempty"`
	*api.Manifest
}

func (v *verification) printOutcome(outcome exportOutcome, err error) error {
	if outcome.Verified = err == nil; err != nil {
		outcome.Reason = plain(err.Error())
	}
	return errors.Join(err, printJSON(v.cmd, outcome))
}

func (v *verification) checkExport(dir string) error {
	m, err := manifest.Verify(dir, v.public.Signers()...)
	doubts := cannotShow(m)
	if m != nil {
		for _, p := range m.Pieces {
			doubts = slices.Compact(append(doubts, v.doubtsAbout(p.Authority)...))
		}
	}
	if v.asJSON {
		return v.printOutcome(exportOutcome{File: dir, Manifest: m, CannotShow: doubts}, err)
	} else if err != nil {
		return err
	}
	out := v.cmd.OutOrStdout()
	fmt.Fprintf(out, "verified    the Authority signed every Parquet file in %s, and none is missing\n", plain(dir))
	printExport(out, m)
	v.printDoubts(doubts)
	return nil
}

// cannotShow lists what the signatures of an export with no id leave open.
func cannotShow(m *api.Manifest) (doubts []string) {
	if m == nil || m.Pieces[0].Export != "" {
		return nil
	}
	doubts = []string{"that its pieces were made for one export, or that its alarms follow from all its readings: it has no id, as in release 0.5.0"}
	if signed := m.Pieces[0].Issued; signed < m.To {
		doubts = append(doubts, fmt.Sprintf("any alarm or action after %v, when those were signed", signed))
	}
	return doubts
}

// checkPiece is for a folder with one piece, as mending sets them aside.
func (v *verification) checkPiece(dir string) error {
	p, err := manifest.VerifyPiece(dir, v.public.Signers()...)
	var doubts []string
	if err == nil {
		doubts = v.doubtsAbout(p.Authority)
		for _, name := range manifest.Lacking(dir, p) {
			doubts = append(doubts, fmt.Sprintf("what %s had, which was signed with them and is not there", plain(name)))
		}
	}
	if v.asJSON {
		return v.printOutcome(exportOutcome{File: dir, Piece: p, CannotShow: doubts}, err)
	} else if err != nil {
		return err
	}
	fmt.Fprintf(v.cmd.OutOrStdout(), "verified    the Authority signed the files in %s at %v. They are one piece, and no whole export\n", plain(dir), p.Issued)
	v.printDoubts(doubts)
	return nil
}

func (v *verification) printDoubts(doubts []string) {
	for _, doubt := range doubts {
		fmt.Fprintf(v.cmd.OutOrStdout(), "cannot show %s\n", doubt)
	}
}
