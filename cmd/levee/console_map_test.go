package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

var consoleSubregions = flag.String("console-subregions", "12", "the size of the network in TestConsoleOpensOnTheMap")

func TestConsoleOpensOnTheMap(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	if *consoleNetwork != "" {
		walkRunningNetwork(t, path, running{T: t, dir: *consoleNetwork}.info())
		return
	}
	_, r := up(t, t.TempDir(), "testdata/coast.yaml", "--subregions", *consoleSubregions)
	r.awaitComplete(4)
	walkEachWay(t, func(t *testing.T) *walk {
		return beginWalk(openPage(t, path), r.info().Control[0]+"/#token="+r.info().Token, sought{
			card: []string{"Danger (", "Toe drain km 41.5", "protects Eastwick"}, district: ".tile[data-key=North]",
			trust: "of 6 subregions", verdict: "above 80 kPa in subregion 1", tabs: 4,
		})
	})
	for _, step := range []struct {
		name string
		run  func(page, running)
	}{
		{"the map shows danger and doubt", mapShowsDangerAndDoubt},
		{"a click on the line opens its subregion", lineOpensItsSubregion},
		{"a district's staff see and ask about their own", staffOpenOnTheirDistrict},
		{"an alarm's trend is of the place that is rising", trendIsOfTheRisingPlace},
		{"an alarm's lengths are told apart", lengthsAreToldApart},
		{"a followed sensor has a rate", followedSensorHasARate},
		{"nothing is covered or faint", nothingIsCoveredOrFaint},
		{"a window in the future says so", futureWindowSaysSo},
		{"an answer is kept and opened again", answerIsKeptAndOpened},
		{"a page that is signed out does not look calm", signedOutPageDoesNotLookCalm},
		{"one action acknowledges many", oneActionAcknowledgesMany},
	} {
		t.Run(step.name, func(t *testing.T) {
			r := running{t, r.dir, r.client}
			step.run(signedIn(openPage(t, path), r, 0), r)
		})
	}
}

// withToken opens the page under a new token, for which it gives the flags.
func (p page) withToken(r running, name string, flags ...string) {
	p.Helper()
	var made struct{ Token string }
	if err := json.Unmarshal([]byte(levee(p.T, 0, append([]string{"tokens", "add", name, "--role", "operator", "--json", "--dir", r.dir}, flags...)...)), &made); err != nil {
		p.Fatal(err)
	}
	p.do(chromedp.Navigate(r.info().Control[0] + "/#token=" + made.Token))
	p.see("#role", name)
}

// press is a real click of the mouse, so it fails where something else lies on top.
func (p page) press(selector string) {
	p.Helper()
	p.require(fmt.Sprintf("!!document.querySelector(%q)?.checkVisibility()", selector))
	p.do(chromedp.Click(chromedp.CSS(selector)))
}

// drawn requires a stroke of the map to be there, if only as a dot.
func (p page) drawn(stroke string) {
	p.Helper()
	p.require(fmt.Sprintf("document.querySelector('#atlas .stroke.%s').getAttribute('d').includes('L')", stroke))
}

func mapShowsDangerAndDoubt(p page, _ running) {
	for _, stroke := range []string{"crest", "suspect", "gaps-explained", "high"} {
		p.drawn(stroke)
	}
	p.see("#atlas-notes", "made-up coast")
	p.see(".tile[data-key=North]", "▲ 1 danger")
	p.press(".tile[data-key=North]")
	p.see("#trust", "of 6 subregions")
	p.require(`document.querySelector('.cell[data-subregion="1"]').ariaLabel.includes('danger alarm (')`)
}

func lineOpensItsSubregion(p page, _ running) {
	p.visit("?view=South")
	p.see("#trust", "of 6 subregions")
	p.drawn("crest")
	var x, y float64
	if _, err := fmt.Sscan(p.eval(`(line => (at => at.x + ' ' + at.y)(line.getPointAtLength(line.getTotalLength() / 4).matrixTransform(line.getScreenCTM())))
		(document.querySelector('#atlas .stroke.crest'))`), &x, &y); err != nil {
		p.Fatal(err)
	}
	p.do(chromedp.MouseClickXY(x, y))
	p.see("#subregion h3", "Subregion 7,")
}

