package main

import (
	"fmt"
	"net/http"
	"strings"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"example.com/levee/client"
)

// renewed waits until the answer on the page has been renewed.
func renewed(p page) {
	p.Helper()
	before := p.text("#verdict b")
	eventually(p.T, "a renewal", func() bool { return p.text("#verdict b") != before })
}

func renewalsLeaveTheReaderAlone(p page) {
	p.click("[name=live]")
	p.require("location.search.includes('live=on')")
	renewed(p)
	p.eval("document.querySelector('#rows').style.width = '200px'") // so that the table scrolls sideways
	p.eval(`(window.cell = document.querySelector('#rows td')), (window.read = cell.textContent), getSelection().selectAllChildren(cell),
		(document.querySelector('#rows .scroll').scrollLeft = 9), (window.button = document.querySelector('#export')).focus()`)
	renewed(p)
	renewed(p)
	p.see("#rows", "Held while you read")
	p.require("cell.isConnected && String(getSelection()) === read && document.activeElement === button && document.querySelector('#rows .scroll').scrollLeft === 9")
	p.eval("getSelection().empty(), document.querySelector('#rows').style.width = ''")

	p.enter("[name=lower]", "7")
	p.see("#edited", "The form has changed")
	p.see("#answer.stale", "in subregion 8")
	p.click("[name=live]")
	p.see("#verdict", "above 7 kPa")
}

func formTakesWhatThePagePrints(p page) {
	p.enter("[name=lower]", "eighty\r")
	p.see("#query-error", "eighty")
	p.enter("[name=lower]", "any")
	p.require("document.querySelector('#query-error').textContent === ''")
	p.enter("[name=last]", " ")
	p.enter("[name=subregions]", "toe drain, 7–8\r")
	p.see("#verdict", "pressure readings in subregions 1, 7–8.")
	p.require("location.search.includes('last=10m')")

	printed := p.text("#verdict .line span:not(.badge) b")
	p.eval("(e => (e.value = 'between') && e.dispatchEvent(new Event('change')))(document.querySelector('[name=window]'))")
	p.require("document.querySelector('#between [type=datetime-local]').checkVisibility()")
	p.enter("[name=to]", printed+"\r")
	p.require("location.search.includes('to=') && !document.querySelector('#answer').hidden")

	p.eval("history.pushState(null, '', '?kind=pressure&above=80&subregions=1&last=5m'), dispatchEvent(new Event('popstate'))")
	p.see("#verdict", "above 80 kPa in subregion 1.")
}

// serversFail has the page outlive its own control process, and then say so when it has none.
func serversFail(p page, r running) {
	p.enter("[name=subregions]", "8\r")
	r.fault("kill control 0")
	p.see("#link", "Live, from control 1")
	p.see("#verdict .badge", "complete")
	renewed(p)
	p.do(chromedp.Reload())
	p.see("#link", "Live, from control 1")
	p.see("#addresses", "control 0 at", "control 1 at")
	p.see("#alarms", "Misbehaviour in subregion 1")
	p.see("#verdict .badge", "complete")

	// The last process gives its answer with 503, and there is no better one.
	r.fault("cut control 1")
	p.visit("?kind=pressure&above=80&subregions=9&last=1m")
	p.see("#verdict", "unavailable", "subregion 9")
	p.visit("?kind=pressure&above=80&subregions=8&last=5m&live=on")
	r.fault("heal control 1")
	p.see("#verdict .badge", "complete")

	r.fault("pause control 1")
	p.see("#lost", "No contact with the control center")
	for _, signal := range []string{"#danger", "#trust", "#freshness"} {
		p.see(signal, "Unknown")
	}
	p.see("#alarms", "Not up to date", "Misbehaviour in subregion 1")
	p.see("#verdict .badge", "unavailable")
	p.require("getComputedStyle(document.querySelector('#answer')).opacity < 1")

	r.fault("restart control 0")
	p.see("#link", "Live, from control 0")
	p.see("#danger", "Danger (")
	r.fault("resume control 1")
}

const ticked = "document.querySelector('[name=live]').checked"

func liveRowsStandStillButAreNotStuck(p page) {
	p.visit("?kind=pressure&above=80&subregions=1&last=5m&live=on")
	p.see("#verdict", "in subregion 1.")
	renewed(p) // the same query's answer was on the page before
	// Once there has been room for a long sentence, a short one moves nothing.
	const top = "document.querySelector('#rows').offsetTop - document.querySelector('#answer').offsetTop"
	p.eval("document.querySelector('#verdict').append('news '.repeat(200)), window.lowest = " + top)
	renewed(p)
	p.require(top + " >= lowest && document.querySelector('#rows').nextElementSibling.id === 'pending'")

	for _, hold := range []func(){
		func() {
			p.do(chromedp.Click(chromedp.CSS("#gaps .evidence")))
			p.see("#evidence", "Witnesses")
			p.do(chromedp.KeyEvent(kb.Escape))
		},
		func() {
			p.click(`#gaps [aria-label="Next page"]`)
			p.see("#gaps", "Held while you read")
			p.click("#query button")
		},
	} {
		hold()
		renewed(p)
		p.require("!/Held/.test(document.querySelector('#gaps').innerText) && /1–8 of/.test(document.querySelector('#gaps').innerText)")
	}

	p.require(ticked)
	p.enter("[name=lower]", "eighty")
	p.require("!" + ticked)
	p.click("#query button")
	p.see("#query-error", "eighty")
	p.require("!" + ticked)
	p.enter("[name=lower]", "80\r")
	p.require(ticked)
	p.visit("?kind=pressure&subregions=8&from=2020-01-01T00:00:00Z&live=on")
	p.require("!" + ticked)
}

