package export

import (
	"bytes"
	"encoding/json"

	gojson "github.com/goccy/go-json"

	"example.com/levee/api"
)

// ReadJSON is the inverse of JSON. It reuses the room of a's lists, and keeps nothing of text.
//
// Entries are nearly all of a long answer. They are read directly if they are spelt just as JSON spells
// them, and any other text is left to a general decoder. See journal/cheaper-load.md.
func ReadJSON(text []byte, a *api.Answer) error {
	if readOwnJSON(text, a) {
		return nil
	}
	*a = api.Answer{}
	return gojson.Unmarshal(text, a)
}

func readOwnJSON(text []byte, a *api.Answer) bool {
	head, rest, found := bytes.Cut(text, []byte(`],"gaps":`))
	if !found {
		return false
	}
	gaps, pending, readings := a.Gaps, a.Pending, a.Readings
	if *a = (api.Answer{}); gojson.Unmarshal(append(head[:len(head):len(head)], "]}"...), a) != nil {
		return false
	}
	if cap(gaps)+cap(readings) == 0 { // growing new lists would take as long as reading them
		rows := 0
		for next := 0; next >= 0; next = bytes.IndexByte(rest[rows:], '[') { // many times as fast as LastIndexByte
			rows = min(len(rest), rows+next+1)
		}
		gaps, readings = make([]api.Gap, 0, bytes.Count(rest[:rows], []byte("}"))), make([]api.Reading, 0, bytes.Count(rest[rows:], []byte("}")))
	}
	var r entryReader
	e := api.Entries{Gaps: gaps, Pending: pending, Readings: readings}
	rest = r.entries(rest, &e)
	a.Gaps, a.Pending, a.Readings = e.Gaps, e.Pending, e.Readings
	return string(rest) == "}\n" || string(rest) == "}"
}

// ReadChange is ReadJSON for the data of a stream's change. When links fail or return, one has megabytes, and a label waits behind it.
func ReadChange(text []byte, c *api.Change) error {
	if readOwnChange(text, c) {
		return nil
	}
	*c = api.Change{}
	return json.Unmarshal(text, c)
}

func readOwnChange(text []byte, c *api.Change) bool {
	var r entryReader
	*c = api.Change{}
	rest := r.entries(past(bytes.TrimSpace(text), `{"gaps":`), &c.Entries)
	rest = r.entries(past(rest, `,"gone":{"gaps":`), &c.Gone)
	if late := past(rest, `},"late":{"gaps":`); late != nil {
		c.Late = new(api.Entries)
		rest = r.entries(late, c.Late)
	}
	return string(rest) == "}}"
}

// Each function below reads from the start of a text and returns the rest. If the text is
// not as expected it returns nil, and so does every function that is given that.

func past(text []byte, expected string) []byte {
	if len(text) < len(expected) || string(text[:len(expected)]) != expected {
		return nil
	}
	return text[len(expected):]
}

// entries reads three lists into the room of e's, from after the name of the first.
func (r *entryReader) entries(text []byte, e *api.Entries) (rest []byte) {
	e.Gaps, rest = readList(text, e.Gaps, r.gap)
	e.Pending, rest = readList(past(rest, `,"pending":`), e.Pending, r.pending)
	e.Readings, rest = readList(past(rest, `,"readings":`), e.Readings, r.row)
	return rest
}

func readList[T any](text []byte, room []T, read func([]byte, *T) []byte) (list []T, rest []byte) {
	if list = room[:0]; list == nil {
		list = []T{}
	}
	if rest = past(text, "[]"); rest != nil {
		return list, rest
	}
	for next := past(text, "["); next != nil; next = past(rest, ",") {
		var blank T
		list = append(list, blank)
		rest = read(next, &list[len(list)-1])
	}
	return list, past(rest, "]")
}

// mostDigits is how many a float64 holds exactly.
const mostDigits = 15

