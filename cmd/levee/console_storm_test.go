package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/levee/api"
)

// choose picks an option by its text, as a user would.
func (p page) choose(selector, option string) {
	p.Helper()
	p.require(fmt.Sprintf(`(e => { e.selectedIndex = [...e.options].findIndex(o => o.text === %q);
		for (const type of ['input', 'change']) e.dispatchEvent(new Event(type, {bubbles: true}));
		return e.selectedIndex >= 0 })(document.querySelector(%q))`, option, selector))
}

func TestConsoleAndCommandsLookBackOnAStorm(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	_, r := up(t, t.TempDir(), "testdata/storm.yaml")
	eventually(t, "the past has been read, and the spike and the silence are in it", func() bool {
		peaks, err := r.with(0, r.info().Token).Peaks(t.Context(), api.PeaksQuery{Query: api.Query{Kind: "pressure", Last: api.Day}})
		return err == nil && peaks.Label == api.GapsExplained && peaks.Places[0].Peak.Value == 172 && peaks.Subregions[3].Silent > 20
	})
	p := openPage(t, path)
	p.do(chromedp.Navigate(r.info().Control[0] + "/#token=" + r.info().ViewerToken))
	p.see("#storm-place", "THE WHOLE LEVEE")
	peaksAreRankedWithWhatTheyHide(p)
	stepsFollowTheCalendar(p)
	rules := rulesAreTried(p)
	theGaugeReadsTheScenariosRiver(t, r)
	theRiverIsDrawnUnderThePressures(p, r)

	// The commands give the same, and take the file that the page has saved.
	file := filepath.Join(t.TempDir(), "rules.yaml")
	r.writeFile(file, []byte(rules))
	for command, phrases := range map[string][]string{
		"peaks --top 1":                     {"1 of 4 subregions by peak", "1 (Toe drain)  172.0", "unlisted   gaps in subregion"},
		"peaks --by rise --csv":             {"rank,subregion,", ",172,", ",gaps-explained,"},
		"rules try " + file + " --full":     {"1 rule: 1 danger alarm, 1 of them for action", "in force   ", "172.0 kPa", "Each rule stood", "could have met a rule too"},
		"series --step 1d --zone +05:45":    {"in steps of 1d in +05:45", "+05:45  "},
		"series --step 1mo --format arrow ": {"over_by_band"},
	} {
		text := levee(t, 3, append(strings.Fields(command), "--dir", r.dir)...)
		for _, phrase := range phrases {
			if !strings.Contains(text, phrase) {
				t.Errorf("levee %s lacks %q:\n%s", command, phrase, text)
			}
		}
	}
}

func peaksAreRankedWithWhatTheyHide(p page) {
	p.click("#storm-ask")
	p.see("#storm-reply .verdict", "gaps-explained", "4 subregions")
	p.see("#peaks tbody tr:first-child", "1 Toe drain", "172.0 kPa")
	p.see("#peaks", "silent slots")
	p.see("#peak-gaps", "undetermined")
	if text := p.download("#save-peaks", "levee-peaks-*.csv"); !strings.Contains(text, "\n1,1,Toe drain,") {
		p.Errorf("the export is\n%s", text)
	}
	p.click("#peaks tbody button")
	p.see("#verdict", "in subregion 1")
	p.see("#plot", "172")

	p.enter("#storm [name=above]", "high")
	if stale := p.text("#storm-reply"); stale != "" {
		p.Errorf("an old reply stands under a changed form: %s", stale)
	}
	p.click("#storm-ask")
	p.see("#storm-error", "Limit high: use a number")
	p.enter("#storm [name=above]", "55")
	p.choose("#storm [name=by]", "time over the limit")
	p.click("#storm-ask")
	p.see("#storm-reply .verdict", "above 55 kPa")
	p.see(`#peaks td[data-column="Time over"]`, " min ")
}

func stepsFollowTheCalendar(p page) {
	p.choose("#storm-question", "Day by day")
	p.choose("#storm [name=step]", "hour")
	p.enter("#storm [name=zone]", "Asia/Kathmandu\r")
	p.see("#storm-reply .verdict", "times in Asia/Kathmandu")
	p.require(`/:00$/.test(document.querySelector('#steps tr:nth-child(2) td[data-column=From]').innerText)`)
	if text := p.download("#save-series-csv", "levee-series-*.csv"); !strings.Contains(text, ":15:00.000Z,") || !strings.Contains(text, ",local_from\n") {
		p.Errorf("the export is\n%s", text)
	}
	p.enter("#storm [name=zone]", markup+"\r")
	p.see("#storm-error", markup, "Europe/Amsterdam")
}

