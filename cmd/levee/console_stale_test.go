package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/levee/api"
)

func TestConsoleShowsNothingOldAsPresent(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/stale.yaml")
	r.awaitComplete(7, 11)
	for _, step := range []struct {
		name string
		run  func(page, running)
	}{
		{"an old answer keeps its window", oldAnswerKeepsItsWindow},
		{"a flood's trend is of its worst place", trendIsOfTheWorstPlace},
		{"what was recovered outside the km is counted", recoveredOutsideTheKMIsCounted},
		{"a cheat that is unavailable is still called one", unavailableCheatIsStillCalledOne},
		{"a filter keeps the focus", filterKeepsTheFocus},
		{"a danger that asks again shows in the title and says why", dangerShowsInTheTitle},
		{"a wrong token is no lost server", wrongTokenIsNoLostServer},
		{"the foot of the page stays still", footStaysStill},
		{"two files are saved at once", twoFilesAreSavedAtOnce},
		{"a stream resumes, and tells only of what it never showed", streamResumesFromItsLastLabel},
		{"a trend names its time", trendNamesItsTime},
		{"retired sensors leave their place out of sight", retiredSensorsLeaveTheirPlaceOutOfSight},
		{"a stream that begins in a break has missed it", streamThatBeginsInABreakHasMissedIt},
		{"a late label is not believed", lateLabelIsNotBelieved},
		{"a first label that was held up is not believed", heldUpLabelIsNotBelieved},
		{"labels that stay late begin a new stream", labelsThatStayLateBeginANewStream},
		{"a followed sensor's state is dated", followedSensorIsDated},
		{"an outage is not the present", outageIsNotThePresent},
		{"a label lapses in every tab", labelLapsesInEveryTab},
		{"a process that is cut off says so", cutOffProcessSaysSo},
		{"the report says when nobody watched", reportSaysWhenNobodyWatched},
		{"the page moves to an added replica", pageMovesToAnAddedReplica},
	} {
		t.Run(step.name, func(t *testing.T) {
			r := running{t, r.dir, r.client}
			step.run(signedIn(openPage(t, path), r, 0), r)
		})
	}
}

func signedIn(p page, r running, control int) page {
	p.Helper()
	p.do(chromedp.Navigate(r.info().Control[control] + "/#token=" + r.info().Token))
	p.see("#role", "Operator")
	return p
}

// await returns what the body of an async function returns, or its error.
func (p page) await(body string) string {
	p.Helper()
	p.eval("window.outcome = undefined, (async () => {" + body + "})().then(String, String).then(text => window.outcome = text)")
	p.require("outcome !== undefined")
	return p.eval("outcome")
}

func (p page) setHidden(hidden bool) {
	p.eval(fmt.Sprintf("Object.defineProperty(document, 'hidden', {value: %t, configurable: true}), document.dispatchEvent(new Event('visibilitychange'))", hidden))
}

// lacks fails the test if the elements show a phrase now.
func (p page) lacks(selector, phrase string) {
	p.Helper()
	if text := p.text(selector); strings.Contains(text, phrase) {
		p.Errorf("%s has %q:\n%s", selector, phrase, text)
	}
}

// bothControls applies a fault to the first two control processes.
func (r running) bothControls(what string) {
	r.Helper()
	r.fault(what + " control 0")
	r.fault(what + " control 1")
}

func trendNamesItsTime(p page, r running) {
	start := r.awaitComplete(7).Started
	from, to := start+1999, start+73999 // a rate needs a minute
	eventually(p.T, "the window in the past", func() bool { return r.awaitComplete(7).Watermark > to })
	p.visit(fmt.Sprintf("?kind=pressure&subregions=7&from=%v&to=%v&live=on", from, to))
	var want string
	eventually(p.T, "a rate", func() bool {
		series, err := r.client.Series(p.Context(), api.SeriesQuery{Query: api.Query{Kind: "pressure", Subregions: []int{7}, From: from, To: to}})
		if err != nil || series.Label != api.Complete {
			return false
		}
		want = series.Subregions[0].Rate.Text("kPa")
		return true
	})
	eventually(p.T, want, func() bool {
		p.click("#query button") // a fixed window is asked once, and may have been unavailable then
		return strings.Contains(p.text("#trend .rate"), want)
	})
}

