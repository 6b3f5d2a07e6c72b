package main

import (
	"net/http"
	"strings"
	"testing"
)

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
			r.fault("cut storage 0-8 --from backhaul")
			for control := range 2 { // or the page would move to the one that notices last
				c := r.with(control, r.info().Token)
				eventually(t, "a replica that is not ready", func() bool {
					_, err := c.Do(t.Context(), http.MethodGet, "/readyz", nil)
					return err != nil
				})
			}
			p := signedIn(openPage(t, path), r, 0)
			p.see("#unfit", "cannot reach most of its storage nodes")
			r.fault(fault)
			p.see("#link", "from control 1")
		})
	}
}

func TestConsoleLeavesAProcessThatLacksAShardOnlyForItsOwnReplica(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/stale.yaml")
	p := signedIn(openPage(t, path), r, 0)
	// Control 0 says that it is severed, and that control 1 is of the shard that window.twin names.
	p.eval("window.twin = 1, window.state = 'not-ready'")
	p.alter("v1/status", `(s) => s.control !== 0 ? s : Response.json(
		{...s, controls: [{...s.controls[0], state, reason: 'it cannot reach shard 1'}, {...s.controls[1], shard: twin}]},
		{headers: {'Levee-Degraded': 'true', 'Levee-Doubts': '8'}})`)
	eventually(t, "the page stay with control 0, and warn", func() bool {
		p.returnToOwnProcess()
		return strings.Contains(p.text("#unfit"), "cannot reach shard 1")
	})
	p.eval("window.twin = 0, window.state = 'up'")
	p.see("#link", "from control 1")
}

func TestConsoleLeavesADeadProcessForOneThatIsUnfitOrSevered(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	for _, state := range []string{"not-ready", "up"} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			_, r := up(t, t.TempDir(), "testdata/stale.yaml")
			p := signedIn(openPage(t, path), r, 0)
			p.alter("v1/status", `(s) => s.control !== 1 ? s : Response.json(
				{...s, controls: [s.controls[0], {...s.controls[1], state: '`+state+`', reason: 'it cannot reach shard 1'}]},
				{headers: {'Levee-Degraded': 'true', 'Levee-Doubts': '8'}})`)
			p.see("#link", "Live")
			r.fault("kill control 0")
			p.see("#link", "from control 1")
			if state != "up" {
				p.see("#unfit", "cannot reach shard 1")
			}
		})
	}
}
