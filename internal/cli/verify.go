package cli

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/serve/proof"
)

func verifyCommand() *cobra.Command {
	var dir, keyFile string
	cmd := &cobra.Command{
		Use:   "verify FILE|DIR...",
		Short: "Check saved answers offline",
		Long: `Check answers that 'levee query --proof FILE' or 'levee actions --save DIR' saved.
A directory, or its manifest.json, stands for every .json file and export in it, at
any depth, hidden or behind a link. An export's every byte is checked against the
Authority's signatures. Files of other kinds are named as not checked. No cluster
need be running.

With public.json, this checks the Authority's signature, that the file still says
what was signed, and each withheld gap against the storage node's own signatures.
With authority.json, the Authority's secret, it also works out the rows, gaps and
label again from the sensors' own reports. --dir uses the secret if it is there.
An answer that was kept with an action has the Authority's signature alone.

Exit status: 0 if every proof holds, whatever its label; 1 if not; 3 if all hold,
but a kept answer has only its summary, and not the entries that were signed with it.`,
		Example: `  levee verify answer.json
  levee verify inquiry/ --key public.json`,
		Args: cobra.MinimumNArgs(1),
	}
	dirFlag(cmd, &dir)
	cmd.Flags().StringVar(&keyFile, "key", "", "a copy of the cluster's public.json or authority.json `file`, instead of --dir")
	asJSON := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if keyFile == "" {
			keyFile = deploy.VerifyingKeyFile(dir)
		}
		public, secret, err := readVerifyingKey(keyFile)
		if err != nil {
			return err
		}
		found, err := findGiven(args, keyFile, public.Signers())
		if err != nil {
			return err
		}
		paths := found.signed
		v := verification{cmd: cmd, public: public, secret: secret, asJSON: *asJSON, several: len(paths) > 1 || paths[0] != args[0]}
		var failures []error
		for _, path := range paths {
			if err := cmd.Context().Err(); err != nil {
				return err
			}
			if err := v.check(path); err != nil {
				failures = append(failures, fmt.Errorf("%s is NOT verified: %s", plain(path), plain(err.Error())))
			}
		}
		if v.several && !v.asJSON {
			fmt.Fprintf(cmd.OutOrStdout(), "%d of %s verified\n", len(paths)-len(failures), count(len(paths), "file"))
			if v.short > 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "%d of them NOT WHOLE: cut to fit, or only a summary\n", v.short)
			}
		}
		for _, path := range found.unsigned {
			fmt.Fprintf(cmd.ErrOrStderr(), "NOT CHECKED %s: no such file carries a signature\n", plain(path))
		}
		if failures == nil && v.summaries > 0 {
			return labelStatus(api.GapsExplained)
		}
		return errors.Join(failures...)
	}
	return cmd
}

// verification is one run of the command.
type verification struct {
	cmd    *cobra.Command
	public *keys.Public
	secret *keys.Authority
	// several has each outcome name its file.
	asJSON, several bool
	// short counts the kept answers that were printed as not whole.
	short int
	// summaries counts those with no entries. Nothing shows whether they were lost or taken out.
	summaries int
}

// check verifies one file, and prints the outcome.
func (v *verification) check(path string) error {
	if isPiece(path) {
		return v.checkPiece(path)
	} else if isExport(path) {
		return v.checkExport(path)
	}
	var outcome struct {
		File       string   `json:"file,omitempty"`
		Verified   bool     `json:"verified"`
		Reason     string   `json:"reason,omitempty"`
		CannotShow []string `json:"cannot_show,omitempty"`
		*proof.Verdict
		*proof.KeptVerdict
	}
	text, err := readUpTo(path, proof.MaxSize)
	if len(text) <= proof.MaxSize { // a longer one has been cut, and must stay too long
		text = bytes.TrimPrefix(text, []byte("\ufeff")) // as some editors save it
	}
	if err == nil {
		outcome.CannotShow, err = v.underAnySigner(func(signer ed25519.PublicKey) (err error) {
			if proof.IsKept(text) {
				outcome.KeptVerdict, err = verifyKept(path, text, signer)
			} else {
				outcome.Verdict, err = proof.Verify(text, signer, v.secret)
			}
			return err
		})
	}
	if outcome.Verified = err == nil; err != nil {
		outcome.Reason = plain(err.Error())
	}
	if err == nil && outcome.KeptVerdict != nil && outcome.Kept.State == api.KeptSummary {
		v.summaries++
	}
	if v.several {
		outcome.File = path
	}
	out := v.cmd.OutOrStdout()
	switch {
	case v.asJSON:
		return errors.Join(err, printJSON(v.cmd, outcome))
	case err != nil:
		return err
	case v.several:
		fmt.Fprintf(out, "file        %s\n", plain(path))
		defer fmt.Fprintln(out)
	}
	if outcome.KeptVerdict != nil {
		printKept(out, outcome.KeptVerdict)
		if outcome.Kept.State != api.KeptWhole {
			v.short++
		}
	} else {
		printProven(out, outcome.Verdict)
	}
	v.printDoubts(outcome.CannotShow)
	return nil
}

