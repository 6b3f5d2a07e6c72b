package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
)

// These steps hold what the page says against what was measured.

func worseDangerIsNamedFirst(p page) {
	// The milder one is the newer, and comes first in the reply.
	defer p.alter("v1/alarms", `list => {
		const real = list.alarms.find(a => a.kind === 'danger'), peak = {...real.peak, value: 80.5};
		return {alarms: [{...real, id: 'milder', cells: undefined, stretches: ['Mill reach'], peak, raised: '2199-01-01T00:00:00.000Z'}, ...list.alarms]};
	}`)()
	for _, where := range []string{"#danger", "#alarms"} {
		p.see(where, "Mill reach", "Peak 80.5 kPa")
		if text := p.text(where); !strings.Contains(text[:strings.Index(text, "Mill reach")], "Toe drain") {
			p.Errorf("the milder danger is first in %s:\n%s", where, text)
		}
	}
}

func lateAlarmSaysWhenItsDangerWas(p page) {
	defer p.alter("v1/alarms", `list => {
		const real = list.alarms.find(a => a.kind === 'danger'), during = {from: '2020-01-05T10:00:00.000Z', to: '2020-01-05T10:04:00.000Z'};
		const history = [{at: during.from, level: 'action', subregions: '1', peak: 300}, {at: during.to, level: '', subregions: '', peak: 300}];
		return {alarms: [{...real, id: 'late', late: true, during, history, peak: {...real.peak, value: 300}}, real]};
	}`)()
	p.unfold("[data-key=late]")
	for _, where := range []string{"#danger > :nth-child(n+3)", "[data-key=late]"} { // after the danger that stands
		p.see(where, ", late)", "from 2020-01-05 10:00:00 to 2020-01-05 10:04:00 UTC.")
	}
	p.click("[data-key=late] [data-key=readings]")
	p.require("location.search.includes('from=2020-01-05T09:55:00.000Z&to=2020-01-05T10:04:00.000Z')")
}

func readingsAreOfTheAlarmsPlace(p page) {
	p.click("[data-kind=danger]:not([data-key=milder], [data-key=late]) [data-key=readings]")
	p.see("#verdict", "in subregion 1, at km 0.1")
	p.see("#trend", "at km 0.1")
}

// followedSensorIsSeenToFall asks for the values above a sensor's last one, after a higher one.
func followedSensorIsSeenToFall(p page, r running) {
	var answer *api.Answer
	var before, last api.Reading
	eventually(p.T, "a sensor that has fallen", func() bool {
		answer = r.awaitComplete(7, 8, 9)
		rows := slices.DeleteFunc(answer.Readings, func(r api.Reading) bool { return r.Time > answer.Watermark })
		slices.SortFunc(rows, func(a, b api.Reading) int { return cmp.Or(a.Sensor-b.Sensor, cmp.Compare(b.Time, a.Time)) })
		for i := 1; i < len(rows); i++ {
			if last, before = rows[i-1], rows[i]; last.Sensor == before.Sensor && last.Value < before.Value && before.Subregion == 8 {
				return true
			}
		}
		return false
	})
	p.visit(fmt.Sprintf("?kind=pressure&above=%v&subregions=8&from=%v&to=%v&follow=%d", last.Value, answer.From, last.Time, last.Sensor))
	p.see("#followed", fmt.Sprintf("last in this window: %.1f kPa", last.Value), fmt.Sprintf("Before that, %.1f kPa", before.Value))
	p.lacks("#followed", "alling by") // two readings are no rate

	p.visit(fmt.Sprintf("?kind=pressure&above=900&subregions=8&last=1m&live=on&follow=%d", last.Sensor))
	p.see("#verdict", "Found 0 pressure readings")
	p.see("#followed", fmt.Sprintf("Sensor %d, latest: ", last.Sensor))
}

func filterIsForOneQuery(p page) {
	p.visit("?kind=pressure&subregions=8&last=1m")
	p.see("#verdict", "pressure readings in subregion 8.")
	p.enter("#rows input", "no-such-row")
	p.see("#rows", "none, filtered from")
	p.visit("?kind=pressure&above=80&subregions=1&last=5m")
	p.see("#verdict", "in subregion 1.")
	p.see("#rows", "kPa")
	p.require("document.querySelector('#rows input').value === ''")

	// Whatever a row reads finds that row.
	for _, table := range []string{"#rows", "#gaps"} {
		row := strings.Fields(p.text(table + " tbody tr:first-child td:not([data-column=''], [data-column=Why])"))
		p.enter(table+" input", strings.Join(row, " "))
		p.see(table, "of 1, filtered from")
		p.enter(table+" input", " ")
	}
}
