package export

import (
	"bytes"
	"encoding/json"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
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
	p.buf = p.appendHead(p.buf, a)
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
	p.text(`"gaps":[`)
	p.gaps(e.Gaps)
	p.endList()
	p.text(`],"pending":[`)
	for i := 0; i < len(e.Pending) && p.pass(); i++ {
		p.buf = append(p.appendPending(p.buf, &e.Pending[i]), ',')
	}
	p.endList()
	p.text(`],"readings":[`)
	for i := 0; i < len(e.Readings) && p.pass(); i++ {
		p.buf = appendRow(p.buf, e.Readings[i])
	}
	p.listedRows()
	p.endList()
	p.text("]")
}

func (p *pieces) listedRows() {
	if p.flush == nil && p.shared.AllSpelt() { // an answer in one piece is short
		p.buf = p.shared.AppendSpelt(p.buf, appendRow)
		return
	}
	var words rowWords
	for run := range p.shared.Runs() {
		words.setJSON(run.Subregion)
		p.addRun(run, &words, appendRow)
	}
}

// cutsAtOnce are written between two looks at whether the piece is full. They fit in its spareRoom.
const cutsAtOnce = 48

// gaps adds an answer's own, and the shared ones among them.
func (p *pieces) gaps(own []api.Gap) {
	next := 0
	for source, cuts := range p.shared.Silences() {
		write := func(buf []byte, some []excerpt.Cut) []byte { return p.appendCuts(buf, source.Silences, some) }
		for first, end := 0, 0; first < len(cuts) && p.pass(); first = end {
			for ; next < int(cuts[first].After) && p.pass(); next++ {
				p.buf = append(p.appendGap(p.buf, &own[next]), ',')
			}
			for end < min(len(cuts), first+cutsAtOnce) && int(cuts[end].After) <= next {
				end++
			}
			if source.Cutting == nil {
				p.buf = write(p.buf, cuts[first:end])
			} else {
				p.buf = append(p.buf, source.Cutting.Text(cuts, first, end, write)...)
			}
		}
	}
	for ; next < len(own) && p.pass(); next++ {
		p.buf = append(p.appendGap(p.buf, &own[next]), ',')
	}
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

// endList drops the comma that follows the last item, if there was one.
func (p *pieces) endList() { p.buf = bytes.TrimSuffix(p.buf, []byte(",")) }