// footStaysStill renews an answer twice in one go, so that nothing else can move meanwhile.
func footStaysStill(p page, _ running) {
	p.do(chromedp.EmulateViewport(1600, 600))
	p.visit("?kind=pressure&subregions=7&last=1h")
	p.see("#rows", "kPa")
	if got := p.await(`
		const [{showAnswer}, {get}] = await Promise.all([import('./answer.js'), import('./api.js')]);
		const query = new URLSearchParams(location.search), answer = await get('v1/readings', query, 60000);
		const top = () => document.querySelector('#rows tbody').getBoundingClientRect().top;
		showAnswer(query, {...answer, pending: answer.readings.slice(0, 5).map(r => ({...r, band: [80, null]}))}, 'renewed');
		scrollTo(0, 1e6);
		const before = top();
		showAnswer(query, {...answer, pending: []}, 'renewed');
		return [scrollY > 0, document.querySelector('#pending').hidden, Math.round(Math.abs(top() - before))];`); got != "true,true,0" {
		p.Errorf("scrolled, the list gone, pixels moved: %s", got)
	}
}

func twoFilesAreSavedAtOnce(p page, _ running) {
	p.visit("?kind=pressure&subregions=7&last=6s")
	p.see("#verdict", "in subregion 7")
	p.eval(`(real => { const held = new Promise(resolve => window.release = resolve);
		fetch = async (url, init) => (url.includes('v1/proof') && await held, real(url, init)) })(fetch)`)
	p.click("#proof")
	p.see("#export-progress", "Fetching levee-proof-")
	p.download("#export", "levee-pressure-*.csv")
	p.see("#export-progress", "Saved levee-pressure-", "Fetching levee-proof-")
	p.eval("release()")
	p.see("#export-progress", "Saved levee-proof-", "Saved levee-pressure-")
}

// streamResumesFromItsLastLabel has a first stream that breaks off within a label. Times are seconds after the start.
func streamResumesFromItsLastLabel(p page, _ running) {
	got := p.await(`
		const {Standing} = await import('./stream.js'), told = [], end = new AbortController(), real = fetch;
		const start = Date.UTC(2030, 0), at = (s) => new Date(start + 1000 * s).toISOString();
		const head = (s) => ({label: 'complete', started: at(0), from: at(s - 10), to: at(s), asked: at(s), watermark: at(s - 2), subregions: [{subregion: 1, label: 'complete'}]});
		const event = (name, data, id) => 'event: ' + name + '\ndata: ' + JSON.stringify(data) + (id ? '\nid: ' + id : '') + '\n\n';
		const row = (s) => ({subregion: 1, sensor: 7, time: at(s), value: 90}), gap = (from, to) => ({subregion: 1, sensor: 9, from: at(from), to: at(to)});
		const late = (entries) => event('change', {late: entries});
		const streams = [
			event('answer', {...head(30), readings: [row(25)], gaps: [gap(21, 27)]}) + event('label', head(30), 'first') + event('label', head(31), 'cut').slice(0, -1),
			event('answer', head(90)) + late({readings: [row(25)], gaps: [gap(21, 27)]}) + late({readings: [row(40)]}) + late({gaps: [gap(50, 60)]}) +
				event('label', {...head(90), missed: {subregions: [1], from: at(5), to: at(6)}}, 'second'),
		];
		navigator.locks.request = (name, options, use) => use({});
		fetch = (url, init) => {
			if (!url.includes('made=up')) return real(url, init);
			told.push(init.headers['Last-Event-ID'] ?? 'none');
			if (streams.length === 0) end.abort();
			return Promise.resolve(new Response(streams.shift()));
		};
		await new Standing(new URLSearchParams('made=up'), (m) => told.push([Date.parse(m.from) - start, Date.parse(m.to) - start].join(' '))).follow(end.signal, () => {}, () => {});
		return told;`)
	if got != "none,first,39999 40000,39999 60000,5000 60000,second" {
		p.Errorf("the ids sent and the times missed: %s", got)
	}
}

