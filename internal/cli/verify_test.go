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

func TestVerifyChecksEveryFileOfADirectory(t *testing.T) {
	const stored = "../../testdata/format-1/"
	dir := t.TempDir()
	verify := func(wantStatus int, want string, args ...string) {
		t.Helper()
		var out bytes.Buffer
		if status := Main(append([]string{"verify", "--key", filepath.Join(dir, "key.json")}, args...), &out, &out); status != wantStatus || !strings.Contains(out.String(), want) {
			t.Errorf("%v: status %d, %s", args, status, &out)
		}
	}
	save := func(name, from, label string) {
		text, err := os.ReadFile(stored + from)
		if err != nil || os.WriteFile(filepath.Join(dir, name), bytes.Replace(text, []byte("suspect"), []byte(label), 1), 0o600) != nil {
			t.Fatal("cannot save ", name)
		}
	}
	save("key.json", "authority.json", "")
	verify(1, "has no saved answer", dir)
	save("b.json", "proof-all.json", "suspect")
	verify(0, "2 of 2 files verified", dir, stored+"proof-all.json")
	save("a.json", "proof-all.json", "complete")
	verify(1, "1 of 2 files verified", dir)
	verify(1, `a.json is NOT verified: the label was changed`, dir, "--json")
}
