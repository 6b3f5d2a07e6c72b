package main

import (
	"fmt"
	"regexp"

	"github.com/chromedp/chromedp"

	"example.com/levee/internal/ledger/availability"
)

// showAltered asks a query, and passes its answer through a JavaScript function.
func (p page) showAltered(query, function string) {
	p.alter("v1/readings?", function)
	p.visit(query)
}

func oldAnswerKeepsItsWindow(p page, _ running) {
	p.visit("?kind=pressure&subregions=7&last=10s")
	p.see("#followed", "Highest: sensor")
	end := regexp.MustCompile(`The window is [-\d]+ [\d:]+ to (?:\S+ )?([\d:]+) UTC\.`).FindStringSubmatch(p.text("#verdict"))
	if end == nil {
		p.Fatal("the answer does not state its window")
	}
	p.eval("(real => { window.asked = []; fetch = (url, init) => (asked.push(decodeURIComponent(url)), real(url, init)) })(fetch)")
	p.click("#follow")
	p.see("#followed", "last in this window")
	p.require(fmt.Sprintf("asked.filter(url => url.includes('sensors=')).every(url => /to=[^&]*T%s/.test(url))", end[1]))
}

// trendIsOfTheWorstPlace has the highest reading in subregion 7, a flood that has passed in 8, and a present one in 9.
func trendIsOfTheWorstPlace(p page, _ running) {
	p.showAltered("?kind=pressure&subregions=7-9&last=10s", `a => {
		const some = (count, subregion, value, time) => Array.from({length: count}, (_, sensor) => ({sensor, subregion, value, time}));
		return {...a, readings: [...some(1, 7, 120, a.to), ...some(30, 8, 95, a.from), ...some(10, 9, 95, a.to)]};
	}`)
	p.see("#trend", "readings in subregion 9")
}

func recoveredOutsideTheKMIsCounted(p page, _ running) {
	p.showAltered("?kind=pressure&subregions=7&km=0.72-0.76&last=10s", `a => {
		const gap = (sensor, recovered) => ({sensor, recovered, subregion: 7, from: a.from, to: a.from, cause: 'withheld', reason: '', band: [80, 85], value: 83});
		return {...a, gaps: [gap(1, true), gap(2), gap(3)]};
	}`)
	p.see("#verdict", "Storage withheld 3 readings; 3 recovered, 2 of them from outside km 0.72-0.76.")
	p.see("#gaps", "withheld, recovered, outside the km")
}

func unavailableCheatIsStillCalledOne(p page, _ running) {
	p.showAltered("?kind=pressure&subregions=7&last=10s", fmt.Sprintf(
		`a => ({...a, label: 'unavailable', subregions: [{...a.subregions[0], label: 'unavailable', reason: %q}]})`, availability.Facts{}.Explain(availability.LogWithheld, 7)))
	p.see("#verdict", "Nobody can vouch for subregion 7")
	p.see("#verdict", "There are signs of misbehaviour in subregion 7.")
}

func filterKeepsTheFocus(p page, _ running) {
	p.visit("?kind=pressure&subregions=7&last=1h")
	p.see("#rows", "kPa")
	if got := p.await(`
		const [{showAnswer}, {get}] = await Promise.all([import('./answer.js'), import('./api.js')]);
		const query = new URLSearchParams(location.search), answer = await get('v1/readings', query, 60000), input = document.querySelector('#rows input');
		input.focus();
		showAnswer(query, {...answer, readings: []}, 'renewed');
		await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve, 50))); // a hidden field is let go of at the next frame
		return document.activeElement === input && input.checkVisibility();`); got != "true" {
		p.Errorf("it has the focus: %s", got)
	}
}

func dangerShowsInTheTitle(p page, _ running) {
	p.alter("v1/alarms", `() => {
		const at = '2027-01-05T04:30:00.000Z', ack = {at, by: 'ana', comment: ''}, km = {from: 0.7, to: 0.75};
		return {alarms: [{id: 'a', kind: 'danger', level: 'action', subregions: [7], affected: [7], processes: [], opened: at, raised: at, closed: null, km,
			reason: '', why: 'It has reached the action level.', acknowledged: window.seen ? ack : null, acknowledgements: [ack],
			peak: {kind: 'pressure', value: 130, sensor: 1, subregion: 7, time: at},
			rate: {direction: 'rising', per_minute: 31.3, margin: 9.8, from: '2027-01-05T04:28:00.000Z', to: at, km}}]};
	}`)
	p.require("document.title === '▲ DANGER (action) · Levee'")
	p.see("#alarms", "It has reached the action level.", "Asked again")
	p.see("#danger", "It was rising by 31.3 ± 9.8 kPa a minute from 2027-01-05 04:28:00 to 04:30:00 UTC")
	p.eval("window.seen = true")
	p.require("document.title === 'Levee'")
}

// wrongTokenIsNoLostServer kills the process that the page came from, and then has it come back alone.
func wrongTokenIsNoLostServer(p page, r running) {
	p.await("await navigator.serviceWorker.ready")
	p.do(chromedp.Reload()) // now the page has its copy
	p.see("#role", "Operator")
	r.fault("kill control 0")
	p.see("#link", "from control 1")
	p.eval("sessionStorage.setItem('token', 'wrong')")
	p.do(chromedp.Reload())
	p.see("#sign-in-error", "that token")
	r.fault("restart control 0")
	r.awaitComplete(7)

	p.do(chromedp.Navigate(r.info().Control[1]))
	p.eval(`fetch = async () => Response.json({detail: 'control 1 does not know the token, but has just started or is cut off'}, {status: 503})`)
	p.eval("import('./link.js').then(({connect}) => connect((why) => (window.refused = why)))")
	p.require("window.refused?.includes('does not know that token')")
}
