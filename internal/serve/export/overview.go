package export

import "example.com/levee/api"

// OverviewJSON is like a Format, and gives the same bytes as encoding/json, and a newline.
func OverviewJSON(buf []byte, o *api.Overview, flush Flush) ([]byte, error) {
	p := &pieces{buf: buf, flush: flush}
	p.text("{")
	p.contents(struct {
		*api.Overview
		Subregions *struct{} `json:"subregions,omitempty"`
	}{Overview: o})
	writeList(p, "subregions", o.Subregions, p.appendSummary)
	p.text("}\n")
	return p.buf, p.err
}

func (o *objects) appendSummary(buf []byte, s *api.Summary) []byte {
	buf = appendInt(append(appendPartFields(buf, &s.Part), `,"readings":`...), s.Readings)
	buf = appendInt(append(buf, `,"pending":`...), s.Pending)
	buf = appendInt(append(buf, `,"gaps":`...), s.Gaps)
	buf = appendInt(append(buf, `,"banded_gaps":`...), s.BandedGaps)
	buf = appendInt(append(buf, `,"recovered":`...), s.Recovered)
	buf = o.appendFloat(append(buf, `,"highest":`...), s.Highest)
	buf = o.appendFloat(append(buf, `,"lowest":`...), s.Lowest)
	if s.Newest == nil {
		return append(buf, `,"newest":null}`...)
	}
	return append(o.appendTime(append(buf, `,"newest":"`...), *s.Newest), `"}`...)
}