// rulesAreTried returns the file that the page saves.
func rulesAreTried(p page) string {
	p.choose("#storm-question", "Try other rules")
	p.require(`document.querySelectorAll('#rule-editor tbody tr').length === 5`)
	p.click("#storm-ask")
	p.see("#tried", "widespread high pressure")
	for range 5 {
		p.click("#rule-editor tbody button")
	}
	p.click("#add-rule")
	p.click("#storm-ask")
	p.see("#storm-error", "rule 1 needs a number as its Value")
	p.enter("#rule-editor [name=name]", markup)
	p.enter("#rule-editor [name=limit]", "150")
	p.choose("#rule-editor [name=level]", "action")
	p.enter("#rule-editor [name=over]", "3h\r")
	p.see("#storm-error", "use 1s to 1h")
	p.enter("#rule-editor [name=over]", "1m\r")
	p.see("#storm-reply .verdict", "would have raised 1 alarm, 1 of them for action")
	p.see("#tried", "Toe drain", "172.0 kPa", markup)
	p.see("#trial-gaps", "undetermined")
	p.do(chromedp.EmulateViewport(390, 800))
	p.require("document.documentElement.scrollWidth <= 390")
	return p.download("#save-rules", "rules.yaml")
}

func theGaugeReadsTheScenariosRiver(t *testing.T, r running) {
	eventually(t, "the gauge has every level of the past, and the crest", func() bool {
		a, err := r.with(0, r.info().ViewerToken).InstrumentReadings(t.Context(), api.InstrumentQuery{Names: []string{"river"}, Window: api.Window{Last: api.Day}})
		if err != nil || a.Label != api.Complete || len(a.Instruments[0].Readings) < 70 {
			return false
		}
		readings := a.Instruments[0].Readings
		crest := slices.MaxFunc(readings, func(a, b api.InstrumentReading) int { return cmp.Compare(a.Value, b.Value) })
		return crest.Value >= 5.7 && crest.Value <= 6 && (crest.Time.UTC().Sub(readings[0].Time.UTC())-30*time.Minute).Abs() <= time.Minute
	})
}

func theRiverIsDrawnUnderThePressures(p page, r running) {
	p.see("#instruments", "river", "0 m", "reporting")
	p.click("#instruments tbody button")
	p.see("#instrument", "river: level at km 0.05", "complete")
	operator, start := r.with(0, r.info().Token), time.Now().Add(-2*time.Hour).Truncate(time.Minute)
	declared := func(name, quantity, unit string, km float64) api.Instrument {
		return api.Instrument{Name: name, Quantity: quantity, Unit: unit, KM: &km, Interval: api.Duration(time.Minute), Delay: new(api.Duration(30 * time.Minute)), From: api.Time(start.UnixMilli())}
	}
	instruments := []api.Instrument{declared("far", "level", "m", 0.39), declared("sluice", "level", "m", 0.21), declared("well", "head", markup[:12], 0.15)}
	instruments[1].Above = new(2.45)
	readings := "instrument,time,value\n"
	for minute := range 121 {
		if minute < 70 || minute > 79 {
			readings += fmt.Sprintf("sluice,%d,%.3f\n", start.Add(time.Duration(minute)*time.Minute).Unix(), 2.38+float64(minute)/1000)
		}
	}
	if _, err := operator.ApplyInstruments(p.Context(), api.InstrumentsChange{Instruments: instruments}); err != nil {
		p.Fatal(err)
	}
	if _, err := operator.Post(p.Context(), []byte(readings)); err != nil {
		p.Fatal(err)
	}
	p.see("#instruments tbody tr:first-child", "sluice", "2.5 m", "past limit")
	p.see("#instruments", "far", "none", "silent")
	p.click("#instruments tbody button")
	p.see("#instrument", "sluice: level at km 0.21", "gaps-explained", "10 of", "limit 2.45 m", "No witness")
	p.require("document.querySelectorAll('#instrument .step.gaps-explained').length === 10")

	// The answer is still that of the worst peak, in subregion 1.
	p.see("#trend", "in subregion 1")
	p.see("#gauge", "sluice: level", "Last reading: 2.", "limit 2.45 m")
	p.require("document.documentElement.scrollWidth <= 390")
	p.do(chromedp.Navigate(r.info().Control[0] + "/?kind=moisture&last=10m&map=3"))
	p.see("#local-gauge", "far: level", "No reading")
	p.see("#trend", "moisture")
	p.require("document.querySelector('#gauge').childElementCount === 0")
}
