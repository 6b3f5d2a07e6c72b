package main

import (
	"crypto/x509"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

var nationSubregions = flag.Int("nation-subregions", 5000, "the size of the network in TestConsoleShowsANationByDistrict")

// Only the control center runs, so its own replies are those of a total outage. testdata/surge.js then plays a surge.
func TestConsoleShowsANationByDistrict(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	dir, hosts, port := t.TempDir(), filepath.Join(t.TempDir(), "hosts"), freePorts(t, 20)
	machines := fmt.Appendf(nil, "center 127.0.0.1:%d control\n", port)
	for i := range 3 { // these are never started
		machines = fmt.Appendf(machines, "field-%d 127.0.0.%d:1025 storage,radio,sensors\n", i, i+2)
	}
	if err := os.WriteFile(hosts, machines, 0o600); err != nil {
		t.Fatal(err)
	}
	var districts []string
	for letter := range 20 {
		districts = append(districts, fmt.Sprintf("{name: District %c}", 'A'+letter))
	}
	levee(t, 0, "init", "calm", "--hosts", hosts, "--dir", dir, "--shares=false", "--start-in", "1s", "--subregions", fmt.Sprint(*nationSubregions),
		"--set", "layout.sensors=2", "--set", "layout.spares=0", "--set", "layout.districts=["+strings.Join(districts, ",")+"]",
		"--set", fmt.Sprint("shard_size=", *nationSubregions/2), "--set", "deployment.replicas=1")
	levee(t, 0, "init", "--host", "center", "--dir", dir)
	begin(t, "up", "--host", "center", "--dir", filepath.Join(dir, "hosts", "center"))
	r := open(t, dir)
	p := signedIn(openPage(t, path, trusting(r.certificates()...)), r, 0)
	p.require("document.querySelectorAll('.tile').length === 20")
	p.see("#danger", "?")
	p.lacks("#trust", "✓")
	p.drawn("beyond")

	surge, err := os.ReadFile("testdata/surge.js")
	if err != nil {
		t.Fatal(err)
	}
	p.await(string(surge))
	p.see("#danger", "Danger (action): District A, km 71.50–72.00", "danger alarms in all, in 7 districts")
	p.see("#alarms", "The 20 gravest of")
	p.see(`.tile[data-key="District B"]`, "dangers", "✕")
	for _, stroke := range []string{"action", "warning", "high", "unavailable", "gaps-explained"} {
		p.drawn(stroke)
	}
	logWork(p, "the nation")
	// The trend of the highest place is a series of one subregion.
	if long := p.eval(`asked.filter(url => !/by=district|only=|parts=none|points=|limit=|readyz|series.*&subregions=\d+&/.test(url))`); long != "" {
		t.Errorf("for the nation, the page asks for %s", long)
	}

	p.press(".pin.action")
	p.press("#picked [data-key=readings]")
	p.require(`location.search.includes('subregions=143&') && location.search.includes('km=71.5-72')`)

	p.visit("?")
	p.eval(`document.querySelector('.tile[data-key="District A"]').focus()`)
	p.do(chromedp.KeyEvent(kb.Enter))
	p.see("#trust", fmt.Sprintf("of %s subregions", p.eval(fmt.Sprintf("(%d).toLocaleString('en')", *nationSubregions/20))))
	p.see("#alarms .group h3", "ubregions 0–")
	p.require("asked.some(url => url.startsWith('/v1/map?') && url.includes('subregions=0-'))") // its lines come finer
	logWork(p, "a district")
	p.do(chromedp.EmulateViewport(390, 700))
	p.eval("scrollTo(0, 0)")
	p.inSight(".pin.action")
	p.require("document.documentElement.scrollWidth <= 390")
	p.click("#alarms [data-key=readings]")
	p.require("location.search.includes('subregions=143&')")
}

// certificates waits for the control processes, and returns theirs.
func (r running) certificates() (all []*x509.Certificate) {
	eventually(r.T, "the control processes", func() bool {
		var alive []string
		alive, all = answering(r.info())
		return !slices.ContainsFunc(r.info().Control, func(address string) bool { return !slices.Contains(alive, address) })
	})
	return all
}

// logWork logs how busy the page is, making up the replies included. It asserts nothing, since that depends on the machine.
func logWork(p page, what string) {
	if !testing.Verbose() {
		return
	}
	p.Logf("%s: %s", what, p.await(`
		const [gaps, nextFrame] = [[], () => new Promise(requestAnimationFrame)];
		for (let began = await nextFrame(), last = began; last - began < 10000; last += gaps.at(-1)) gaps.push(await nextFrame() - last);
		gaps.sort((a, b) => a - b);
		return gaps.length + ' frames in 10 s, p99 ' + gaps[Math.floor(0.99 * gaps.length)].toFixed(0) + ' ms, the worst ' + gaps.at(-1).toFixed(0) + ' ms';`))
}

func TestConsoleGoesToTheNearestServerAndNamesAShardOnItsStandby(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), small, "--subregions", "12", "--set", "shard_size=3")
	r.awaitComplete()
	info, p := r.info(), signedIn(openPage(t, path), r, 0)
	p.eval("performance.setResourceTimingBufferSize(1e5)")
	askedOf := func(request string, servers []string) {
		p.Helper()
		p.require(fmt.Sprintf("performance.getEntriesByType('resource').some(e => %q.split(' ').includes(new URL(e.name).origin) && e.name.includes(%q))",
			strings.Join(servers, " "), request))
	}
	askedOf("v1/overview", info.Gateways)
	p.visit("?view=9-11")
	p.see("#trust", "3 of 3 subregions are complete")
	askedOf("v1/overview", info.Control[6:8])

	r.fault("kill control 6")
	r.fault("kill control 7")
	p.see("#troubles", "only a standby watches", "subregions 9–11")
	p.see("#trust", "3 of 3 subregions are complete")
	p.visit("?view=0-2")
	p.see("#trust", "3 of 3 subregions are complete")
	p.lacks("#troubles", "standby")

	// The shard loses its standby and both replicas.
	for _, control := range []int{8, 0, 1} {
		r.fault(fmt.Sprint("kill control ", control))
	}
	p.see("#trust", "0 of 3 subregions are complete")

	// With every other control process gone too, only a gateway is left, and it has nobody to ask.
	for _, control := range []int{2, 3, 4, 5, 9, 10, 11} {
		r.fault(fmt.Sprint("kill control ", control))
	}
	p.see("#link", "from gateway")
	p.see("#trust", "Unknown", "reaches no control process")
	r.fault("restart control 0")
	p.see("#trust", "3 of 3 subregions are complete")
}
