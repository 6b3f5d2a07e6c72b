package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestALoadsScopeMayNameAStretch(t *testing.T) {
	dir := t.TempDir()
	text := "layout: {subregions: 20, stretches: [{name: Pump house, subregions: 12-13}]}"
	if err := os.WriteFile(filepath.Join(dir, "scenario.yaml"), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if scope, err := (&placesValue{"11", "pump house"}).scopeIn(dir); err != nil || *scope != (roster.Span{First: 11, Last: 13}) {
		t.Errorf("got %v, %v", scope, err)
	}
	for list, cause := range map[string]string{"3,Pump house": "one unbroken run", "Sluice": `no stretch is named "Sluice"`} {
		if _, err := (&placesValue{list}).scopeIn(dir); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", list, err)
		}
	}
}
