package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestConsoleKeepsTimesNamesAndLabelsInSight(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/mile.yaml")
	r.awaitComplete(1)
	for name, step := range map[string]func(page, running){
		"times have their dates":              timesHaveTheirDates,
		"a stretch's name is no range":        stretchNameIsNoRange,
		"all its readings keeps the window":   ownReadingsKeepTheWindow,
		"silence pushes no label out of view": worstLabelsStayInView,
		"a revoked token leaves nothing":      revokedTokenLeavesNothing,
	} {
		t.Run(name, func(t *testing.T) {
			r := running{t, r.dir, r.client}
			step(signedIn(openPage(t, path), r, 0), r)
		})
	}
}

func timesHaveTheirDates(p page, _ running) {
	p.showAltered("?kind=pressure&subregions=1&last=10s", `a => ({...a,
		readings: [{sensor: 1, subregion: 1, value: 99, time: '2027-01-04T23:00:00.000Z'}],
		gaps: [{sensor: 2, subregion: 1, from: '2027-01-04T23:50:00.000Z', to: '2027-01-06T00:10:00.000Z', cause: 'silent', reason: ''}]})`)
	p.see("#followed", "99.0 kPa at 2027-01-04 23:00:00")
	p.see("#gaps", "2027-01-04 23:50:00 to 2027-01-06 00:10:00")
}

func stretchNameIsNoRange(p page, _ running) {
	p.see("#verdict", "The window is")
	p.enter("[name=subregions]", "Mile 1 to 2, 0 to 1\r")
	p.see("#verdict", "in subregions 0–1, 3.")
}

func ownReadingsKeepTheWindow(p page, _ running) {
	p.visit("?kind=pressure&subregions=1-2&last=10s")
	p.see("#verdict", "in subregions 1–2.")
	window := regexp.MustCompile(`The window is .*? UTC\.`).FindString(p.text("#verdict"))
	p.click("#own-readings")
	p.see("#verdict", "from sensors", window)
	p.require("!location.search.includes('last=')")
}

func worstLabelsStayInView(p page, _ running) {
	p.alter("by=place", `a => ({...a, places: a.places.map(place => ({...place, stretches: ['Pump house', 'North polder dike'],
		mean: 127.5, silent_mean: 118.2, silent_time: a.from, census: {...place.census, reporting: 1, silent: 149}}))})`)
	p.see("#worst-places", "149 silent")
	for _, width := range []int64{1280, 1366, 1440} {
		p.do(chromedp.EmulateViewport(width, 900))
		if over := p.eval("(e => e.scrollWidth - e.clientWidth)(document.querySelector('#worst-places .scroll'))"); over != "0" {
			p.Errorf("at %d px, %s px of the labels are out of view", width, over)
		}
	}
}

func revokedTokenLeavesNothing(p page, r running) {
	var made struct{ Token string }
	if err := json.Unmarshal([]byte(levee(p.T, 0, "tokens", "add", "dana", "--role", "operator", "--json", "--dir", r.dir)), &made); err != nil {
		p.Fatal(err)
	}
	p.do(chromedp.Navigate(r.info().Control[0] + "/?kind=pressure&last=1m#token=" + made.Token))
	p.see("#role", "dana")
	p.click("#handover [aria-label^=Note]")
	levee(p.T, 0, "tokens", "revoke", "dana", "--dir", r.dir)
	p.see("#sign-in-error", "does not accept")
	p.lacks("#role", "dana")
	p.require("!document.querySelector('dialog[open]')")
}

// The alarm's peak is at the end of the subregion that is farther from where its sensor is now.
func TestAnAlarmsMapRingsWhereThePeakWas(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete(1)
	p := signedIn(openPage(t, path), r, 0)
	p.alter("v1/sensors?subregions", `list => ({...list, sensors: [{sensor: 1, kind: 'pressure', state: 'reporting', subregion: 1, x: 190, y: 10, last_heard: new Date().toISOString()}]})`)
	p.alter("simulator/map", `map => ({...map, sensors: []})`)
	p.alter("v1/alarms", `() => {
		const at = '2027-01-05T04:30:00.000Z';
		return {alarms: [{id: 'a', kind: 'danger', level: 'action', subregions: [1], affected: [1], processes: [], opened: at, raised: at, closed: null, reason: '',
			km: {from: 0.1, to: 0.12}, acknowledged: null, acknowledgements: [], peak: {kind: 'pressure', value: 130, sensor: 1, subregion: 1, km: 0.11, time: at}}]};
	}`)
	p.unfold("[data-key=a]")
	p.click("[data-key=a] [data-key=map]")
	const rings = "#map .scroll > svg > .ring"
	p.see(rings, "drawn")
	allFar := p.eval(fmt.Sprintf("[...document.querySelectorAll(%q)].every(e => e.cx.baseVal.value > e.ownerSVGElement.viewBox.baseVal.width / 2)", rings))
	if allFar == "true" {
		t.Error("the peak was at km 0.11, and the only ring is at km 0.19, where its sensor has walked")
	}
	p.see("#map .key", "peak was, km 0.11")
}
