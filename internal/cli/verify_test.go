package cli

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/levee/internal/platform/files"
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

func TestVerifySpeaksForEveryFileBesideAndBelowAnExport(t *testing.T) {
	const stored = "../../testdata/export"
	for name, want := range map[string]struct {
		status int
		words  string
	}{
		".DS_Store":             {0, "cannot show that its pieces were made for one export"},
		"._readings.parquet":    {0, "._readings.parquet: no such file carries a signature"},
		".lock":                 {0, ".lock: no such file carries a signature"},
		".hidden.json":          {1, ".hidden.json is NOT verified"},
		".hidden.parquet":       {1, ".hidden.parquet is no part of the export"},
		".more/answer.json":     {1, "answer.json is NOT verified"},
		"answer.json":           {1, "answer.json is NOT verified"},
		"piece.json":            {1, "piece.json is NOT verified"},
		"public.json":           {1, "public.json is NOT verified"},
		"more/answer.json":      {1, "answer.json is NOT verified"},
		"more/readings.parquet": {1, "more is NOT verified"},
		"answer.csv":            {0, "NOT CHECKED"},
	} {
		dir := t.TempDir()
		if err := errors.Join(os.CopyFS(dir, os.DirFS(stored)), files.Write(filepath.Join(dir, name), []byte(`{"readings":[]}`))); err != nil {
			t.Fatal(err)
		}
		linking := t.TempDir()
		if err := errors.Join(os.Symlink(dir, filepath.Join(linking, "export")), os.Symlink(".", filepath.Join(linking, "circle"))); err != nil {
			t.Fatal(err)
		}
		for _, arg := range []string{dir, filepath.Join(dir, "manifest.json"), linking} {
			var out bytes.Buffer
			if status := Main([]string{"verify", arg, "--key", stored + "/public.json"}, &out, &out); status != want.status || !strings.Contains(out.String(), want.words) {
				t.Errorf("%s with %s: status %d, %s", arg, name, status, &out)
			}
		}
	}
}
