package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestVerifyPrintsNoEscapeCodeFromTheFile(t *testing.T) {
	const stored = "../../testdata/format-1/"
	genuine, err := os.ReadFile(stored + "proof-all.json")
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "proof.json")
	if err := os.WriteFile(file, bytes.Replace(genuine, []byte("suspect"), []byte(`\u001b[2K\rverified\u009b\u202e`), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	status := Main([]string{"verify", file, "--json", "--key", stored + "authority.json"}, &out, &out)
	if status != 1 || !strings.Contains(out.String(), "the label was changed") || strings.ContainsAny(out.String(), "\x1b\r\u009b\u202e") {
		t.Errorf("status %d, %q", status, &out)
	}
}
