package main

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// markup must stay text wherever it is shown.
const markup = `<img src=x onerror="alert(1)"><b>&amp;`

func TestConsole(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/console.yaml")
	info, p := r.info(), openPage(t, path)
	address := info.Control[0] + "/?kind=pressure&above=80&subregions=1&last=5m"

	p.do(chromedp.Navigate(address))
	viewerSignsIn(p, info.ViewerToken)
	p.do(chromedp.Navigate(address + "#token=" + info.Token))
	p.see("#role", "Operator")
	if got := p.eval("location.href"); got != address {
		t.Errorf("the address to share is %s", got)
	}
	for _, step := range []func(page){dangerAndTrustAreApart, dangerIsNamedWhileQueriesAreRefused, worstIsShownWithWhatIsSilent, answerExplainsItself, plotFollowsASensor, rowsSortAndFilter, renewalsLeaveTheReaderAlone, formTakesWhatThePagePrints,
		formFollowsTheAddress, missingReadingHasWitnesses, mapShowsTheField, smallScreens,
		worseDangerIsNamedFirst, lateAlarmSaysWhenItsDangerWas, readingsAreOfTheAlarmsPlace, filterIsForOneQuery, buttonsLeadToThePlace, wideAlarmOpensItsWorstSubregion, acknowledgeIsNearByKeyboard,
		timesAreReadAsMeant, liveRowsStandStillButAreNotStuck, mapShowsTheField, cancelledActionStaysCancelled, operatorActs, handover, errorsAreInThePagesWords} {
		step(p)
	}
	for _, step := range []func(page, running){followedSensorIsSeenToFall, savedProofVerifies, noteKeepsAnAnswer, noteOutlastsEscapeALostReplyAndRoutine, sevenTabsAreLive, namedTokenIsNotAskedForAName} {
		step(p, r)
	}
	if other := p.eval(`performance.getEntriesByType('resource').filter(e => !e.name.startsWith(location.origin)).map(e => e.name)`); other != "" {
		t.Errorf("the page loaded %s", other)
	}

	serverHangs(p, r)
	p.do(chromedp.Navigate(address + "&live=on"))
	r.fault("kill storage 7")
	p.see(`.cell[data-subregion="7"]:has(.blind)`, "✕")
	p.see("#alarms", "Node down in subregion 7")
	p.see("#worst-places", "It could be worse in")
	serversFail(p, r)

	r.fault("kill radio 0")
	p.see("#freshness", "without a reading from subregions 0–11")
	p.see("#danger", "Danger (", "More could be hidden")

	p.do(chromedp.Navigate(info.Control[0] + "/?kind=pressure&abov=80&last=5m"))
	p.see("#query-error", "abov")
	p.do(chromedp.Navigate(info.Control[0] + "/#token=" + info.Token + "%E2%80%A6"))
	p.see("#sign-in-error", "damaged")
	p.enter("#token", info.Token+"\r")
	p.see("#role", "Operator")
}

// cancelledActionStaysCancelled holds a bulk retire at its first request,
// cancels it, and opens another dialog before the request returns.
func cancelledActionStaysCancelled(p page) {
	p.eval(`(real => { window.posts = 0; fetch = (url, init) => init.method !== 'POST' || window.released ? real(url, init) :
		new Promise(resolve => { posts++; window.release = () => resolve(new Response('{}')) }) })(fetch)`)
	p.click("#silent-4 summary")
	p.click(`#silent-4 .buttons [aria-label^="Retire"]`)
	p.enter("#act-by", "Anna")
	p.enter("#act-comment", "all of them")
	p.click("#act-confirm")
	eventually(p.T, "the first request", func() bool { return p.eval("posts") == "1" })
	p.see("#act-progress", "0 of ")
	p.click("#act-cancel")
	// This one has been killed. A living sensor that has walked out of contact is listed too, and voids its retirement when it is back.
	p.click(`#silent-4 td [aria-label="Retire sensor 48"]`)
	p.eval("release(), setTimeout(() => window.released = true, 200)")
	eventually(p.T, "the request's return", func() bool { return p.eval("window.released") == "true" })
	if posts, title := p.eval("posts"), p.text("#act-title"); posts != "1" || title == "" {
		p.Errorf("a cancelled action made %s requests, and left the next dialog as %q", posts, title)
	}
	p.click("#act-cancel")
	p.click("#silent-4 summary")
}

func viewerSignsIn(p page, token string) {
	p.enter("#token", "wrong\r")
	p.see("#sign-in-error", "does not accept")
	p.enter("#token", token+"\r")
	p.see("#role", "Viewer")
	p.unfold("[data-kind=misbehaviour]")
	p.see("#alarms", "Misbehaviour in subregion 1", "Proven by signatures: storage 1")
	if buttons := p.text("#alarms button"); strings.Contains(buttons, "Acknowledge") {
		p.Errorf("a viewer is offered %q", buttons)
	}
}

func dangerAndTrustAreApart(p page) {
	p.see(`.cell[data-subregion="1"]`, "▲", "!")
	p.see(`.cell[data-subregion="4"] .sign`, "≈")
	p.see(`.cell[data-subregion="8"] .sign`, "✓")
	p.see("#danger", "Danger (", "Toe drain", "km 0.", "Peak ", "More could be hidden")
	p.see("[data-kind=danger]", "Toe drain", "Peak ")
	p.see("#trust", "suspect", "gaps-explained")
	p.see("#freshness", "s to the watermark")
}