// heldUpLabelIsNotBelieved has a server stall for 2.5 s with its first label made. The tab has no seat, and must stay for the second.
func heldUpLabelIsNotBelieved(p page, _ running) {
	got := p.await(`
		const {Standing} = await import('./stream.js'), shown = [], end = new AbortController(), real = fetch;
		const at = (s) => new Date(Date.UTC(2030, 0) + 1000 * s).toISOString();
		const head = {label: 'complete', started: at(0), from: at(10), to: at(20), watermark: at(18), subregions: [{subregion: 1, label: 'complete'}], gaps: []};
		const event = (name, data) => 'event: ' + name + '\ndata: ' + JSON.stringify(data) + '\n\n';
		const text = event('answer', head) + event('label', {...head, asked: at(20)}) + event('label', {...head, label: 'suspect', asked: at(80)});
		navigator.locks.request = (name, options, use) => use(null);
		fetch = (url, init) => url.includes('made=up') ? new Promise((resolve) => setTimeout(resolve, 2500, new Response(text))) : real(url, init);
		await new Standing(new URLSearchParams('made=up'), () => {}).follow(end.signal, (answer) => shown.push(answer().label) === 3 && end.abort(), () => {});
		return shown;`)
	if got != "unavailable,unavailable,suspect" {
		p.Errorf("the labels shown: %s", got)
	}
}

// lateLabelIsNotBelieved gives a stream whose second label was asked for 5 s before its first, which is how a delay looks.
func lateLabelIsNotBelieved(p page, _ running) {
	got := p.await(`
		const {Standing} = await import('./stream.js'), shown = [], end = new AbortController(), real = fetch;
		const at = (s) => new Date(Date.UTC(2030, 0) + 1000 * s).toISOString();
		const head = {label: 'complete', started: at(0), from: at(10), to: at(20), watermark: at(18), subregions: [{subregion: 1, label: 'complete'}], gaps: []};
		const event = (name, data) => 'event: ' + name + '\ndata: ' + JSON.stringify(data) + '\n\n';
		const text = event('answer', head) + [20, 15, 80].map((s) => event('label', {...head, asked: at(s)})).join('');
		navigator.locks.request = (name, options, use) => use({});
		fetch = (url, init) => url.includes('made=up') ? Promise.resolve(new Response(text)) : real(url, init);
		await new Standing(new URLSearchParams('made=up'), () => {}).follow(end.signal, (answer) => {
			shown.push(answer().label);
			if (answer().asked === at(80)) end.abort();
		}, () => {});
		return shown.slice(-2);`)
	if got != "unavailable,complete" {
		p.Errorf("after a late label and a prompt one: %s", got)
	}
}

// labelsThatStayLateBeginANewStream sets the server's clock back after the first label. The page's own clock moves only with the labels.
func labelsThatStayLateBeginANewStream(p page, _ running) {
	got := p.await(`
		const {Standing} = await import('./stream.js'), end = new AbortController(), real = fetch;
		const at = (s) => new Date(Date.UTC(2030, 0) + 1000 * s).toISOString();
		const head = {label: 'complete', started: at(0), from: at(10), to: at(20), watermark: at(18), subregions: [{subregion: 1, label: 'complete'}], gaps: []};
		const event = (name, data) => 'event: ' + name + '\ndata: ' + JSON.stringify(data) + '\n\n';
		const asked = Array.from({length: 60}, (_, i) => at(20 + i - (i ? 1.7 : 0)));
		const text = event('answer', head) + asked.map((asked) => event('label', {...head, asked})).join('');
		let [streams, labels] = [0, 0];
		performance.now = () => 1000 * labels;
		navigator.locks.request = (name, options, use) => use({});
		fetch = (url, init) => url.includes('made=up') ? (++streams > 1 && end.abort(), Promise.resolve(new Response(text))) : real(url, init);
		await new Standing(new URLSearchParams('made=up'), () => {}).follow(end.signal, (answer) => {
			labels = asked.indexOf(answer().asked) + 1;
		}, () => {});
		return labels < 10 ? 'soon' : 'after ' + labels + ' labels';`)
	if got != "soon" {
		p.Errorf("it began a new stream %s", got)
	}
}

