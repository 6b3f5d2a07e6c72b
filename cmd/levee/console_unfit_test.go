package main

import "testing"

func TestConsoleLeavesACutOffProcessForOneWhoseClockIsWrong(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/stale.yaml")
	r.awaitComplete(7, 11)
	p := signedIn(openPage(t, path), r, 0)
	r.fault("skew-clock control 1 --offset -1h")
	p.see("#alarms", "Control 1 answers no queries")
	r.fault("cut control 0")
	p.see("#link", "from control 1")
	p.see("#unfit", "may be short or old", "clock")
}
