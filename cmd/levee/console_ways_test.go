package main

import (
	"fmt"
	"strings"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// These steps find their way about the page: by its buttons, by keyboard, and on a phone.

// inSight requires an element to begin on the screen, below the header.
func (p page) inSight(selector string) {
	p.Helper()
	p.require(fmt.Sprintf(`(box => box.top >= document.querySelector('#top').offsetHeight && box.top < innerHeight && box.left >= 0 && box.right <= innerWidth)
		(document.querySelector(%q).getBoundingClientRect())`, selector))
}

func (p page) focusIsOn(selector string) {
	p.Helper()
	p.require(fmt.Sprintf("document.activeElement.matches(%q)", selector))
}

func buttonsLeadToThePlace(p page) {
	p.do(chromedp.EmulateViewport(390, 700))
	defer p.do(chromedp.EmulateViewport(1600, 1200))
	p.visit("?kind=pressure&above=80&subregions=1&last=5m&map=1")
	p.see("#map", "Highest now")
	p.see("#verdict", "in subregion 1.")
	for _, cell := range []string{"#rows td[data-column=Value]", "#rows td[data-column=km]", "#gaps td[data-column=Measured]", "#gaps td[data-column=Cause]"} {
		p.eval(fmt.Sprintf("scrollBy(0, document.querySelector(%q).getBoundingClientRect().top - 300)", cell))
		p.inSight(cell)
	}

	p.click("#rows [aria-label^=Follow]")
	p.inSight("#plot")
	p.inSight("#followed")
	p.click("#to-map") // whose panel is open already
	p.inSight("#subregion h3")
	p.inSight("#map .ring")
	p.do(chromedp.KeyEvent(kb.Escape))
	p.focusIsOn("#to-map")

	p.click(`.cell[data-subregion="4"]`)
	p.see("#hushed", "silent sensors: ")
	p.click("#hushed summary")
	// The scenario kills sensors 48 to 53. A living one that has walked out of contact is listed too, until it is back.
	var buttons []string
	for sensor := 48; sensor <= 53; sensor++ {
		buttons = append(buttons, fmt.Sprintf(`#hushed [aria-label="Follow sensor %d"]`, sensor))
	}
	killed := strings.Join(buttons, ",")
	p.require(fmt.Sprintf("!!document.querySelector(%q)?.checkVisibility()", killed))
	sensor := p.eval(fmt.Sprintf("document.querySelector(%q).innerText", killed))
	p.click(fmt.Sprintf(`#hushed [aria-label="Follow sensor %s"]`, sensor))
	p.see("#map", "Following sensor "+sensor+": ", "silent. It was last heard")
	p.see("#followed", "Sensor "+sensor, "silent. It was last heard")
	p.click("#subregion .line button:last-child")
	p.focusIsOn(`.cell[data-subregion="4"]`)
}

func wideAlarmOpensItsWorstSubregion(p page) {
	defer p.alter("v1/alarms", `list => ({alarms: [...list.alarms,
		{...list.alarms.find(a => a.kind === 'misbehaviour'), id: 'wide', kind: 'node-down', subregions: [0, 1, 2]}]})`)()
	p.unfold("[data-key=wide]")
	p.click("[data-key=wide] [data-key=map]")
	p.see("#subregion h3", "Subregion 1,")
	p.click("#subregion .line button:last-child")
}

func acknowledgeIsNearByKeyboard(p page) {
	p.do(chromedp.SendKeys(chromedp.CSS("#unseen"), kb.Enter))
	p.focusIsOn("[data-kind=danger] [data-key=Acknowledge]")
	p.eval("document.querySelector('#unseen').focus()")
	for tabs := 0; p.eval("document.activeElement.dataset.key") != "Acknowledge"; tabs++ {
		if p.do(chromedp.KeyEvent(kb.Tab)); tabs > 6 {
			p.Fatal("the first Acknowledge is too many tabs away")
		}
	}
}

func timesAreReadAsMeant(p page) {
	for typed, want := range map[string]string{
		"'9:43', '10:15'":                    "2027-01-05T09:43:00Z 2027-01-05T10:15:00Z",
		"'23:00', '1:00'":                    "2027-01-04T23:00:00Z 2027-01-05T01:00:00Z",
		"'10:00', '9:00'":                    "2027-01-05T10:00:00Z 2027-01-05T09:00:00Z",
		"'2027-01-02 10:00:07 UTC', '11:00'": "2027-01-02T10:00:07Z 2027-01-02T11:00:00Z",
		"'23:00', '22:00'":                   "End “22:00” is earlier in the day than the start. Swap them, or write 2027-01-05 22:00 for the next day.",
		"'2027-01-02 8:00', '8:00'":          "2027-01-02T08:00:00Z 2027-01-03T08:00:00Z",
		"'2027-01-02', '23:00'":              "2027-01-02T00:00:00Z 2027-01-02T23:00:00Z",
		"'2027-01-02', 'now'":                "2027-01-02T00:00:00Z ",
		"'2027-02-30 10:00', 'now'":          "Start “2027-02-30 10:00”: use a time in UTC, such as 9:43 or 2027-01-05 09:43.",
	} {
		script := `import('./times.js').then(m => m.windowOf(` + typed + `, Date.parse('2027-01-05T10:06Z'))).then(w => w.from + ' ' + w.to, e => e.message)`
		if got, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise)); got != want {
			p.Errorf("%s is read as %q, %v", typed, got, err)
		}
	}
}

func errorsAreInThePagesWords(p page) {
	p.visit("?kind=pressure&above=90&below=80&last=1m")
	p.see("#query-error", "both From value 90 and To value 80")
	undo := p.alter("v1/readings?", `() => new Response('<h1>Bad Gateway</h1>', {status: 502})`)
	p.visit("?kind=pressure&above=90&last=1m")
	p.see("#query-error", "A proxy on the way could not reach the control center")
	undo()

	p.visit("?kind=pressure&subregions=4&last=2s")
	var text string // read once, since the next answer may excuse none
	eventually(p.T, "an answer that excuses retired sensors", func() bool {
		p.click("#query button")
		p.see("#verdict", "in subregion 4.")
		text = p.text("#verdict")
		return strings.Contains(text, "retired sensors")
	})
	if strings.Count(text, "retired sensors") != 1 {
		p.Errorf("the answer says %s", text)
	}
}
