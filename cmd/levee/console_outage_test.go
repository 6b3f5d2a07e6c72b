package main

import (
	"testing"

	"github.com/chromedp/chromedp"
)

// The replies are altered to those of an outage, from which only alarming bands get out.
func TestConsoleClaimsNoPlaceShareOrFallInAnOutage(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	p := signedIn(openPage(t, path), r, 0)
	r.awaitComplete(1)

	p.alter("v1/latest", `a => ({...a,
		places: a.places.slice(0, 2).map((place, i) => (i === 0
			? {...place, place_unknown: true, mean: 121, silent_mean: null, census: {reporting: 9, silent: 0}}
			: {...place, mean: null, silent_mean: 52, silent_time: a.from, census: {reporting: 0, silent: 20, unlocated: 4}})),
		sensors: a.sensors.map(({km, ...r}) => ({...r, value: null, band: [120, 125]}))})`)
	p.see("#worst-places tbody tr:first-child", "place unknown", "121.0 kPa")
	p.see("#worst-places tbody tr:last-child", "last at 52.0", " ago")
	p.see("#worst-sensors tbody", "unknown, in subregion", "120 to 125")
	p.do(chromedp.EmulateViewport(1280, 900))
	p.require("(e => e.scrollWidth === e.clientWidth)(document.querySelector('#worst-sensors .scroll'))") // the ages are in view

	shares := p.await(`
		const {cellsOf} = await import('./levee.js'), at = (s) => new Date(Date.UTC(2100, 0) + 1000 * s).toISOString();
		const part = (label, silent, bands) => ({label, expected: 400, delivered: 0, retired: 0, silent, readings: 0, pending: 0, banded_gaps: bands, recovered: 0});
		const subregions = [part('unavailable', 396, 4), part('gaps-explained', 396, 4), part('unavailable', 100, 300), part('gaps-explained', 100, 150)];
		return String(cellsOf({from: at(0), watermark: at(120), to: at(120), subregions}, true).map((c) => c.share));`)
	if shares != "0.01,0.01,0.75,0.5" {
		t.Errorf("the bars show the shares %s", shares)
	}

	p.alter("v1/series", `a => ({...a, subregions: a.subregions.map(s => ({...s, steps: s.steps.map(step => ({...step, label: 'unavailable'})),
		rate: {direction: 'falling', per_minute: -33, margin: 9, from: a.from, to: a.to}}))})`)
	p.alter("keepable=true", `a => ({...a, pending: [{sensor: 1, subregion: 1, time: a.to, band: [120, 125], km: 0.15}]})`)
	p.visit("?kind=pressure&subregions=1&last=1m")
	p.see("#trend", "the rate is unknown")
	p.see("#pending", "unknown; last at 0.150")
	p.lacks("#rows", "unknown")
}
