package export

import (
	"cmp"
	"slices"
	"strings"

	"example.com/levee/api"
)

// An answer in GeoJSON is one FeatureCollection. A GIS drops a collection's own members, so as in the CSV the answer's
// label and watermark are a feature too, and every feature has its "record" and its subregion's label.
// A map with nothing on it would read as safe, so every subregion is a line, and so is each length that cannot be seen.

// beginFeature writes a feature up to and including its record and any label. The line may be nil, or a single point.
func beginFeature(buf []byte, line []api.Point, record string, label api.Label) []byte {
	buf = append(buf, `{"type":"Feature","geometry":`...)
	switch len(line) {
	case 0:
		buf = append(buf, "null"...)
	case 1:
		buf = append(appendPosition(append(buf, `{"type":"Point","coordinates":`...), line[0]), '}')
	default:
		buf = append(buf, `{"type":"LineString","coordinates":[`...)
		for _, p := range line {
			buf = append(appendPosition(buf, p), ',')
		}
		buf = append(buf[:len(buf)-1], "]}"...)
	}
	buf = append(append(append(buf, `,"properties":{"record":"`...), record...), '"')
	return appendUnlessEmpty(buf, `,"label":`, string(label))
}

const endFeature = "}},"

func appendPosition(buf []byte, p api.Point) []byte {
	return append(appendDegrees(append(appendDegrees(append(buf, '['), p[0]), ','), p[1]), ']')
}

// appendPointFeature writes an entry at its km. Its properties are those of the object that appendObject writes.
func (o *objects) appendPointFeature(buf []byte, record string, label api.Label, subregion int, km *float64, appendObject func([]byte) []byte) []byte {
	if p, known := o.pointOf(subregion, km); known {
		buf = beginFeature(buf, []api.Point{p}, record, label)
	} else {
		buf = beginFeature(buf, nil, record, label)
	}
	brace := len(buf)
	buf = appendObject(buf)
	buf[brace] = ','
	return append(buf, "},"...)
}

func (o *objects) appendRowFeature(buf []byte, r *api.Reading, label api.Label) []byte {
	return o.appendPointFeature(buf, "reading", label, r.Subregion, &r.KM, func(buf []byte) []byte {
		buf = appendRow(buf, *r)
		return buf[:len(buf)-len(",")]
	})
}

// beginLength begins the feature of a length of one subregion, and says where that is.
func (p *pieces) beginLength(record string, label api.Label, subregion int, km api.KMRange) {
	var points []api.Point
	if line := p.onMap.LineOf(subregion); line != nil {
		points, _ = line.Part(km)
	}
	buf := appendInt(append(beginFeature(p.buf, points, record, label), `,"subregion":`...), subregion)
	buf = p.appendFloat(append(p.appendFloat(append(buf, `,"km_from":`...), &km.From), `,"km_to":`...), &km.To)
	where := p.onMap.Whereabouts([]int{subregion}, &km)
	buf = appendUnlessEmpty(buf, `,"stretches":`, strings.Join(p.onMap.Stretches.Holding(subregion), ", "))
	p.buf = appendUnlessEmpty(buf, `,"protects":`, strings.Join(where.Protects, ", "))
	if len(where.StretchKM) > 0 {
		own := &where.StretchKM[0]
		p.buf = p.appendOptional(p.appendOptional(p.buf, `,"stretch_km_from":`, &own.From), `,"stretch_km_to":`, &own.To)
	}
}

// beginCollection writes all up to the first feature after the answer's own.
func (p *pieces) beginCollection(a *api.Answer) {
	p.buf = p.appendHead(append(p.buf, `{"type":"FeatureCollection",`...), a)
	buf := beginFeature(append(p.buf, `,"features":[`...), nil, "answer", a.Label)
	buf = a.Watermark.Append(append(buf, `,"watermark":"`...))
	buf = a.To.Append(append(a.From.Append(append(buf, `","from":"`...)), `","to":"`...))
	buf = appendString(append(appendString(append(buf, `","kind":`...), a.Query.Kind), `,"unit":`...), a.Query.Unit)
	p.buf = appendUnlessEmpty(appendCounts(append(buf, ','), a.Totals), `,"reason":`, a.Caveat())
	if p.onMap.MadeUp {
		p.text(`,"made_up":true`)
	}
	p.text(endFeature)
}

