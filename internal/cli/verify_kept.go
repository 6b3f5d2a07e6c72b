package cli

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"path/filepath"

	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/serve/proof"
)

// verifyKept also refuses a file that has been given the name of another action's.
func verifyKept(path string, text []byte, authority ed25519.PublicKey) (*proof.KeptVerdict, error) {
	v, err := proof.VerifyKept(text, authority)
	if named := kept.IDIn(filepath.Base(path)); err == nil && named != "" && named != v.Kept.ID {
		return nil, fmt.Errorf("its name is another action's: it holds %s, which was kept with the %s of %s at %v", v.Kept.ID, v.Action.What, v.Action.Subject, v.Action.At)
	}
	return v, err
}

func printKept(out io.Writer, v *proof.KeptVerdict) {
	a, k := v.Action, v.Kept
	if k.Served {
		fmt.Fprintf(out, "verified    the Authority served this answer at %v, %v before the action\n", k.Taken, a.At.UTC().Sub(k.Taken.UTC()))
	} else {
		fmt.Fprintf(out, "verified    the Authority signed this answer at %v, %v after the action\n", k.Taken, k.Taken.UTC().Sub(a.At.UTC()))
	}
	fmt.Fprintf(out, "action      %s\n", plain(fmt.Sprintf("%s on %s by %s at %v: %s", a.What, a.Subject, a.By, a.At, a.Comment)))
	fmt.Fprintf(out, "query       %s\n", plain(k.Query))
	fmt.Fprintf(out, "answer      %s; watermark %v\n", plain(k.String()), k.Watermark)
	if k.StandIn {
		fmt.Fprintf(out, "stand-in    this is what control %d knew, since the process that took the action gave no answer\n", *k.Control)
	}
}
