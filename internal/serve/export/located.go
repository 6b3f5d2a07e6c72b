package export

import (
	"bytes"

	"example.com/levee/api"
)

// A located answer gives the coordinates of each entry that has a km. They would add a third to a flood's rows, so
// only those who ask get them, and the rows are written by a Long and not from shared texts. See journal/map.md.

// GeoJSON is the name of the format that is always located.
const GeoJSON = "geojson"

// AppendLocated is like a Format. It writes GeoJSON, or any of Formats with coordinates.
func AppendLocated(buf []byte, format string, a *api.Answer, m *api.Map, flush Flush) ([]byte, error) {
	whole := &pieces{buf: buf, flush: flush}
	out, err := BeginLocated(format, a, m, FlushTo(whole))
	if err == nil {
		err = out.WriteRows(a.Readings)
	}
	if err == nil {
		err = out.End()
	}
	return whole.buf, err
}

// pointOf returns the coordinates of an entry, if the answer is located and they are known.
func (o *objects) pointOf(subregion int, km *float64) (p api.Point, known bool) {
	if o.onMap == nil || km == nil {
		return p, false
	}
	return o.onMap.At(subregion, *km)
}

// appendKM adds an entry's km to the object that is being written, and any coordinates.
func (o *objects) appendKM(buf []byte, subregion int, km *float64) []byte {
	return o.appendLatLon(o.appendOptional(buf, `,"km":`, km), subregion, km)
}

func (o *objects) appendLatLon(buf []byte, subregion int, km *float64) []byte {
	if p, known := o.pointOf(subregion, km); known {
		return appendDegrees(append(appendDegrees(append(buf, `,"lat":`...), p[1]), `,"lon":`...), p[0])
	}
	return buf
}

// appendLocatedRow is appendRow with coordinates.
func (o *objects) appendLocatedRow(buf []byte, r *api.Reading) []byte {
	buf = bytes.TrimSuffix(appendRow(buf, *r), []byte("},"))
	return append(o.appendLatLon(buf, r.Subregion, &r.KM), "},"...)
}

// A located CSV has these columns after all others.
var pointColumns = []string{"lat", "lon"}

// pointCells returns the cells that a line has in pointColumns, if the answer is located.
func (o *objects) pointCells(subregion int, km *float64) []string {
	if o.onMap == nil {
		return nil
	}
	if p, known := o.pointOf(subregion, km); known {
		return []string{string(appendDegrees(nil, p[1])), string(appendDegrees(nil, p[0]))}
	}
	return make([]string, len(pointColumns))
}

// endLine appends the pointCells of a line of CSV, and its end.
func (o *objects) endLine(buf []byte, subregion int, km *float64) []byte {
	if p, known := o.pointOf(subregion, km); known {
		buf = appendDegrees(append(appendDegrees(append(buf, ','), p[1]), ','), p[0])
	} else if o.onMap != nil {
		buf = append(buf, ",,"...)
	}
	return append(buf, "\r\n"...)
}

// appendDegrees writes six decimals, in a fifth of the time that strconv takes.
func appendDegrees(buf []byte, degrees float64) []byte {
	if degrees < 0 {
		buf, degrees = append(buf, '-'), -degrees
	}
	millionths := int(degrees*1e6 + 0.5)
	buf = append(appendInt(buf, millionths/1e6), '.')
	return append(append(buf, digits[millionths/1000%1000][:]...), digits[millionths%1000][:]...)
}
