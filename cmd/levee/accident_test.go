package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestACommandStuckInAFileObeysTheFirstSignal(t *testing.T) {
	t.Parallel()
	pipe := filepath.Join(t.TempDir(), "endless.yaml")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	c := begin(t, "scenario", "replay", pipe)
	writer, err := os.OpenFile(pipe, os.O_WRONLY, 0) // returns once the command has opened it
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	if status := c.end(syscall.SIGTERM); status != 1 || !strings.Contains(c.output.String(), "interrupted") {
		t.Fatalf("status %d: %s", status, &c.output)
	}
}
