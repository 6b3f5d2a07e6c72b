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

func TestInAWideOutageTheConsoleLeavesTheBlinderReplica(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	for _, fault := range []string{"skew-clock control 0 --offset 5m", "cut control 0 --direction out"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			_, r := up(t, t.TempDir(), "testdata/stale.yaml")
			r.awaitComplete(7, 11)
			p := signedIn(openPage(t, path), r, 0)
			r.fault("cut storage 0-8 --from backhaul")
			p.see("#unfit", "cannot reach most of its storage nodes")
			r.fault(fault)
			p.see("#link", "from control 1")
		})
	}
}
