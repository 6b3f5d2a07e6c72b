package pebbledisk

import (
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
)

func TestTheWatchForASlowDiskDoesNotWaitForTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, stuck := io.Pipe()
		defer log.Close()
		store{log: slog.New(slog.NewTextHandler(stuck, nil))}.options().EventListener.DiskSlow(pebble.DiskSlowInfo{})
		if n, _ := log.Read(make([]byte, 1)); n == 0 {
			t.Error("nothing is logged")
		}
	})
}