func worstIsShownWithWhatIsSilent(p page) {
	p.see("#worst-places", "Toe drain", "kPa")
	p.see("#worst-sensors .beyond", "kPa")
	p.see("#worst-sensors p", "suspect", "reporting", "silent sensors")
	p.click("#worst-places td button")
	p.see("#verdict", "km ")
	p.eval("history.back()")
	p.see("#verdict", "above 80 kPa in subregion 1")
}

func answerExplainsItself(p page) {
	p.click("#query button")
	p.see("#verdict", "suspect", "Watermark", "above 80 kPa in subregion 1", "Storage withheld")
	for _, mark := range []string{"path.limit", ".mark.reading", ".mark.withheld"} {
		p.see("#plot > svg "+mark, "drawn")
	}
	p.see("#rows", "kPa")
	if measured := p.text("#gaps td[data-column=Measured]"); strings.Contains(measured, " to ") || !strings.Contains(measured, "kPa") {
		p.Errorf("the withheld readings measured %q", measured)
	}
	p.click("#gaps .evidence")
	p.see("#evidence", "withheld", "was recovered: ", "It is among the rows", "proof of withholding", "to storage 1", "without this reading")
	p.click("#evidence button")

	if text := p.download("#export", "levee-pressure-*.csv"); !strings.Contains(text, "suspect") || !strings.Contains(text, "withheld") {
		p.Errorf("the export lacks its label or gaps:\n%s", text)
	}
	p.see("#export-progress", "Saved levee-pressure-")
}

func formFollowsTheAddress(p page) {
	p.enter("[name=subregions]", "4\r")
	p.see("#verdict", "in subregion 4", "could have measured anything")
	p.see("#plot > svg .mark.silent", "drawn")
	if got := p.eval("location.search"); got != "?kind=pressure&above=80&subregions=4&last=5m" {
		p.Errorf("the address ends in %s", got)
	}
	p.enter("[name=subregions]", markup+"\r")
	p.see("#query-error", markup)
	if stale := p.text("#answer"); stale != "" {
		p.Errorf("an old answer stands under a refused query: %s", stale)
	}
	p.eval("history.back()")
	p.see("#verdict", "in subregion 4")
	if got := p.eval("document.querySelector('[name=subregions]').value"); got != "4" {
		p.Errorf("the form says %q after going back", got)
	}
}

func missingReadingHasWitnesses(p page) {
	p.enter("[name=subregions]", "11\r")
	p.click("[name=live]")
	p.see("#verdict", "in subregion 11", "never arrived")
	p.see("#plot > svg .mark.missing", "drawn")
	eventually(p.T, "a challenge in the evidence", func() bool {
		p.click("#gaps .evidence")
		p.see("#evidence", "Challenges and replies")
		defer p.click("#evidence button")
		text := p.text("#evidence")
		return strings.Contains(text, "carried its digest") && strings.Contains(text, "Challenge to storage")
	})
}

func mapShowsTheField(p page) {
	p.click(`.cell[data-subregion="4"]`)
	p.see("#subregion", "Subregion 4", "silent", "Highest now: sensor", "Busiest: sensor", "Trend of all pressure readings in subregion 4")
	for _, shape := range []string{".station", ".hushed", `.route[d^="M"]`} {
		p.see("#map svg "+shape, "drawn")
	}
}

func operatorActs(p page) {
	p.click(`[data-kind=misbehaviour] [aria-label^=Acknowledge]`)
	p.enter("#act-by", "  ")
	if p.eval("document.querySelector('#act-by').checkValidity()") != "false" {
		p.Error("a blank name is accepted")
	}
	p.enter("#act-by", "<i>Anna</i>")
	p.enter("#act-comment", markup)
	p.click("#act-confirm")
	p.see("#log", "acknowledged alarm", markup)
	p.see("[data-kind=misbehaviour].seen", "✓")
	if p.eval("!!document.activeElement.closest('[data-kind=misbehaviour]')") != "true" {
		p.Errorf("after an action the focus is on %s", p.eval("document.activeElement.nodeName"))
	}
	p.unfold("[data-kind=misbehaviour]")
	p.see("[data-kind=misbehaviour]", "Acknowledged by <i>Anna</i>", markup)

	p.click("#silent-4 summary")
	// This one has been killed. A living sensor that has walked out of contact is listed too, and voids its retirement when it is back.
	p.click(`#silent-4 td [aria-label="Retire sensor 48"]`)
	subject := strings.TrimPrefix(p.text("#act-title"), "Retire ")
	p.enter("#act-comment", "washed away")
	p.click("#act-confirm")
	p.see("#log", "retired "+subject+" washed away")
	p.see("#subregion", "1 retired")

	p.click(`#silent-4 .buttons [aria-label^="Retire"]`)
	subject = strings.TrimPrefix(p.text("#act-title"), "Retire ")
	p.enter("#act-comment", "the rest")
	p.click("#act-confirm")
	p.see("#log", "retired "+subject+" the rest")
	p.click("#resting summary")
	p.see("#resting td[data-column=State]", "retired", "spare")
}

func handover(p page) {
	p.click(`#handover [aria-label^=Note]`)
	p.enter("#act-comment", "patrol sent to the toe drain")
	p.click("#act-confirm")
	p.see("#log", "patrol sent to the toe drain")
	if report := p.download("#report", "levee-report-*.html"); !strings.Contains(report, "patrol sent to the toe drain") {
		p.Errorf("the report lacks the note:\n%s", report)
	}
}
