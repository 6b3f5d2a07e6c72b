package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// These are the ways from the opening map to a danger's readings. They only read, so they suit any network.

var consolePictures = flag.String("console-pictures", "", "a folder for a screenshot of each step of the console's walks")

// sought is what the walks must find. The less is known of a network, the less it says.
type sought struct {
	card     []string // phrases of the card that the first danger's pin opens
	district string   // the selector of a district's tile
	trust    string   // a phrase of that district's trust signal
	verdict  string   // a phrase of the answer
	tabs     int      // the most stops of the tab key between the map and a danger's pin
}

// walk is a page that logs what each step took. It asserts none of that, since it depends on the machine.
type walk struct {
	page
	sought
	began   time.Time
	traffic *traffic
}

// traffic counts a page's requests since the last step.
type traffic struct {
	sync.Mutex
	requests, bytes int
	failures        map[string]int
}

func (c *traffic) count(event any) {
	c.Lock()
	defer c.Unlock()
	switch e := event.(type) {
	case *network.EventRequestWillBeSent:
		c.requests++
	case *network.EventDataReceived:
		c.bytes += int(e.DataLength)
	case *network.EventResponseReceived:
		if address, _, _ := strings.Cut(e.Response.URL, "?"); e.Response.Status >= 400 {
			c.failures[fmt.Sprint(e.Response.Status, " ", address)]++
		}
	case *network.EventLoadingFailed:
		if !e.Canceled { // as the browser also calls many replies that were read whole
			c.failures[e.ErrorText]++
		}
	}
}

func (c *traffic) take() string {
	c.Lock()
	defer c.Unlock()
	text := fmt.Sprintf("%d requests, %d KB unpacked", c.requests, c.bytes/1000)
	if len(c.failures) > 0 {
		text += fmt.Sprint(", failed: ", c.failures)
	}
	c.requests, c.bytes = 0, 0
	clear(c.failures)
	return text
}

// beginWalk opens the console at an address that has a token.
func beginWalk(p page, address string, s sought) *walk {
	p.Helper()
	p.do(chromedp.Navigate("about:blank")) // so that the browser's own start is not timed
	w := &walk{p, s, time.Now(), &traffic{failures: map[string]int{}}}
	if err := chromedp.Listen(p.ctx, w.traffic.count); err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() {
		if p.Failed() {
			w.step("failed")
		}
	})
	p.do(chromedp.Navigate(address))
	p.eval(`window.longFrames = [], new PerformanceObserver(list => longFrames.push(...list.getEntries().map(e => e.duration)))
		.observe({type: 'long-animation-frame', buffered: true})`)
	p.see("#role", "Operator")
	w.step("signed in")
	p.see("#trust", "subregions are complete")
	p.drawn("crest")
	w.step("the map")
	return w
}

// step logs what has been spent since the last one.
func (w *walk) step(name string) {
	w.Helper()
	took := time.Since(w.began).Round(10 * time.Millisecond)
	frames := w.eval("(all => `${all.length} frames over 50 ms, the longest ${Math.max(0, ...all).toFixed(0)} ms`)(longFrames.splice(0))")
	w.Logf("%s: %v, %s, %s", name, took, w.traffic.take(), frames)
	if *consolePictures != "" {
		picture, err := chromedp.Run(w.ctx, chromedp.CaptureScreenshot())
		if err == nil {
			err = os.WriteFile(filepath.Join(*consolePictures, strings.ReplaceAll(filepath.Base(w.Name())+"-"+name, " ", "_")+".png"), picture, 0o600)
		}
		if err != nil {
			w.Error(err)
		}
	}
	w.began = time.Now()
}

// walkEachWay plays every walk in a browser of its own.
func walkEachWay(t *testing.T, begin func(*testing.T) *walk) {
	for _, way := range []struct {
		name string
		run  func(*walk)
	}{
		{"two clicks by a pin", (*walk).byPin},
		{"two clicks by a district", (*walk).byDistrict},
		{"by keyboard", (*walk).byKeyboard},
		{"on a phone", (*walk).onAPhone},
	} {
		t.Run(way.name, func(t *testing.T) { way.run(begin(t)) })
	}
}

func (w *walk) seeReadings() {
	w.Helper()
	w.see("#verdict", w.verdict)
	w.inSight("#verdict")
	w.step("the readings")
	w.logText("#verdict")
}

func (w *walk) logText(selector string) {
	w.Helper()
	w.Log(strings.Join(strings.Fields(w.text(selector)), " "))
}

func (w *walk) byPin() {
	w.inSight("#atlas")
	w.press(".pin.danger")
	w.see("#picked", w.card...)
	w.step("the card")
	w.press("#picked [data-kind=danger] [data-key=readings]")
	w.seeReadings()
}

func (w *walk) openDistrict() {
	w.Helper()
	w.press(w.district)
	w.require("location.search.includes('view=')")
	w.see("#trust", w.trust)
	w.step("the district")
}

func (w *walk) byDistrict() {
	w.openDistrict()
	w.press("#alarms [data-kind=danger] [data-key=readings]")
	w.seeReadings()
	w.require(`!!document.querySelector('.cell[aria-label*="danger alarm ("]')`)
}

func (w *walk) byKeyboard() {
	w.see("#atlas .pin.danger", "▲")
	scale := func() string {
		return w.text("#atlas .leaflet-control-scale") + w.eval("document.querySelector('.leaflet-control-scale-line').style.width")
	}
	before := scale()
	w.eval("document.querySelector('#atlas').focus()")
	w.do(chromedp.KeyEvent("-"))
	eventually(w.T, "another scale", func() bool { return scale() != before })
	w.step("zoomed out")
	tabs := 0
	for ; w.eval("document.activeElement.matches('.pin.danger')") != "true"; tabs++ {
		if w.do(chromedp.KeyEvent(kb.Tab)); tabs > w.tabs {
			w.Fatal("the danger's pin is too many tabs from the map")
		}
	}
	w.do(chromedp.KeyEvent(kb.Enter))
	w.focusIsOn("#picked [data-key=readings]")
	w.step(fmt.Sprintf("the card after %d tabs", tabs))
	w.do(chromedp.KeyEvent(kb.Escape))
	w.focusIsOn(".pin.danger")
	w.do(chromedp.KeyEvent(kb.Enter), chromedp.KeyEvent(kb.Enter))
	w.seeReadings()
}

func (w *walk) takeAPhone() {
	w.Helper()
	w.do(chromedp.EmulateViewport(390, 700))
	w.inSight("#atlas")
	w.inSight("#danger")
	w.require("document.documentElement.scrollWidth <= 390")
	w.step("the small screen")
}

func (w *walk) onAPhone() {
	w.takeAPhone()
	w.see("#atlas .pin.danger", "▲")
	w.inSight(".pin.danger")
	w.press(".pin.danger")
	w.inSight("#picked [data-key=readings]")
	w.step("the card")
	w.press("#picked [data-key=readings]")
	w.seeReadings()
}
