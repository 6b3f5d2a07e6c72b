package cli

import (
	"os"
	"strings"
	"testing"
)

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	const stored = "../../testdata/export"
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()
	var said strings.Builder
	if status := Main([]string{"verify", stored, "--key", stored + "/public.json"}, full, &said); status != 1 || !strings.Contains(said.String(), "no space left") {
		t.Errorf("status %d: %s", status, &said)
	}
}
