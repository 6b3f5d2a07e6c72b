package cli

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/internal/node/proof"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/keys"
)

func verifyCommand() *cobra.Command {
	var dir, keyFile string
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a saved answer offline",
		Long: `Check an answer that 'levee query --proof FILE' saved. No cluster need be running.

With public.json, this checks the Authority's signature, that the file still says
what was signed, and each withheld gap against the storage node's own signatures.
With authority.json, the Authority's secret, it also works out the rows, gaps and
label again from the sensors' own reports. --dir uses the secret if it is there.

Exit status: 0 if the proof holds, whatever its label; 1 if not.`,
		Example: `  levee verify answer.json
  levee verify answer.json --key public.json`,
		Args: cobra.ExactArgs(1),
	}
	dirFlag(cmd, &dir)
	cmd.Flags().StringVar(&keyFile, "key", "", "a copy of the cluster's public.json or authority.json `file`, instead of --dir")
	asJSON := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text, err := readUpTo(args[0], proof.MaxSize)
		if err != nil {
			return err
		}
		if keyFile == "" {
			keyFile = deploy.VerifyingKeyFile(dir)
		}
		public, secret, err := readVerifyingKey(keyFile)
		if err != nil {
			return err
		}
		verdict, err := proof.Verify(text, public, secret)
		if *asJSON {
			outcome := struct {
				Verified bool   `json:"verified"`
				Reason   string `json:"reason,omitempty"`
				*proof.Verdict
			}{Verified: err == nil, Verdict: verdict}
			if err != nil {
				outcome.Reason = plain(err.Error())
			}
			err = errors.Join(err, printJSON(cmd, outcome))
		} else if err == nil {
			printProven(cmd.OutOrStdout(), verdict)
		}
		if err != nil {
			return fmt.Errorf("%s is NOT verified: %s", args[0], plain(err.Error()))
		}
		return nil
	}
	return cmd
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

func readVerifyingKey(path string) (ed25519.PublicKey, *keys.Authority, error) {
	text, err := readUpTo(path, maxKeyFile)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: name the cluster's directory with --dir, or its public.json with --key", err)
	}
	var file struct {
		keys.Public
		Secret *keys.Secret `json:"secret"`
	}
	if err := json.Unmarshal(text, &file); err != nil || file.Secret == nil && len(file.Authority) != ed25519.PublicKeySize {
		return nil, nil, fmt.Errorf("%s is not a cluster's public.json or authority.json", path)
	}
	if file.Secret == nil {
		return file.Authority, nil, nil
	}
	secret := &keys.Authority{Secret: *file.Secret}
	return ed25519.PublicKey(secret.Signer()[ed25519.SeedSize:]), secret, nil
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