func staffOpenOnTheirDistrict(p page, r running) {
	p.withToken(r, "sam", "--district", "South", "--expires", "8h")
	p.see("#role", "South", "until ")
	p.see("#trust", "of 6 subregions")
	p.see("#alarms [data-kind=silence]", "Acknowledge")
	p.see("#silent", "Subregion 9")
	p.see("#worst-places", "kPa")
	p.lacks("#danger", "Danger (")
	const unscoped = `performance.getEntriesByType('resource').map(e => decodeURIComponent(e.name))
		.filter(url => /v1\/(overview|alarms|latest|sensors|maintenance|actions|readings)/.test(url) && !url.includes('subregions=6-11'))`
	if asked := p.eval(unscoped); asked != "" {
		p.Errorf("the page asked beyond its district: %s", asked)
	}

	// They may look next door, but are offered nothing that would be refused.
	p.eval("(e => (e.value = 'North') && e.dispatchEvent(new Event('change')))(document.querySelector('#view'))")
	p.see("#danger", "Danger (")
	p.see("#alarms [data-kind=danger]", "Readings")
	p.lacks("#alarms-card", "Acknowledge")
}

// trendIsOfTheRisingPlace has a flood whose peak and highest readings are in subregion 1, and which is rising in 3.
func trendIsOfTheRisingPlace(p page, _ running) {
	p.alter("v1/alarms", `list => ({alarms: list.alarms.filter(a => a.kind === 'danger').slice(0, 1).map(a => ({...a, id: 'flood', cells: undefined, subregions: [1, 2, 3], km: {from: 0.1, to: 0.4},
		rate: {direction: 'rising', per_minute: 12, margin: 4, from: a.opened, to: new Date().toISOString(), km: {from: 0.31, to: 0.39}}}))})`)
	p.see("#alarms [data-key=flood]", "rising")
	p.click("#alarms [data-key=flood] [data-key=readings]")
	p.see("#trend", "in subregion 3, at km 0.31-0.39")
	p.see("#other-trend", "not of subregion 1, which has the highest reading")
	p.click("#other-trend button")
	p.see("#trend", "in subregion 1,")
	p.unfold("[data-key=flood]")
	p.click("#alarms [data-key=flood] [data-key=map]")
	p.see("#local-trend", "in subregion 3")
}

// lengthsAreToldApart has one alarm with a flood at km 0.1 to 0.4, a boil within that, and another length far off.
func lengthsAreToldApart(p page, _ running) {
	p.alter("v1/alarms", `list => ({alarms: list.alarms.filter(a => a.kind === 'danger').slice(0, 1).map(a => ({...a, id: 'two', level: 'action', rate: undefined,
		subregions: [1, 2, 3, 10], km: {from: 0.1, to: 1.1}, peak: {...a.peak, subregion: 2, km: 0.25},
		cells: [[0.1, 0.2, 'warning'], [0.2, 0.3, 'action'], [0.3, 0.4, 'warning'], [1, 1.1, 'warning']].map(([from, to, level]) => ({km: {from, to}, level}))}))})`)
	p.see("#alarms [data-key=two]", "Danger (action): km 0.20–0.30 +1 place", "Also at km 1.00–1.10.")
	p.drawn("warning")
	p.drawn("action")
	p.click("#alarms [data-key=two] [data-key=readings]")
	p.see("#verdict", "in subregion 2, at km 0.2-0.3.")
	p.unfold("[data-key=two]")
	p.click(`#alarms [data-key="length 1"]`)
	p.see("#verdict", "in subregion 10, at km 1-1.1.")
}

// followedSensorHasARate has a series as one sensor's is at the usual period of 30 s: only a long step has a rate, and the last is a sliver.
func followedSensorHasARate(p page, _ running) {
	p.eval("performance.clearResourceTimings()")
	p.alter("v1/series", `a => ({...a, subregions: a.subregions.map(s => ({...s, rate: undefined,
		steps: [{...s.steps[0], rate: {direction: 'rising', per_minute: 7.5, margin: 2, from: a.from, to: a.to}}, {...s.steps[0], rate: undefined}]}))})`)
	p.visit("?kind=pressure&subregions=4&last=10m")
	p.click("#follow")
	p.see("#followed", "Its readings were rising by 7.5")
	p.require("performance.getEntriesByType('resource').some(e => /series.*sensors=.*step=32s/.test(e.name))")
}

