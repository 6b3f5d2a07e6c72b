package main

import "github.com/chromedp/chromedp"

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
	p.do(chromedp.EmulateViewport(390, 800))
	p.eval(`(window.cell = document.querySelector('#rows td')), (window.read = cell.textContent), getSelection().selectAllChildren(cell),
		(document.querySelector('#rows .scroll').scrollLeft = 9), (window.button = document.querySelector('#export')).focus()`)
	renewed(p)
	renewed(p)
	p.see("#rows", "Held while you read")
	p.require("cell.isConnected && String(getSelection()) === read && document.activeElement === button && document.querySelector('#rows .scroll').scrollLeft === 9")
	p.do(chromedp.EmulateViewport(1600, 1200))
	p.eval("getSelection().empty()")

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
