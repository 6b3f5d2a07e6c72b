package main

import (
	"strings"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func plotFollowsASensor(p page) {
	eventually(p.T, "a trend of two steps", func() bool {
		p.click("#query button")
		p.see("#trend", "Trend of all pressure readings in subregion 1")
		return strings.Contains(p.text("#trend"), "kPa a minute")
	})
	p.see("#followed", "Highest: sensor", "km 0.1")
	highest, _, _ := strings.Cut(strings.TrimPrefix(p.eval("document.querySelector('#plot text.highest').textContent"), "sensor "), ":")
	p.see("#followed", "sensor "+highest+",")

	// A finger is less exact than a mouse: this one lands 15 px beside the reading.
	p.eval(`(label => {
		const plot = label.ownerSVGElement, corner = plot.getBoundingClientRect(), side = label.hasAttribute('text-anchor') ? 8 : -8;
		plot.dispatchEvent(new PointerEvent('click', {pointerType: 'touch',
			clientX: corner.left + Number(label.getAttribute('x')) + side, clientY: corner.top + Number(label.getAttribute('y')) - 4 - 15}));
	})(document.querySelector('#plot text.highest'))`)
	p.require("location.search.includes('follow=') || document.querySelector('#evidence').open")
	p.eval("document.querySelector('#evidence').close()")
	p.do(chromedp.SendKeys(chromedp.CSS("#plot > svg"), kb.Escape))
	p.see("#followed", "Highest: sensor")

	p.click("#follow")
	p.see("#followed", "Sensor "+highest+", last in this window")
	p.see("#plot .followed circle", "drawn")
	p.click("#to-map")
	eventually(p.T, "the sensor on the map, unless it has walked out since the answer", func() bool {
		return strings.Contains(p.text("#map"), "sensor "+highest) ||
			p.await("return (await (await import('./api.js')).get('v1/sensors')).sensors.some((s) => s.subregion === 1 && s.sensor === "+highest+")") == "false"
	})
	p.see("#map .station.alarming", "drawn")
	p.click("#own-readings")
	p.see("#verdict", "from sensors "+highest)
	// That kept the old window. What follows needs one that ends now.
	p.visit(p.eval(`location.search.replace(/\bfrom=[^&]*&to=[^&]*/, 'last=5m')`))

	// Subregion 8 has no gap, so whatever the keys reach is a reading.
	p.enter("[name=sensors]", "all")
	p.enter("[name=subregions]", "8\r")
	p.see("#verdict", "in subregion 8.")
	p.see("#followed", "Highest: sensor") // and not the one that was followed in the last answer
	p.do(chromedp.SendKeys(chromedp.CSS("#plot > svg"), kb.ArrowUp+kb.ArrowDown+kb.Enter))
	p.see("#plot .readout", "subregion 8", "kPa")
	p.see("#followed", "last in this window")
	p.do(chromedp.SendKeys(chromedp.CSS("#plot > svg"), kb.Escape))
	p.click("#subregion .line button:last-child")
}

func rowsSortAndFilter(p page) {
	const values = "[...document.querySelectorAll('#rows td[data-column=Value]')].map(cell => parseFloat(cell.textContent))"
	p.click("#rows th[data-column=Value] button")
	p.require(values + ".every((v, i, all) => !i || v <= all[i - 1])")
	p.click("#rows th[data-column=Value] button")
	p.require(values + ".every((v, i, all) => !i || v >= all[i - 1])")
	p.enter("#rows input", "no-such-row")
	p.see("#rows", "none, filtered from")
	p.enter("#rows input", " ")
	p.see("#rows", "kPa")
}

func smallScreens(p page) {
	p.do(chromedp.EmulateViewport(390, 800))
	p.require("document.querySelector('#map svg').getBoundingClientRect().height > 120")
	p.require("document.documentElement.scrollWidth <= 390")
	p.require("document.querySelector('#gaps .evidence').getBoundingClientRect().right <= 390")
	p.do(chromedp.EmulateViewport(1600, 1200))
}
