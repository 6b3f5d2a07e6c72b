package export

import (
	"bytes"
	"encoding/json"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
)

// Event appends a server-sent event to buf. Its data is one line of JSON.
func Event(buf []byte, e api.Event) ([]byte, error) {
	p := &pieces{buf: buf}
	begin := func(name string) { p.text("event: " + name + "\ndata: ") }
	switch {
	case e.Answer != nil:
		p.buf = slices.Grow(p.buf, SharingFormats["json"].Size(e.Answer, nil))
		begin(api.AnswerEvent)
		p.answer(e.Answer)
	case e.Change != nil:
		p.buf = slices.Grow(p.buf, entriesSize(&e.Change.Entries)+entriesSize(&e.Change.Gone))
		begin(api.ChangeEvent)
		p.text("{")
		p.entries(&e.Change.Entries)
		p.text(`,"gone":{`)
		p.entries(&e.Change.Gone)
		if e.Change.Late != nil {
			p.text(`},"late":{`)
			p.entries(e.Change.Late)
		}
		p.text("}}")
	default:
		begin(api.LabelEvent)
		p.label(e.Label)
	}
	p.text("\n\n")
	return p.buf, p.err
}

// entriesSize estimates the length of their text. When links return, a change has megabytes.
func entriesSize(e *api.Entries) int {
	return excerpt.GapTextBytes*len(e.Gaps) + SharingFormats["json"].rowBytes*(len(e.Pending)+len(e.Readings))
}

// label gives the same bytes as encoding/json, which would take several times as long over the parts.
func (p *pieces) label(l *api.Labeling) {
	const noParts = `"subregions":[]`
	bare := *l
	bare.Subregions = l.Subregions[:0]
	text, err := json.Marshal(&bare)
	if err != nil || len(l.Subregions) == 0 {
		p.buf, p.err = append(p.buf, text...), err
		return
	}
	parts := bytes.Index(text, []byte(noParts)) + len(noParts) - 1
	p.buf = append(p.buf, text[:parts]...)
	for i := range l.Subregions {
		p.buf = append(appendPart(p.buf, &l.Subregions[i]), ',')
	}
	p.endList()
	p.buf = append(p.buf, text[parts:]...)
}
