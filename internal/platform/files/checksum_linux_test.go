package files

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFileThatIsReplacedWhileItIsReadIsNotDamaged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "network.json")
	// A pipe holds the reader between the file and its checksum.
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	var got int
	read := make(chan error, 1)
	go func() { read <- ReadChecked(path, &got) }()
	old, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := old.WriteString("1\n"); err != nil {
		t.Fatal(err)
	}
	if err := RewriteChecked(path, 2); err != nil {
		t.Fatal(err)
	}
	if err := old.Close(); err != nil {
		t.Fatal(err)
	}
	if err := <-read; err != nil || got != 2 {
		t.Errorf("got %d, %v", got, err)
	}
}
