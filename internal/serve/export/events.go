package export

import (
	"slices"

	"example.com/levee/api"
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
		p.text("{")
		p.contents(e.Label)
		p.text("}")
	}
	p.text("\n\n")
	return p.buf, p.err
}
