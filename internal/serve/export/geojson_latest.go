package export

import "example.com/levee/api"

// latestGeoJSON lays out the newest readings as an answer's GeoJSON is. A silent sensor's old reading
// is its last_value, so that no map which is coloured by value shows it as present.
func latestGeoJSON(p *pieces, l *api.Latest) ([]byte, error) {
	a := l.Answer()
	labels, silent := partLabels(a), map[int][]silentSensor{}
	for _, r := range l.Silent {
		silent[r.Subregion] = append(silent[r.Subregion], silentSensor{r.Sensor, r.KM})
	}
	p.beginCollection(a)
	p.addSubregions(a)
	// The lists may have only the top few, so the census says where else sensors are silent.
	for _, part := range l.Subregions {
		if part.Census.Silent > len(silent[part.Subregion]) {
			delete(silent, part.Subregion)
			p.beginLength("silent", part.Label, part.Subregion, p.askedOf(a, part.Subregion))
			p.buf = append(appendInt(append(p.buf, `,"sensors":`...), part.Census.Silent), endFeature...)
		}
	}
	p.addSilentLengths(a, silent)
	for i := 0; i < len(l.Places) && p.pass(); i++ {
		p.addPlaceFeature(&l.Places[i])
	}
	p.addMissing(a, labels)
	for _, list := range [][]api.LastReading{l.Silent, l.Sensors} {
		for i := 0; i < len(list) && p.pass(); i++ {
			p.addSensorFeature(&list[i], labels[list[i].Subregion])
		}
	}
	p.endList()
	p.text(jsonEnd)
	return p.buf, p.err
}

func (p *pieces) addPlaceFeature(place *api.Place) {
	p.beginLength("place", place.Label, place.Subregion, place.KM)
	buf := p.appendOptional(p.appendOptional(p.buf, `,"mean":`, place.Mean), `,"highest":`, place.Highest)
	buf = appendString(append(p.appendOptional(buf, `,"silent_mean":`, place.SilentMean), `,"direction":`...), string(place.Direction))
	if place.Rate != nil {
		buf = p.appendOptional(p.appendOptional(buf, `,"per_minute":`, &place.Rate.PerMinute), `,"margin":`, &place.Rate.Margin)
	}
	if place.PlaceUnknown {
		buf = append(buf, `,"place_unknown":true`...)
	}
	buf = appendInt(append(appendInt(append(buf, `,"reporting":`...), place.Census.Reporting), `,"over":`...), place.Census.Over)
	p.buf = append(appendInt(append(buf, `,"silent":`...), place.Census.Silent), endFeature...)
}

func (p *pieces) addSensorFeature(r *api.LastReading, label api.Label) {
	p.buf = p.appendPointFeature(p.buf, "sensor", label, r.Subregion, r.KM, func(buf []byte) []byte {
		buf = appendString(append(appendPlace(buf, r.Sensor, r.Subregion), `,"state":`...), r.State)
		if r.Time != nil {
			buf = append(p.appendTime(append(buf, `,"time":"`...), *r.Time), '"')
		}
		value := `,"value":`
		if r.State == api.SensorSilent {
			value = `,"last_value":`
		}
		if buf = p.appendOptional(p.appendOptional(buf, `,"age_seconds":`, r.AgeSeconds), value, r.Value); r.Band != nil {
			buf = p.appendBand(buf, r.Band)
		}
		return append(p.appendOptional(buf, `,"km":`, r.KM), '}')
	})
}