// askedOf returns the length of a subregion that a query's label speaks for.
func (p *pieces) askedOf(a *api.Answer, subregion int) api.KMRange {
	asked, _ := api.ParseKMRange(a.Query.KM) // it is nil if there is none
	return p.onMap.KMOf(subregion, subregion).Within(asked)
}

// addSubregions adds each part's line, and another for each that is unavailable.
func (p *pieces) addSubregions(a *api.Answer) {
	for i := 0; i < len(a.Subregions) && p.pass(); i++ {
		part := &a.Subregions[i]
		p.beginLength("subregion", part.Label, part.Subregion, p.askedOf(a, part.Subregion))
		p.buf = append(appendPartAccount(p.buf, part), endFeature...)
		if part.Label == api.Unavailable {
			p.beginLength("unavailable", part.Label, part.Subregion, p.askedOf(a, part.Subregion))
			p.buf = append(appendUnlessEmpty(p.buf, `,"reason":`, part.Reason), endFeature...)
		}
	}
}

// addMissing adds the gaps and what is pending. Neither has a position, so each is where its sensor last was.
func (p *pieces) addMissing(a *api.Answer, labels map[int]api.Label) {
	var plain objects
	for i := 0; i < len(a.Gaps) && p.pass(); i++ {
		g := &a.Gaps[i]
		p.buf = p.appendPointFeature(p.buf, "gap", labels[g.Subregion], g.Subregion, g.KM, func(buf []byte) []byte { return plain.appendGap(buf, g) })
	}
	for i := 0; i < len(a.Pending) && p.pass(); i++ {
		e := &a.Pending[i]
		p.buf = p.appendPointFeature(p.buf, "pending", labels[e.Subregion], e.Subregion, e.KM, func(buf []byte) []byte { return plain.appendPending(buf, e) })
	}
}

// writeGeoJSONHead writes all that comes before the rows.
func writeGeoJSONHead(p *pieces, a *api.Answer) {
	labels, silent := partLabels(a), map[int][]silentSensor{}
	for _, g := range a.Gaps {
		if g.Band == nil && g.Value == nil {
			silent[g.Subregion] = append(silent[g.Subregion], silentSensor{g.Sensor, g.KM})
		}
	}
	p.beginCollection(a)
	p.addSubregions(a)
	p.addSilentLengths(a, silent)
	p.addMissing(a, labels)
}

// silentSensor is one that has a silent slot in some subregion, and the km where it last was, if that is known.
type silentSensor struct {
	sensor int
	km     *float64
}

// silenceReach is how far a silent length goes beyond a sensor, in km. Sensors twice as far apart still make one length.
const silenceReach = 0.025

// addSilentLengths adds the lengths around the silent sensors of each subregion. One that was never located may be anywhere
// in it. One that was last in another subregion is drawn at the end that it would have come by.
func (p *pieces) addSilentLengths(a *api.Answer, silent map[int][]silentSensor) {
	type length struct {
		km      api.KMRange
		sensors map[int]bool
	}
	for _, part := range a.Subregions {
		whole := p.onMap.KMOf(part.Subregion, part.Subregion)
		around := func(s silentSensor) api.KMRange {
			if s.km == nil {
				return whole
			}
			km := max(whole.From, min(whole.To, *s.km))
			return api.KMRange{From: km - silenceReach, To: km + silenceReach}.Rounded().Within(&whole)
		}
		sensors := silent[part.Subregion]
		slices.SortFunc(sensors, func(a, b silentSensor) int { return cmp.Compare(around(a).From, around(b).From) })
		var lengths []length
		for _, s := range sensors {
			if len(lengths) == 0 || around(s).From > lengths[len(lengths)-1].km.To {
				lengths = append(lengths, length{around(s), map[int]bool{}})
			}
			last := &lengths[len(lengths)-1]
			last.km.To, last.sensors[s.sensor] = max(last.km.To, around(s).To), true
		}
		for i := 0; i < len(lengths) && p.pass(); i++ {
			p.beginLength("silent", part.Label, part.Subregion, lengths[i].km)
			p.buf = append(appendInt(append(p.buf, `,"sensors":`...), len(lengths[i].sensors)), endFeature...)
		}
	}
}