// followedSensorIsDated has an answer that is not live, and a window without readings, so that the roster is asked.
func followedSensorIsDated(p page, r running) {
	start := r.awaitComplete(7).Started
	sensor := p.await(`return (await (await import('./api.js')).get('v1/sensors', {subregions: '7'})).sensors.find((s) => s.kind === 'pressure' && s.state === 'reporting').sensor`)
	p.visit(fmt.Sprintf("?kind=pressure&subregions=7&from=%v&to=%v&follow=%s", start-2000, start-1000, sensor))
	p.see("#followed", "As of ", " ago: Sensor "+sensor+": ", "and was then ", "It was last heard at ")
	// Only the statement grows older, and not the sensor's last word.
	p.require("document.querySelectorAll('#followed [data-since]').length === 1")
	p.visit("?kind=pressure&subregions=7&last=1m&live=on&follow=" + sensor)
	p.see("#followed", "As of ", " ago: Sensor "+sensor+", latest: ")
}

func outageIsNotThePresent(p page, r running) {
	p.visit("?kind=pressure&subregions=11&last=1m&map=7")
	eventually(p.T, "the highest reading with its time", func() bool {
		return regexp.MustCompile(`Highest now: sensor \d+, [\d.]+ kPa at \d\d:\d\d:\d\d`).MatchString(p.text("#map"))
	})
	p.see("#freshness", "Accounted for up to")

	r.fault("cut storage 5-9")
	p.see("#map", "Highest now: unknown, since storage 7 is down or cut off")
	p.see("#freshness", "not accounted for in subregions 5–9", "The rest is accounted")
	cut := time.Now()
	p.require(fmt.Sprintf("Date.parse(document.querySelector('#freshness .headline [data-since]').dataset.since) < %d", cut.UnixMilli()))

	p.see("#silent", "may well be working")
	p.see("#silent-7 summary", "all unheard")
	p.require("!document.querySelector('#silent-7 .buttons [aria-label^=Retire]')") // each alone can be, with a warning
	p.require("!!document.querySelector('#silent-1 [aria-label^=Retire]')")         // these are dead
	p.see("#subregion", "unheard sensors")
	eventually(p.T, "unheard sensors on the command line", func() bool {
		c := begin(p.T, "sensors", "--dir", r.dir, "--subregions", "7")
		<-c.exited
		return regexp.MustCompile(`(?m)of them unheard(?s:.*)^\d+ +\w+ +unheard `).Match(c.output.Bytes())
	})

	// This window begins before the network did, so it passes over nothing.
	p.visit("?kind=pressure&subregions=7&last=1h&live=on")
	p.see("#verdict .badge", "unavailable")
	for range 10 { // for longer than labels may be apart
		renewed(p)
	}
	r.fault("heal storage 5-9")
	p.require("!document.querySelector('#verdict .badge.unavailable')")
	p.lacks("#missed", "too late")
}

func labelLapsesInEveryTab(p page, r running) {
	ctx, closeTab := chromedp.NewContext(p.ctx)
	defer closeTab()
	polling := signedIn(page{p.T, ctx}, r, 0)
	polling.eval("navigator.locks.request = (name, options, use) => use(null)") // it gets no seat
	for _, tab := range []page{p, polling} {
		// No request times out, so only the label's own age can end it.
		tab.eval("AbortSignal.timeout = () => new AbortController().signal, (real => void (setTimeout = (f, ms) => ms < 60000 ? real(f, ms) : 0))(setTimeout)")
		tab.setHidden(false)
		tab.visit("?kind=pressure&subregions=11&last=6s&live=on")
		tab.see("#verdict", "in subregion 11.", "Nothing that belongs here is missing")
	}
	p.setHidden(true)
	r.bothControls("pause")
	p.setHidden(false)
	for _, tab := range []page{p, polling} {
		tab.see("#verdict .badge", "unavailable")
		tab.lacks("#verdict", "Nothing that belongs here is missing")
	}
	time.Sleep(6 * time.Second) // the window passes over the break
	r.bothControls("resume")
	for _, tab := range []page{p, polling} {
		tab.see("#verdict .badge", "complete")
		tab.see("#missed", "subregion 11", "too late")
	}
}

func cutOffProcessSaysSo(p page, r running) {
	p.see("#log", "No operator has acted")
	r.bothControls("cut")
	p.see("#unfit", "may be short or old", "cannot reach most of its storage nodes")
	for _, list := range []string{"#alarms", "#silent", "#maintenance", "#log", "#danger"} {
		p.see(list, "may be short or old")
	}
	p.lacks("#log", "No operator has acted")
	p.see("#freshness", "ot accounted for", "subregions 0–11")
	p.lacks("#freshness", "ccounted for up to")
	r.bothControls("heal")
	p.require("document.querySelector('#unfit').hidden")
	p.see("#log", "No operator has acted")
}

