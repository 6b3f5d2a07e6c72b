package main

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestConsoleFollowsGrowthOverTLS(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	issueCertificate(t, certFile, keyFile)
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		t.Fatal(err)
	}
	trusted := trusting(pair.Leaf)
	_, r := up(t, t.TempDir(), small, "--set", "shard_size=5", "--tls-cert", certFile, "--tls-key", keyFile)
	r.awaitComplete()

	p := signedIn(openPage(t, path, trusted), r, 0)
	p.require("location.protocol === 'https:'")
	pageMovesToAnAddedReplica(p, r)
	r.bothControls("restart")
	r.awaitComplete()

	addedSubregionShowsBeforeItBegins(signedIn(openPage(t, path, trusted), r, 0), r)

	// That leaves a hole in the processes' numbers, before those of the added shard.
	r.grow("--replicas", "2")
	p = signedIn(openPage(t, path, trusted), r, 3) // control 4
	p.see("#link", "Live")
	p.see("#trust", "7 of 7 subregions are complete")
	p.require("document.querySelector('#unfit').hidden && document.querySelector('#lost').hidden")
}

// grow gives the command until no process is out, which it refuses with status 3.
func (r running) grow(args ...string) {
	r.Helper()
	eventually(r.T, "the growth", func() bool {
		c := begin(r.T, append([]string{"grow", "--dir", r.dir}, args...)...)
		<-c.exited
		if status := c.ProcessState.ExitCode(); status != 0 && status != 3 {
			r.Fatalf("levee grow: %v", c.ProcessState)
		}
		return c.ProcessState.Success()
	})
}

func pageMovesToAnAddedReplica(p page, r running) {
	p.visit("?kind=pressure&subregions=3&last=6s&live=on")
	p.await("await navigator.serviceWorker.ready")
	r.grow("--replicas", "3")
	p.see("#addresses", "control 2 at")
	r.bothControls("kill")
	for _, then := range []func(){func() {}, func() { p.do(chromedp.Reload()) }} {
		then()
		p.see("#link", "Live, from control 2")
		renewed(p)
		p.see("#verdict .badge", "complete")
	}
}

func addedSubregionShowsBeforeItBegins(p page, r running) {
	// The overview stays as it is until they begin, which a slow machine might not see otherwise.
	undo := p.alter("v1/overview", "overview => ({...overview, subregions: overview.subregions.slice(0, 4)})")
	r.grow("--subregions", "7")
	r.fault("kill storage 5")
	p.see("#trust", "Not begun yet: subregions 4–6. ✕ Storage is down in subregion 5.")
	undo()
	r.fault("restart storage 5")
	p.see("#trust", "7 of 7 subregions are complete")

	settings, err := r.client.Settings(p.Context())
	if err != nil {
		p.Fatal(err)
	}
	began := settings.Growth[0].From.UTC().Format("Mon 2 Jan 2006, 15:04:05")
	report := p.download("#report", "levee-report-*.html")
	if !strings.Contains(report, fmt.Sprintf("No time before %s is counted for subregions 4-6", began)) || strings.Contains(report, "was added") {
		p.Errorf("the report counts the time before %s:\n%s", began, report)
	}
}