var powersOfTen = [mostDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// readDigits appends them to n, and counts them.
func readDigits(text []byte, n int64) (_ int64, count int) {
	for ; count < len(text) && text[count]-'0' <= 9; count++ {
		n = n*10 + int64(text[count]-'0')
	}
	return n, count
}

func readInt(text []byte, to *int) []byte {
	n, count := readDigits(text, 0)
	if count == 0 || count > 9 || count > 1 && text[0] == '0' {
		return nil
	}
	*to = int(n)
	return text[count:]
}

// readNumber divides two exact numbers, so it rounds as strconv does.
func readNumber(text []byte, to *float64) []byte {
	sign := 1.0
	if rest := past(text, "-"); rest != nil {
		text, sign = rest, -1
	}
	n, whole := readDigits(text, 0)
	if whole == 0 || whole > 1 && text[0] == '0' {
		return nil
	}
	text = text[whole:]
	decimals := 0
	if rest := past(text, "."); rest != nil {
		if n, decimals = readDigits(rest, n); decimals == 0 {
			return nil
		}
		text = rest[decimals:]
	}
	if whole+decimals > mostDigits {
		return nil
	}
	*to = sign * float64(n) / powersOfTen[decimals]
	return text
}

// entryReader keeps what one entry mostly shares with the next.
type entryReader struct {
	hourText [len("2006-01-02T15:")]byte
	// hour is 0 until there has been one.
	hour api.Time
	// whyText spells the last cause and reason.
	whyText       []byte
	cause, reason string
	// strings has those that have been read, by their spelling.
	strings map[string]string
	// numbers and bands are room for what entries point to.
	numbers []float64
	bands   []api.Band
}

func takeRoom[T any](room *[]T) *T {
	if len(*room) == 0 {
		*room = make([]T, 64)
	}
	taken := &(*room)[0]
	*room = (*room)[1:]
	return taken
}

func (r *entryReader) time(text []byte, to *api.Time) []byte {
	const length = len("2006-01-02T15:04:05.000Z")
	if len(text) < length {
		return nil
	}
	t := (*[length]byte)(text)
	m0, m1, s0, s1, f0, f1, f2 := t[14]-'0', t[15]-'0', t[17]-'0', t[18]-'0', t[20]-'0', t[21]-'0', t[22]-'0'
	if m0 > 5 || m1 > 9 || t[16] != ':' || s0 > 5 || s1 > 9 || t[19] != '.' || f0 > 9 || f1 > 9 || f2 > 9 || t[23] != 'Z' {
		return nil
	}
	inHour := api.Time((int(m0)*10+int(m1))*60_000 + (int(s0)*10+int(s1))*1000 + int(f0)*100 + int(f1)*10 + int(f2))
	if hour := (*[len(r.hourText)]byte)(text); *hour != r.hourText || r.hour == 0 {
		if to.UnmarshalText(t[:]) != nil {
			return nil
		}
		r.hourText, r.hour = *hour, *to-inHour
	}
	*to = r.hour + inHour
	return text[length:]
}

// string takes an escaped quote for the end, and then fails.
func (r *entryReader) string(text []byte, to *string) []byte {
	end := bytes.IndexByte(past(text, `"`), '"') + 2
	if end < 2 {
		return nil
	}
	var known bool
	if *to, known = r.strings[string(text[:end])]; !known {
		if json.Unmarshal(text[:end], to) != nil {
			return nil
		}
		if r.strings == nil {
			r.strings = map[string]string{}
		}
		r.strings[string(text[:end])] = *to
	}
	return text[end:]
}

func (r *entryReader) why(text []byte, g *api.Gap) (rest []byte) {
	if len(r.whyText) > 0 && bytes.HasPrefix(text, r.whyText) {
		rest = text[len(r.whyText):]
	} else if rest = r.string(past(r.string(text, &r.cause), `,"reason":`), &r.reason); rest != nil {
		r.whyText = text[:len(text)-len(rest)]
	}
	g.Cause, g.Reason = api.Cause(r.cause), r.reason
	return rest
}

func (r *entryReader) optional(text []byte, key string, to **float64) []byte {
	rest := past(text, key)
	if rest == nil {
		return text
	}
	*to = takeRoom(&r.numbers)
	return readNumber(rest, *to)
}

func (r *entryReader) edge(text []byte, to **float64) []byte {
	if rest := past(text, "null"); rest != nil {
		return rest
	}
	return r.optional(text, "", to)
}

func (r *entryReader) band(text []byte, to *api.Band) []byte {
	text = r.edge(past(text, "["), &to[0])
	return past(r.edge(past(text, ","), &to[1]), "]")
}

func readPlace(text []byte, sensor, subregion *int) []byte {
	return readInt(past(readInt(past(text, `{"sensor":`), sensor), `,"subregion":`), subregion)
}

func (r *entryReader) gap(text []byte, g *api.Gap) []byte {
	text = r.time(past(readPlace(text, &g.Sensor, &g.Subregion), `,"from":"`), &g.From)
	text = r.time(past(text, `","to":"`), &g.To)
	text = r.why(past(text, `","cause":`), g)
	if rest := past(text, `,"band":`); rest != nil {
		g.Band = takeRoom(&r.bands)
		text = r.band(rest, g.Band)
	}
	text = readInt(past(r.optional(text, `,"km":`, &g.KM), `,"witnesses":`), &g.Witnesses)
	if rest := past(text, `,"recovered":true`); rest != nil {
		text, g.Recovered = rest, true
	}
	text = r.optional(text, `,"value":`, &g.Value)
	if rest := past(text, `,"out_of_range":true`); rest != nil {
		text, g.OutOfRange = rest, true
	}
	return past(text, "}")
}

func (r *entryReader) pending(text []byte, p *api.Pending) []byte {
	text = r.time(past(readPlace(text, &p.Sensor, &p.Subregion), `,"time":"`), &p.Time)
	return past(r.optional(r.band(past(text, `","band":`), &p.Band), `,"km":`, &p.KM), "}")
}

func (r *entryReader) row(text []byte, row *api.Reading) []byte {
	text = r.time(past(readPlace(text, &row.Sensor, &row.Subregion), `,"time":"`), &row.Time)
	text = readNumber(past(text, `","value":`), &row.Value)
	if rest := past(text, `,"km":`); rest != nil {
		text = readNumber(rest, &row.KM)
	}
	return past(text, "}")
}
