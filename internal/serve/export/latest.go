package export

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"strconv"
	"strings"

	gojson "github.com/goccy/go-json"

	"example.com/levee/api"
)

// A LatestFormat is like a Format, for the newest readings.
type LatestFormat func(buf []byte, l *api.Latest, flush Flush) ([]byte, error)

// LatestFormats has those that need no map, by name.
var LatestFormats = map[string]LatestFormat{"json": LocatedLatest("json", nil), "csv": LocatedLatest("csv", nil)}

// LocatedLatest returns the format of a name, or nil. With a map it gives coordinates, and GeoJSON needs one.
func LocatedLatest(format string, m *api.Map) LatestFormat {
	write := map[string]func(*pieces, *api.Latest) ([]byte, error){"json": latestJSON, "csv": latestCSV, GeoJSON: latestGeoJSON}[format]
	if write == nil {
		return nil
	}
	return func(buf []byte, l *api.Latest, flush Flush) ([]byte, error) {
		return write(&pieces{buf: buf, flush: flush, objects: objects{onMap: m}}, l)
	}
}

// ReadLatestJSON is to a Latest what ReadJSON is to an answer.
func ReadLatestJSON(text []byte, l *api.Latest) error { return gojson.Unmarshal(text, l) }

// latestJSON gives the same bytes as encoding/json, and a newline.
func latestJSON(p *pieces, l *api.Latest) ([]byte, error) {
	p.text("{")
	p.contents(struct {
		*api.Latest
		Subregions *struct{} `json:"subregions,omitempty"`
		Places     *struct{} `json:"places,omitempty"`
		Gaps       *struct{} `json:"gaps,omitempty"`
		Pending    *struct{} `json:"pending,omitempty"`
		Silent     *struct{} `json:"silent,omitempty"`
		Sensors    *struct{} `json:"sensors,omitempty"`
	}{Latest: l})
	writeList(p, "subregions", l.Subregions, appendLatestPart)
	writeList(p, "places", l.Places, p.appendLatestPlace)
	writeList(p, "gaps", l.Gaps, p.appendGap)
	writeList(p, "pending", l.Pending, p.appendPending)
	writeList(p, "silent", l.Silent, p.appendLastReading)
	writeList(p, "sensors", l.Sensors, p.appendLastReading)
	p.text("}\n")
	return p.buf, p.err
}

// writeList adds a field, which is not the first, to the object that is being written.
func writeList[T any](p *pieces, name string, items []T, appendItem func([]byte, *T) []byte) {
	p.text(`,"` + name + `":[`)
	for i := 0; i < len(items) && p.pass(); i++ {
		p.buf = append(appendItem(p.buf, &items[i]), ',')
	}
	p.endList()
	p.text("]")
}

func appendLatestPart(buf []byte, p *api.LatestPart) []byte {
	buf = appendInt(append(appendPartFields(buf, &p.Part), `,"gaps":`...), p.Gaps)
	return append(appendCensus(buf, p.Census), '}')
}

func appendCensus(buf []byte, c api.Census) []byte {
	buf = appendInt(append(buf, `,"census":{"reporting":`...), c.Reporting)
	buf = appendInt(append(buf, `,"over":`...), c.Over)
	buf = appendInt(append(buf, `,"silent":`...), c.Silent)
	buf = appendInt(append(buf, `,"retired":`...), c.Retired)
	buf = appendInt(append(buf, `,"revoked":`...), c.Revoked)
	if c.Unlocated != 0 {
		buf = appendInt(append(buf, `,"unlocated":`...), c.Unlocated)
	}
	return append(buf, '}')
}

func (o *objects) appendLatestPlace(buf []byte, p *api.Place) []byte {
	buf = o.appendFloat(append(buf, `{"km":{"from":`...), &p.KM.From)
	buf = o.appendFloat(append(buf, `,"to":`...), &p.KM.To)
	buf = appendInt(append(buf, `},"subregion":`...), p.Subregion)
	if len(p.Stretches) > 0 {
		buf = append(buf, `,"stretches":[`...)
		for _, name := range p.Stretches {
			buf = append(appendString(buf, name), ',')
		}
		buf[len(buf)-1] = ']'
	}
	buf = appendCensus(appendString(append(buf, `,"label":`...), string(p.Label)), p.Census)
	if p.PlaceUnknown {
		buf = append(buf, `,"place_unknown":true`...)
	}
	buf = o.appendFloat(append(buf, `,"mean":`...), p.Mean)
	buf = o.appendFloat(append(buf, `,"highest":`...), p.Highest)
	buf = o.appendFloat(append(buf, `,"silent_mean":`...), p.SilentMean)
	if p.SilentTime != 0 {
		buf = append(o.appendTime(append(buf, `,"silent_time":"`...), p.SilentTime), '"')
	}
	if p.SilentBoil {
		buf = append(buf, `,"silent_boil":true`...)
	}
	buf = appendString(append(buf, `,"direction":`...), string(p.Direction))
	return append(o.appendWhereabouts(o.appendRate(buf, p.Rate), p.Whereabouts), '}')
}

