package deploy

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/message"
)

func TestAShareWritesOnlyInTheFoldersOfProcesses(t *testing.T) {
	ca, _ := transport.NewCA()
	id, err := ca.Issue(message.Addr{Role: "../elsewhere"})
	if err != nil {
		t.Fatal(err)
	}
	parent := t.TempDir()
	d := &Directory{Path: filepath.Join(parent, "share"), manifest: manifest{Era: 1}}
	_, err = d.Install(Update{Era: 1, Keys: []Keys{{Identity: id}}})
	if written, _ := os.ReadDir(parent); err == nil || len(written) > 0 {
		t.Errorf("it gives %v, and writes %v", err, written)
	}
}
