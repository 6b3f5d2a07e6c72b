package export

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"

	"example.com/levee/api"
)

// head is an answer without its lists, which these fields hide.
type head struct {
	*api.Answer
	Subregions *struct{} `json:"subregions,omitempty"`
	Gaps       *struct{} `json:"gaps,omitempty"`
	Pending    *struct{} `json:"pending,omitempty"`
	Readings   *struct{} `json:"readings,omitempty"`
}

// JSON is the Format that gives the same bytes as encoding/json, and a newline.
func JSON(buf []byte, a *api.Answer, flush Flush) ([]byte, error) {
	return writeJSON(&pieces{buf: buf, flush: flush}, a)
}

func writeJSON(p *pieces, a *api.Answer) ([]byte, error) {
	p.answer(a)
	return append(p.buf, '\n'), p.err
}

func (p *pieces) text(s string) { p.buf = append(p.buf, s...) }

func (p *pieces) answer(a *api.Answer) {
	p.text("{")
	p.contents(head{Answer: a})
	p.text(`,"subregions":[`)
	for i := 0; i < len(a.Subregions) && p.pass(); i++ {
		p.buf = append(appendPart(p.buf, &a.Subregions[i]), ',')
	}
	p.endList()
	p.text("],")
	p.entries(&api.Entries{Gaps: a.Gaps, Pending: a.Pending, Readings: a.Readings})
	p.text("}")
}

// entries adds the three lists to the object that is being written.
func (p *pieces) entries(e *api.Entries) {
	appendList(p, `"gaps":[`, e.Gaps)
	appendList(p, `],"pending":[`, e.Pending)
	p.text(`],"readings":[`)
	for i := 0; i < len(e.Readings) && p.pass(); i++ {
		p.buf = appendRow(p.buf, e.Readings[i])
	}
	for _, s := range p.shared.Selections() {
		p.buf = s.AppendText(p.buf, appendRow)
	}
	p.endList()
	p.text("]")
}

// contents adds what is between the brackets of an object or a list.
func (p *pieces) contents(v any) {
	text, err := json.Marshal(v)
	if err != nil {
		p.err = err
		return
	}
	p.buf = append(p.buf, text[1:len(text)-1]...)
}

func appendList[T any](p *pieces, opening string, items []T) {
	p.text(opening)
	for some := range slices.Chunk(items, 16) {
		if p.pass() {
			p.contents(some)
			p.text(",")
		}
	}
	p.endList()
}

// endList drops the comma that follows the last item, if there was one.
func (p *pieces) endList() { p.buf = bytes.TrimSuffix(p.buf, []byte(",")) }

// appendPart does what json.Marshal would. An answer has a part for every twenty
// rows, and reflection would take longer over those than sharing does over the rows.
func appendPart(buf []byte, p *api.Part) []byte {
	if p.Label != api.Complete || p.Reason != "" || p.Started != 0 {
		text, _ := json.Marshal(p) // strings and whole numbers cannot fail
		return append(buf, text...)
	}
	buf = strconv.AppendInt(append(buf, `{"subregion":`...), int64(p.Subregion), 10)
	buf = strconv.AppendInt(append(buf, `,"label":"complete","expected":`...), int64(p.Expected), 10)
	buf = strconv.AppendInt(append(buf, `,"delivered":`...), int64(p.Delivered), 10)
	buf = strconv.AppendInt(append(buf, `,"witnessed_only":`...), int64(p.WitnessedOnly), 10)
	buf = strconv.AppendInt(append(buf, `,"silent":`...), int64(p.Silent), 10)
	buf = strconv.AppendInt(append(buf, `,"out_of_range":`...), int64(p.OutOfRange), 10)
	buf = strconv.AppendInt(append(buf, `,"retired":`...), int64(p.Retired), 10)
	return append(buf, '}')
}

// appendRow writes a row and a comma, in a third of the time that reflection takes.
func appendRow(buf []byte, r api.Reading) []byte {
	buf = strconv.AppendInt(append(buf, `{"sensor":`...), int64(r.Sensor), 10)
	buf = strconv.AppendInt(append(buf, `,"subregion":`...), int64(r.Subregion), 10)
	buf = r.Time.Append(append(buf, `,"time":"`...))
	buf = appendNumber(append(buf, `","value":`...), r.Value)
	if r.KM != 0 {
		buf = appendNumber(append(buf, `,"km":`...), r.KM)
	}
	return append(buf, "},"...)
}