// appendWhereabouts adds their fields to the object that is being written.
func (o *objects) appendWhereabouts(buf []byte, w api.Whereabouts) []byte {
	if w.Location == nil && len(w.Protects) == 0 && len(w.StretchKM) == 0 {
		return buf
	}
	text, err := gojson.Marshal(&w)
	if o.err = cmp.Or(o.err, err); err != nil {
		return buf
	}
	return append(append(buf, ','), text[1:len(text)-1]...)
}

func (o *objects) appendLastReading(buf []byte, r *api.LastReading) []byte {
	buf = appendString(append(appendPlace(buf, r.Sensor, r.Subregion), `,"state":`...), r.State)
	if r.Unheard {
		buf = append(buf, `,"unheard":true`...)
	}
	if r.Time == nil {
		buf = append(buf, `,"time":null`...)
	} else {
		buf = append(o.appendTime(append(buf, `,"time":"`...), *r.Time), '"')
	}
	buf = o.appendFloat(append(buf, `,"age_seconds":`...), r.AgeSeconds)
	if buf = o.appendFloat(append(buf, `,"value":`...), r.Value); r.Band != nil {
		buf = o.appendBand(buf, r.Band)
	}
	if buf = o.appendKM(buf, r.Subregion, r.KM); r.Delivered != nil {
		buf = o.appendTime(append(buf, `,"delivered":{"time":"`...), r.Delivered.Time)
		buf = o.appendFloat(append(buf, `","value":`...), &r.Delivered.Value)
		buf = append(o.appendFloat(append(buf, `,"km":`...), &r.Delivered.KM), '}')
	}
	return append(buf, '}')
}