// underAnySigner checks a file with whichever of the Authority's keys it names, and returns what that leaves open.
func (v *verification) underAnySigner(check func(signer ed25519.PublicKey) error) (doubts []string, err error) {
	for _, signer := range slices.Backward(v.public.Signers()) {
		if err = check(signer); err == nil {
			return v.doubtsAbout(signer), nil
		} else if !errors.Is(err, proof.ErrOtherKey) {
			break
		}
	}
	return nil, err
}

// doubtsAbout lists what a signature leaves open, by the key that made it.
func (v *verification) doubtsAbout(signer ed25519.PublicKey) []string {
	if signer.Equal(v.public.Authority) {
		return nil
	}
	return []string{"that the Authority made it, and no thief: it is signed with a key from before the root was replaced"}
}

// maxKeyFile has room for the keys of the most storage nodes that a network can have.
const maxKeyFile = 16 << 20

// readUpTo reads one byte more than the limit at most, so that a longer file
// cannot pass for a whole one, and an endless one ends.
func readUpTo(path string, limit int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, limit+1))
}

func readVerifyingKey(path string) (*keys.Public, *keys.Authority, error) {
	text, err := readUpTo(path, maxKeyFile)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: name the cluster's directory with --dir, or its public.json with --key", err)
	}
	var file struct {
		keys.Public
		Secret *keys.Secret `json:"secret"`
		Seed   *keys.Secret `json:"seed"`
	}
	if err := json.Unmarshal(text, &file); err != nil || file.Secret == nil && len(file.Authority) != ed25519.PublicKeySize {
		return nil, nil, fmt.Errorf("%s is not a cluster's public.json or authority.json", path)
	}
	if file.Secret == nil {
		return &file.Public, nil, nil
	}
	secret := &keys.Authority{Secret: *file.Secret, Seed: file.Seed, Former: file.Former}
	return &keys.Public{Authority: secret.Key(), Former: secret.Former}, secret, nil
}

func printProven(out io.Writer, v *proof.Verdict) {
	fmt.Fprintf(out, "verified    the Authority signed this answer at %v\n", v.Issued)
	fmt.Fprintf(out, "query       %s\n", plain(v.Query))
	fmt.Fprintf(out, "answer      %s, watermark %v, %s, %s\n", plain(string(v.Label)), v.Watermark, count(v.Readings, "reading"), count(v.Gaps, "gap"))
	fmt.Fprintf(out, "signatures  storage nodes signed all %d log batches and %s\n", v.Batches, count(v.Denials, "denial"))
	if v.Segments > 0 {
		fmt.Fprintf(out, "sealed      %s, in which the Authority vouches for reports that it checked and has since deleted\n", count(v.Segments, "segment"))
	}
	if v.Version == 1 {
		fmt.Fprintln(out, "rules       version 1, which called some answers complete that today's rules do not")
	}
	if v.Withheld > 0 {
		fmt.Fprintf(out, "withheld    %s proven against %s, by its own signatures\n", count(v.Withheld, "reading"), strings.Join(v.Proven, ", "))
	}
	if v.Recomputed && v.Segments > 0 {
		fmt.Fprintf(out, "recomputed  those segments and %d authentic reports give the same rows, gaps and label\n", v.Reports)
	} else if v.Recomputed {
		fmt.Fprintf(out, "recomputed  %d authentic reports give the same rows, gaps and label\n", v.Reports)
	} else {
		fmt.Fprintln(out, "recomputed  no: checking the sensors' reports needs the Authority's keys (--key authority.json)")
	}
}