func reportSaysWhenNobodyWatched(p page, r running) {
	r.awaitComplete(11)
	r.bothControls("kill")
	killed := time.Now()
	time.Sleep(12 * time.Second) // a shorter break is not told
	restarted := time.Now()
	r.bothControls("restart")
	r.awaitComplete(11)
	p.see("#link", "Live")
	told := regexp.MustCompile(`Nobody could see subregions 0-11 from (?:\d+ \w+ )?(\S+) to (?:\d+ \w+ )?(\S+):`)
	// A time of day is taken for the one that is nearest.
	beyond := func(text string, t time.Time) time.Duration {
		clock, _ := time.Parse(time.TimeOnly, text)
		day := 24 * time.Hour
		d := clock.Sub(clock.Truncate(day)) - t.Truncate(time.Second).Sub(t.Truncate(day))
		return d - d.Round(day)
	}
	eventually(p.T, "the break in the report", func() bool {
		p.require("!document.querySelector('#report-progress [aria-busy=true]')")
		for _, m := range told.FindAllStringSubmatch(p.download("#report", "levee-report-*.html"), -1) {
			if beyond(m[1], killed) <= 0 && beyond(m[2], restarted) >= 0 {
				return true
			}
		}
		return false
	})
}

// retiredSensorsLeaveTheirPlaceOutOfSight has one subregion with none retired, one with some, and one with all.
func retiredSensorsLeaveTheirPlaceOutOfSight(p page, _ running) {
	got := p.await(`
		const {cellsOf, showTrust} = await import('./levee.js'), at = (s) => new Date(Date.UTC(2100, 0) + 1000 * s).toISOString();
		const part = (subregion, expected, retired) => ({subregion, label: 'complete', expected, delivered: expected, retired, silent: 0, readings: 0, pending: 0, banded_gaps: 0, recovered: 0});
		const cells = cellsOf({from: at(0), watermark: at(110), to: at(120), subregions: [part(0, 80, 0), part(1, 76, 1), part(2, 0, 20)]}, true);
		showTrust(cells, false);
		return cells.map((c) => c.dark) + ' ' + document.querySelector('#trust').lastElementChild.textContent;`)
	if got != "false,false,true Nothing is expected of retired sensors in subregions 1–2." {
		p.Errorf("it shows: %s", got)
	}
}

// streamThatBeginsInABreakHasMissedIt has its first try fail, as if a minute before the answer.
func streamThatBeginsInABreakHasMissedIt(p page, _ running) {
	got := p.await(`
		const {Standing} = await import('./stream.js'), told = [], end = new AbortController(), real = fetch;
		const start = Date.UTC(2030, 0), at = (s) => new Date(start + 1000 * s).toISOString();
		const standing = new Standing(new URLSearchParams('last=77s'), (m) => told.push(m.from <= at(840), m.to === at(900)));
		window.fetch = (url, ...rest) => (String(url).includes('last=77s') ? Promise.resolve(new Response('')) : real(url, ...rest));
		await standing.follow(end.signal, () => {}, () => end.abort());
		window.fetch = real;
		standing.unshown.began -= 60000;
		standing.take('answer', {from: at(900), to: at(930), watermark: at(925), subregions: [{subregion: 1, label: 'complete'}], started: at(0), gaps: []});
		return told;`)
	if got != "true,true" {
		p.Errorf("missed: %s", got)
	}
}

// A process that is catching up lists alarms, and answers no query.
func dangerIsNamedWhileQueriesAreRefused(p page) {
	p.eval(`(real => void (window.answering = real, fetch = (url, init) =>
		url.includes('v1/overview') ? Promise.resolve(Response.json({detail: 'it is catching up'}, {status: 503})) : real(url, init)))(fetch)`)
	p.see("#trust", "Unknown")
	p.see("#danger", "Danger (", "More could be hidden")
	p.eval("void (fetch = answering)")
	p.see("#trust", "subregions are complete")
}
