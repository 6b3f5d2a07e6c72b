package export

import (
	"github.com/segmentio/encoding/json"

	"example.com/levee/api"
)

// Event appends a server-sent event to buf. Its data is one line of JSON.
func Event(buf []byte, e api.Event) (_ []byte, err error) {
	begin := func(name string) []byte { return append(append(append(buf, "event: "...), name...), "\ndata: "...) }
	switch {
	case e.Answer != nil:
		buf, err = whole(begin(api.AnswerEvent), func(buf []byte, flush Flush) ([]byte, error) { return JSON(buf, e.Answer, flush) })
		return append(buf, '\n'), err // JSON has ended the line
	case e.Change != nil:
		buf, err = whole(begin(api.ChangeEvent), func(buf []byte, flush Flush) ([]byte, error) { return appendChange(buf, e.Change, flush) })
	default:
		buf, err = json.Append(begin(api.LabelEvent), e.Label, json.EscapeHTML)
	}
	return append(buf, "\n\n"...), err
}

func appendChange(buf []byte, c *api.Change, flush Flush) (_ []byte, err error) {
	if buf, err = appendEntries(append(buf, '{'), &c.Entries, flush); err != nil {
		return buf, err
	}
	buf, err = appendEntries(append(buf, `,"gone":{`...), &c.Gone, flush)
	return append(buf, "}}"...), err
}

// whole appends to text all that a writer gives, flushed or not.
func whole(text []byte, write func(buf []byte, flush Flush) ([]byte, error)) ([]byte, error) {
	last, err := write(nil, func(piece []byte) error {
		text = append(text, piece...)
		return nil
	})
	return append(text, last...), err
}
