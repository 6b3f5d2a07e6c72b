package main

import (
	"strings"
	"testing"
)

func TestALockoutFromAnOlderCopyIsNotConfirmedIfItReplacesNothing(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	older := r.secondAuthority()
	levee(t, 0, "tokens", "rotate", "operator", "--dir", r.dir)
	levee(t, 0, "rekey", "storage", "1", "--dir", r.dir)
	stolen := r.info().Token

	r.bothControls("kill")
	levee(t, 1, "tokens", "rotate", "operator", "--dir", older)
	levee(t, 1, "rekey", "storage", "1", "--dir", older)
	r.bothControls("restart")
	eventually(t, "the word that neither has replaced anything", func() bool {
		out := levee(t, 1, "revisions", "publish", "--dir", older)
		return strings.Contains(out, "give 'levee tokens rotate operator' again") && strings.Contains(out, "give 'levee rekey storage 1' again")
	})

	eventually(t, "both given again", func() bool {
		<-begin(t, "tokens", "rotate", "operator", "--dir", older).exited
		c := begin(t, "rekey", "storage", "1", "--dir", older)
		<-c.exited
		return c.ProcessState.Success()
	})
	levee(t, 0, "revisions", "publish", "--dir", older)
	r.requireRefused(0, stolen)
}