func nothingIsCoveredOrFaint(p page, _ running) {
	p.do(chromedp.EmulateViewport(1280, 900))
	p.visit("?kind=pressure&above=80&subregions=1,9&last=5m")
	p.see("#gaps", "withheld")
	p.see("#worst-sensors", "kPa")
	p.require("[...document.querySelectorAll('#gaps .scroll, #worst .scroll')].every(e => e.scrollWidth === e.clientWidth)")
	p.require(`[...document.querySelectorAll('#gaps tbody tr')].every(row =>
		row.querySelector('[data-column=Why]').getBoundingClientRect().right <= row.querySelector('.evidence').getBoundingClientRect().left)`)
	p.require("[...document.querySelectorAll('#worst td > span:not(.badge)')].every(e => e.matches('.beyond') === getComputedStyle(e).fontWeight > 500)")
	p.require("[...document.querySelectorAll('#alarms .gist')].every(e => e.offsetHeight < 25)")

	for _, scheme := range []string{"light", "dark"} {
		p.eval(fmt.Sprintf("document.documentElement.style.colorScheme = %q", scheme))
		p.require(`[...document.querySelectorAll('.badge, .pin, .new')].map(e => getComputedStyle(e)).every(style => {
			const luminance = colour => colour.match(/[\d.]+/g).slice(0, 3).map(c => c / 255).map(c => c <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4)
				.reduce((sum, c, i) => sum + c * [0.2126, 0.7152, 0.0722][i], 0.05);
			const [text, ground] = [style.color, style.backgroundColor].map(luminance);
			return Math.max(text / ground, ground / text) >= 4.5;
		})`)
	}
}

func futureWindowSaysSo(p page, _ running) {
	p.visit("?kind=pressure&subregions=4&from=2099-01-01T00:00:00Z&to=2099-01-01T01:00:00Z")
	p.see("#verdict, #query-error", "in the future")
}

func answerIsKeptAndOpened(p page, _ running) {
	undo := p.alter("keepable=true", "a => ({...a, keepable: {...a.keepable, left_out: {readings: 70000, gaps: 0, pending: 0}}})")
	p.visit("?kind=pressure&subregions=4&last=10s")
	p.see("#verdict", "in subregion 4.")
	undo()
	said := p.text("#verdict p")
	p.click("#verdict [data-key=Keep]")
	p.see("#act-shown", "too large to keep whole: the file will lack 70,000 readings")
	p.enter("#act-by", "Anna")
	p.enter("#act-comment", "   ")
	p.require("document.querySelector('#act-keep').checked && !document.querySelector('#act-form').checkValidity()")
	p.enter("#act-comment", "Road closed")
	p.click("#act-confirm")
	p.see("#notes", "Road closed", "As served at")

	p.visit("?kind=moisture&subregions=5&last=10s")
	p.see("#verdict", "in subregion 5.")
	p.click("#notes [data-key=open]")
	p.see("#kept-notice", "This is a kept answer, and not the present")
	p.see("#verdict p", said)
	p.click("#query button")
	p.require("document.querySelector('#kept-notice').hidden && !location.search.includes('kept=')")
}

func signedOutPageDoesNotLookCalm(p page, r running) {
	p.withToken(r, "dana")
	p.see("#unseen", "to acknowledge")
	levee(p.T, 0, "tokens", "revoke", "dana", "--dir", r.dir)
	p.see("#sign-in-error", "does not accept")
	p.require("document.title === 'SIGNED OUT · Levee' && !document.querySelector('#unseen').checkVisibility()")
}

// oneActionAcknowledgesMany has the server refuse the first, as it does an alarm that has changed.
func oneActionAcknowledgesMany(p page, r running) {
	p.see("#alarms .group:has([data-kind=danger])", "Misbehaviour in subregion 1", "Acknowledge 2")
	p.see("#alarms", "Silence")
	p.eval(`(real => void (fetch = (url, init) => (init.method === 'POST' && !window.refused
		? Promise.resolve(window.refused = Response.json({detail: 'it has changed'}, {status: 409})) : real(url, init))))(fetch)`)
	p.click("#acknowledge-all button")
	p.see("#act-effect", "Danger (", "Misbehaviour in subregion 1", "Silence")
	var listed int
	if _, err := fmt.Sscanf(p.text("#act-title"), "Acknowledge %d alarms", &listed); err != nil {
		p.Fatal(err)
	}
	p.enter("#act-by", "Anna")
	p.enter("#act-comment", "patrols sent")
	p.click("#act-confirm")
	p.see("#act-error", fmt.Sprintf("%d of %d done", listed-1, listed), "it has changed")
	p.click("#act-confirm")
	p.require("!document.querySelector('#act').open")
	subjects := map[string]bool{}
	for _, a := range r.logged("patrols sent") {
		subjects[a.Subject] = true
	}
	if len(subjects) != listed || len(r.logged("patrols sent")) != listed || !strings.Contains(fmt.Sprint(subjects), "danger-") {
		p.Errorf("of %d alarms, the log has %+v", listed, r.logged("patrols sent"))
	}
}
