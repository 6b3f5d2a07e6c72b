package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/levee/internal/judge/check"
)

// playDrill requires that no promise is broken, and reports whether the load met a row, a lie and a dead node.
func playDrill(t *testing.T) (dir, output string, metAll bool) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "d")
	output = levee(t, 0, "bench", "testdata/drill.yaml", "--acknowledge", "--warmup", "0s", "--for", "20s", "--dir", dir)
	if strings.Contains(output, "has stopped") || strings.Contains(output, "the scenario's") {
		t.Errorf("a process crashed or a fault failed:\n%s", output)
	}
	var result check.Result
	if err := json.Unmarshal([]byte(levee(t, 0, "check", dir, "--json")), &result); err != nil {
		t.Fatal(err)
	}
	return dir, output, result.Rows > 0 && result.Withheld > 0 && result.PartsWhileDown > 0
}

func TestTheDrillKeepsEveryPromiseUnderLoad(t *testing.T) {
	t.Parallel()
	// Every drill must keep every promise. On a starved machine the faults can pass before a query has met them,
	// and such a drill, which says so of itself, is not enough.
	dir, output, metAll := playDrill(t)
	for played := 1; !metAll && played < 3 && strings.Contains(output, "guard MISSED    simulator lag"); played++ {
		dir, output, metAll = playDrill(t)
	}
	if !metAll {
		t.Errorf("the load met no row, no lie or no dead node:\n%s", output)
	}

	// With one subregion's values changed in the truth, the same answers are forged.
	logs, _ := filepath.Glob(filepath.Join(dir, "truth", "*.jsonl"))
	for _, path := range logs {
		text, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, regexp.MustCompile(`"value":[\d.]+,"subregion":1\b`).ReplaceAll(text, []byte(`"value":-1,"subregion":1`)), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if output := levee(t, 3, "check", dir); !strings.Contains(output, "promise 2") {
		t.Errorf("changed values went unnoticed:\n%s", output)
	}
}
