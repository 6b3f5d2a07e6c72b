package export

import (
	"math"
	"strings"

	"example.com/levee/api"
)

// AlarmsGeoJSON writes a list of alarms: each as a point, and as the lines of the lengths that it covers.
// A subregion whose alarms the list may lack is a line too, so that it does not look calm.
func AlarmsGeoJSON(buf []byte, list *api.Alarms, m *api.Map, flush Flush) ([]byte, error) {
	p := &pieces{buf: buf, flush: flush, objects: objects{onMap: m}}
	p.text(`{"type":"FeatureCollection",`)
	if list.More != nil {
		p.text(`"more":{`)
		p.contents(list.More)
		p.text(`},`)
	}
	p.text(`"features":[`)
	for i := 0; i < len(list.Unreachable) && p.pass(); i++ {
		subregion := list.Unreachable[i]
		p.beginLength("unavailable", api.Unavailable, subregion, m.KMOf(subregion, subregion))
		p.text(`,"reason":"no control process that is up to date has listed its alarms"` + endFeature)
	}
	for i := 0; i < len(list.Alarms) && p.pass(); i++ {
		p.addAlarmPoint(&list.Alarms[i])
		p.addAlarmLengths(&list.Alarms[i])
	}
	p.endList()
	p.text(jsonEnd)
	return p.buf, p.err
}

// addAlarmState adds what all of an alarm's features say.
func (p *pieces) addAlarmState(a *api.Alarm, level api.Level) {
	p.text(",")
	p.contents(struct {
		ID           string        `json:"alarm"`
		Kind         api.AlarmKind `json:"kind"`
		Level        api.Level     `json:"level,omitempty"`
		Open         bool          `json:"open"`
		Acknowledged bool          `json:"acknowledged"`
	}{a.ID, a.Kind, level, a.Closed == nil, a.Acknowledged != nil})
}

func (p *pieces) addAlarmPoint(a *api.Alarm) {
	var at []api.Point
	if a.Location != nil {
		at = []api.Point{{a.Location.Lon, a.Location.Lat}}
	}
	p.buf = beginFeature(p.buf, at, "alarm", "")
	p.addAlarmState(a, a.Level)
	buf := appendString(append(a.Opened.Append(append(p.buf, `,"opened":"`...)), `","place":`...), a.Place())
	buf = appendUnlessEmpty(appendUnlessEmpty(buf, `,"reason":`, a.Reason), `,"district":`, a.District)
	if buf = appendUnlessEmpty(buf, `,"protects":`, strings.Join(a.Protects, ", ")); a.Peak != nil {
		buf = p.appendOptional(buf, `,"peak":`, &a.Peak.Value)
	}
	if p.onMap.MadeUp {
		buf = append(buf, `,"made_up":true`...)
	}
	p.buf = append(buf, endFeature...)
}

// addAlarmLengths goes by the alarm's cells, or failing those by its km. No length spans two subregions, which may lie on different lines.
func (p *pieces) addAlarmLengths(a *api.Alarm) {
	runs := a.Cells
	if runs == nil {
		runs = []api.CellRun{{KM: api.KMRange{To: math.Inf(1)}.Within(a.KM), Level: a.Level}}
	}
	for _, run := range runs {
		for _, subregion := range a.Subregions {
			whole := p.onMap.KMOf(subregion, subregion)
			if stands := run.Level != "" || a.Kind != api.Danger; stands && run.KM.From < whole.To && whole.From < run.KM.To {
				p.beginLength("length", "", subregion, whole.Within(&run.KM))
				p.addAlarmState(a, run.Level)
				p.text(endFeature)
			}
		}
	}
}
