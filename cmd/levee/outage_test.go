package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/levee/api"
)

// Five nodes are out: three have lost their backhaul, and two their power.
func TestAFloodInsideAnOutageReachesTheEngineer(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/tower.yaml")
	load := begin(t, "load", "--dir", r.dir, "--for", "1h")
	r.awaitComplete()
	// A file can be read while the command writes to it.
	lines := filepath.Join(t.TempDir(), "watch")
	beginBy(t, func(program string, args ...string) *exec.Cmd {
		return exec.Command("sh", append([]string{"-c", `exec "$@" > "$0" 2>&1`, lines, program}, args...)...)
	}, "query", "pressure > 80", "--subregions", "5", "--last", "15s", "--watch", "--dir", r.dir)
	t.Cleanup(func() {
		if text, _ := os.ReadFile(lines); t.Failed() {
			t.Logf("the watch printed:\n%s", text)
		}
	})
	info, p := r.info(), openPage(t, path)
	p.do(chromedp.Navigate(info.Control[0] + "/?kind=pressure&above=80&subregions=5&last=15s&live=on#token=" + info.Token))
	p.see("#verdict .badge", "complete")
	r.fault("cut storage 3-5 --from backhaul")
	r.fault("kill storage 6-7")

	p.see("#verdict .badge", "unavailable")
	p.see("#gaps", "undetermined", "kPa")
	p.unfold("[data-kind=danger]")
	p.unfold("[data-kind=node-down]")
	p.see("[data-kind=danger]", "in subregion 5", "carried along the levee")
	p.see("[data-kind=node-down]", "subregions 3–7", "are still heard")
	if text := levee(t, 5, "query", "pressure > 80", "--subregions", "5", "--dir", r.dir); !strings.Contains(text, "carried along the levee") {
		t.Errorf("the command line shows\n%s", text)
	}
	printed := func(words string) {
		eventually(t, fmt.Sprintf("%q in the stream", words), func() bool {
			text, _ := os.ReadFile(lines) // it may not be there yet
			return strings.Contains(string(text), words)
		})
	}
	printed("carried along the levee")

	p.click("[data-kind=node-down] [aria-label^=Acknowledge]")
	p.enter("#act-by", "Anna")
	p.enter("#act-comment", "tower down")
	p.click("#act-confirm")
	p.see("[data-kind=node-down]", "Acknowledged by Anna")
	p.see("#unstored", "storage had yet to confirm it")
	danger := regexp.MustCompile(`danger-\d+-\d+`).FindString(levee(t, 0, "alarms", "--open", "--dir", r.dir))
	levee(t, 0, "alarms", "ack", danger, "--comment", "patrol sent", "--dir", r.dir)
	p.see("[data-kind=danger]", "patrol sent")

	// The repair comes once the window has passed over some of the outage.
	eventually(t, "a gap that has left the window", func() bool {
		gaps := r.ask(api.Query{Kind: "pressure", Above: new(80.0), Subregions: []int{5}, Last: time.Minute})
		return slices.ContainsFunc(gaps.Gaps, func(g api.Gap) bool { return g.Band != nil && g.From < gaps.To-15_000 })
	})
	r.fault("heal storage 3-5")
	r.fault("restart storage 6-7")
	printed("\nlate ")
	printed("MISSED")
	p.see("#missed", "subregion 5", "too late")
	p.click("#missed button")
	p.see("#rows", "kPa")
	p.require("location.search.includes('from=') && !location.search.includes('last=')")

	alarms, err := r.client.Alarms(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var kinds []string
	for _, a := range alarms.Alarms {
		if a.Kind != api.Disk { // the machine's own may be nearly full
			kinds = append(kinds, string(a.Kind))
		}
	}
	if slices.Sort(kinds); !slices.Equal(kinds, []string{"danger", "node-down"}) {
		t.Errorf("the alarms are %+v", alarms)
	}
	requirePromisesKept(t, load, r.dir)
}