// streams returns the sum of the control processes' open streams.
func (r running) streams() (sum int) {
	r.Helper()
	for _, server := range r.info().Control {
		c, err := client.New(client.Config{Servers: []string{server}, Token: r.info().Token})
		if err != nil {
			r.Fatal(err)
		}
		defer c.Close()
		reply, err := c.Do(r.Context(), http.MethodGet, "/metrics", nil)
		if err != nil {
			r.Fatal(err)
		}
		_, rest, _ := strings.Cut(string(reply.Body), "\nlevee_streams ")
		var n int
		if _, err := fmt.Sscan(rest, &n); err != nil {
			r.Fatal(err)
		}
		sum += n
	}
	return sum
}

// sevenTabsAreLive is about plain HTTP, where the browser has six connections for them all.
func sevenTabsAreLive(p page, r running) {
	const query = "?kind=pressure&above=80&subregions=8&last=4s&live=on"
	// A slow machine must not make a tab give up on its server, or leave it for another. One that gets no connection then waits for ever.
	const patient = `window.timeout = AbortSignal.timeout, AbortSignal.timeout = () => new AbortController().signal, window.fetchAnywhere = fetch,
		fetch = (url, init) => new URL(url, location).origin === location.origin ? fetchAnywhere(url, init) : Promise.reject(new TypeError('elsewhere'))`
	p.eval(patient)
	defer p.eval("void (AbortSignal.timeout = timeout, fetch = fetchAnywhere)")
	p.visit(query)
	tabs := []page{p}
	for range 6 {
		ctx, closeTab := chromedp.NewContext(p.ctx)
		defer closeTab()
		tab := page{p.T, ctx}
		tab.do() // opens it
		if _, err := chromedp.Call(ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: patient}); err != nil {
			p.Fatal(err)
		}
		tab.do(chromedp.Navigate(r.info().Control[0] + "/" + query + "#token=" + r.info().ViewerToken))
		tabs = append(tabs, tab)
	}
	p.returnToOwnProcess()
	for _, tab := range tabs {
		tab.see("#verdict", "in subregion 8.")
		tab.require("!!window.timeout")
		tab.setHidden(false)
	}
	for _, tab := range tabs {
		renewed(tab)
		tab.require("document.querySelector('#link').innerText === '● Live'")
	}
	// The server counts a tab that has hung up until a write to it fails, which takes about as long as the tab rests.
	// Five that poll out of step would never all be uncounted, so from here on streams begin together.
	const inStep = `(real => void (window.realFetch = real, fetch = async (url, init) => {
		if (String(url).includes('readings/stream')) await new Promise(go => setTimeout(go, 5000 - Date.now() % 5000));
		return real(url, init);
	}))(fetch)`
	for _, tab := range tabs {
		tab.eval(inStep)
	}
	defer p.eval("void (fetch = realFetch)")
	eventually(p.T, "two streams for all the tabs", func() bool { return r.streams() == 2 })
	for _, tab := range tabs {
		tab.setHidden(true)
	}
	eventually(p.T, "the hidden tabs' streams end", func() bool { return r.streams() == 0 })
	p.setHidden(false)
	eventually(p.T, "a stream for the tab in sight", func() bool { return r.streams() == 1 })
}

// serverHangs has a live query and a note begin while the page's own control process hangs.
func serverHangs(p page, r running) {
	p.require("!!navigator.serviceWorker.controller")
	p.click("#handover [aria-label^=Note]")
	p.enter("#act-comment", "during a hang")
	// A new first answer may take a minute, and that wait is made endless here: only the move can start it.
	p.eval("(real => void (setTimeout = (f, ms) => ms < 60000 ? real(f, ms) : 0))(setTimeout)")
	r.fault("pause control 0")
	p.click("#act-confirm")
	p.visit("?kind=pressure&above=7&subregions=8&last=1m&live=on")
	p.see("#link", "Live, from control 1 at "+strings.TrimPrefix(r.info().Control[1], "http://"))
	p.see("#notes", "during a hang")
	p.see("#verdict", "above 7 kPa")

	p.do(chromedp.Reload())
	p.see("#link", "Live, from control 1")
	r.fault("resume control 0")
	r.awaitComplete(8)
	if found := r.logged("during a hang"); len(found) != 1 {
		p.Errorf("the note is logged as %+v", found)
	}
}
