package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/levee/internal/ops/deploy"
)

func anEmptyReplicaCopiesItsTwin(t *testing.T) {
	underLoad(t, func(r running) {
		logged := func(control, words string, times int) {
			t.Helper()
			eventually(t, "control "+control+" say: "+words, func() bool {
				log, _ := os.ReadFile(filepath.Join(r.dir, "control", control, deploy.LogFile))
				return strings.Count(string(log), `msg="`+words) == times
			})
		}
		before := r.awaitComplete()
		r.fault("wipe control 0")
		r.fault("restart control 0")
		logged("0", "copied a replica's store", 1)
		logged("0", "caught up", 2)
		r.fault("wipe control 1")
		r.requireRows(before)

		r.fault("pause control 0")
		r.fault("restart control 1")
		logged("1", "caught up", 2)
		r.fault("kill control 0")
		r.requireRows(before)
	})
}