// latestCSV is laid out as an answer's CSV is. A silent sensor's old reading is in last_value, so no sum over value takes it in.
func latestCSV(out *pieces, l *api.Latest) ([]byte, error) {
	header := []string{"record", "label", "subregion", "sensor", "time", "age_seconds", "value", "km", "band_above", "band_max", "last_value", "last_value_time",
		"km_from", "km_to", "mean", "highest", "silent_mean", "direction", "per_minute", "margin", "reporting", "over", "silent", "retired", "revoked",
		"from", "to", "cause", "reason", "watermark", "kind", "unit", "network", "asked_sensors", "asked_km", "silent_boil", "place_unknown", "unlocated", "silent_time", "last_value_km"}
	if out.onMap != nil {
		header = append(header, pointColumns...)
	}
	w := newNamedCSV(out, header...)
	labels := map[int]api.Label{}
	begin := func(record string, subregion int) {
		w.cells[0], w.cells[1], w.cells[2] = record, string(labels[subregion]), strconv.Itoa(subregion)
	}
	census := func(c api.Census) {
		w.set("reporting", strconv.Itoa(c.Reporting), strconv.Itoa(c.Over), strconv.Itoa(c.Silent), strconv.Itoa(c.Retired), strconv.Itoa(c.Revoked))
	}
	whereAndBand := func(subregion int, km *float64, band *api.Band) {
		w.set("lat", out.pointCells(subregion, km)...)
		band = cmp.Or(band, &api.Band{})
		w.set("km", number(km), number(band[0]), number(band[1]))
	}
	w.set("record", "answer", string(l.Label))
	w.set("from", l.From.String(), l.To.String(), "", l.Answer().Caveat(), l.Watermark.String(), l.Query.Kind, l.Query.Unit, l.Network, l.Query.Sensors, l.Query.KM)
	census(l.Census)
	w.endLine()
	for _, p := range l.Subregions {
		labels[p.Subregion] = p.Label
		begin("subregion", p.Subregion)
		w.set("reason", inert(p.Reason))
		census(p.Census)
		w.endLine()
	}
	for _, p := range l.Places {
		begin("place", p.Subregion)
		w.set("km_from", number(&p.KM.From), number(&p.KM.To), number(p.Mean), number(p.Highest), number(p.SilentMean), string(p.Direction))
		w.set("lat", out.pointCells(p.Subregion, new((p.KM.From+p.KM.To)/2))...)
		if p.SilentBoil {
			w.set("silent_boil", "true")
		}
		if p.PlaceUnknown {
			w.set("place_unknown", "true")
		}
		w.set("unlocated", strconv.Itoa(p.Census.Unlocated))
		if p.SilentMean != nil {
			w.set("silent_time", p.SilentTime.String())
		}
		if p.Rate != nil {
			w.set("per_minute", number(&p.Rate.PerMinute), number(&p.Rate.Margin))
			w.set("from", p.Rate.From.String(), p.Rate.To.String())
		}
		census(p.Census)
		w.endLine()
	}
	w.Flush()
	rest := strings.Repeat(",", w.columns["last_value_km"]-w.columns["last_value_time"])
	for _, list := range [][]api.LastReading{l.Sensors, l.Silent} {
		for i := 0; i < len(list) && out.pass(); i++ {
			out.buf = append(out.appendLastReadingCells(out.buf, &list[i], labels[list[i].Subregion]), rest...)
			if delivered := list[i].Delivered; delivered != nil {
				out.buf = appendNumber(out.buf, delivered.KM)
			}
			out.buf = out.endLine(out.buf, list[i].Subregion, list[i].KM)
		}
	}
	for _, g := range l.Gaps {
		begin("gap", g.Subregion)
		w.set("sensor", strconv.Itoa(g.Sensor))
		w.set("from", g.From.String(), g.To.String(), string(g.Cause), inert(g.Reason))
		whereAndBand(g.Subregion, g.KM, g.Band)
		w.endLine()
	}
	for _, p := range l.Pending {
		begin("pending", p.Subregion)
		w.set("sensor", strconv.Itoa(p.Sensor), p.Time.String())
		whereAndBand(p.Subregion, p.KM, &p.Band)
		w.endLine()
	}
	w.set("record", "end", string(l.Label))
	w.set("reason", fmt.Sprintf("%d places, %d reporting, %d silent, %d gaps, %d pending", len(l.Places), len(l.Sensors), len(l.Silent), len(l.Gaps), len(l.Pending)))
	w.endLine()
	w.Flush()
	return out.buf, out.err
}

// appendLastReadingCells writes a line up to last_value_time. None of its cells needs quotes, so as in appendLines it spares the csv.Writer.
func (o *objects) appendLastReadingCells(buf []byte, r *api.LastReading, label api.Label) []byte {
	value, last, band := r.Value, r.Delivered, cmp.Or(r.Band, &api.Band{})
	if value != nil && r.State == api.SensorSilent {
		value, last = nil, &api.Sample{Time: *r.Time, Value: *r.Value}
	}
	buf = append(append(append(buf, r.State...), ','), label...)
	buf = append(appendInt(append(appendInt(append(buf, ','), r.Subregion), ','), r.Sensor), ',')
	if r.Time != nil {
		buf = o.appendTime(buf, *r.Time)
	}
	for _, x := range [...]*float64{r.AgeSeconds, value, r.KM, band[0], band[1]} {
		buf = appendCell(append(buf, ','), x)
	}
	if last == nil {
		return append(buf, ",,"...)
	}
	return o.appendTime(append(appendNumber(append(buf, ','), last.Value), ','), last.Time)
}

// namedCSV writes lines in which most cells are empty.
type namedCSV struct {
	*csv.Writer
	columns map[string]int
	cells   []string
}

func newNamedCSV(out *pieces, header ...string) *namedCSV {
	w := &namedCSV{csv.NewWriter(out), map[string]int{}, header}
	w.UseCRLF = true
	for i, name := range header {
		w.columns[name] = i
	}
	w.endLine()
	return w
}

// set fills in a column, and those that follow it.
func (w *namedCSV) set(column string, cells ...string) { copy(w.cells[w.columns[column]:], cells) }

func (w *namedCSV) endLine() {
	_ = w.Write(w.cells) // the pieces keep the error
	clear(w.cells)
}
