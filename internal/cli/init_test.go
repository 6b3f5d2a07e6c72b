package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInitNamesTheMachinesThatItLeavesIdle(t *testing.T) {
	hosts := filepath.Join(t.TempDir(), "hosts")
	const text = "a a control\nb b control\nc c control\neast east storage,radio,sensors\nwest west storage\n"
	if err := os.WriteFile(hosts, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	for replicas, idle := range map[string]bool{"2": true, "3": false} {
		var out strings.Builder
		status := Main([]string{"init", "calm", "--subregions", "2", "--set", "replicas=" + replicas, "--hosts", hosts, "--shares=false", "--dir", t.TempDir()}, &out, &out)
		if status != 0 || strings.Contains(out.String(), "No control process runs on c:") != idle || strings.Count(out.String(), "runs on") > 1 {
			t.Errorf("with %s replicas: %s", replicas, &out)
		}
	}
}
