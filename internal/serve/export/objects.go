package export

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strconv"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
)

// objects writes an answer's JSON objects as json.Marshal would, in a tenth of the time. It keeps the first error.
type objects struct {
	err error
	// onMap is set if the answer is located.
	onMap *api.Map
	// why is the text of the last gap's cause and reason, which the next mostly shares.
	cause  api.Cause
	reason string
	why    []byte
	// The last gap's band is kept likewise.
	band     api.Band
	bandText []byte
	// minutes has the text of a time in each of the last few, since an answer's gaps begin and end in few of them, and every subregion has the same steps.
	// It is nil until it is needed, since it would be a quarter of the garbage of an answer that has no gap.
	minutes *[64]minuteText
}

type minuteText struct {
	began api.Time
	text  [len("2006-01-02T15:04:05.000Z")]byte
}

func (o *objects) appendTime(buf []byte, t api.Time) []byte {
	const minute, year10000 = 60_000, 253402300800000
	if t < minute || t >= year10000 {
		return t.Append(buf)
	}
	if o.minutes == nil {
		o.minutes = new([64]minuteText)
	}
	known, millis := &o.minutes[uint64(t)/minute%uint64(len(o.minutes))], uint32(uint64(t)%minute)
	if known.began != t-api.Time(millis) {
		known.began = t - api.Time(millis)
		t.Append(known.text[:0])
	}
	buf = append(buf, known.text[:]...)
	seconds := buf[len(buf)-len("05.000Z"):]
	*(*[2]byte)(seconds), *(*[3]byte)(seconds[3:]) = [2]byte(digits[millis/1000][1:]), digits[millis%1000]
	return buf
}

// appendHead writes the fields that come before the answer's lists.
func (o *objects) appendHead(buf []byte, a *api.Answer) []byte {
	buf = appendString(append(buf, `"label":`...), string(a.Label))
	buf = a.Watermark.Append(append(buf, `,"watermark":"`...))
	buf = a.From.Append(append(buf, `","from":"`...))
	buf = a.To.Append(append(buf, `","to":"`...))
	if a.Started != 0 {
		buf = a.Started.Append(append(buf, `","started":"`...))
	}
	q := &a.Query
	buf = appendString(append(buf, `","query":{"kind":`...), q.Kind)
	buf = appendString(append(buf, `,"unit":`...), q.Unit)
	buf = o.appendOptional(o.appendOptional(buf, `,"above":`, q.Above), `,"below":`, q.Below)
	buf = o.appendOptional(o.appendOptional(buf, `,"min":`, q.Min), `,"max":`, q.Max)
	buf = appendUnlessEmpty(appendUnlessEmpty(buf, `,"sensors":`, q.Sensors), `,"km":`, q.KM)
	buf = appendString(append(buf, `},"network":`...), a.Network)
	return append(appendCounts(append(buf, `,"totals":{`...), a.Totals), '}')
}

func appendCounts(buf []byte, t api.Totals) []byte {
	buf = appendInt(append(buf, `"expected":`...), t.Expected)
	buf = appendInt(append(buf, `,"delivered":`...), t.Delivered)
	buf = appendInt(append(buf, `,"witnessed_only":`...), t.WitnessedOnly)
	buf = appendInt(append(buf, `,"silent":`...), t.Silent)
	return appendInt(append(buf, `,"out_of_range":`...), t.OutOfRange)
}

func appendPart(buf []byte, p *api.Part) []byte { return append(appendPartFields(buf, p), '}') }

// appendPartFields leaves the object open.
func appendPartFields(buf []byte, p *api.Part) []byte {
	buf = appendInt(append(buf, `{"subregion":`...), p.Subregion)
	return appendPartAccount(appendString(append(buf, `,"label":`...), string(p.Label)), p)
}

// appendPartAccount writes the fields that follow a part's label.
func appendPartAccount(buf []byte, p *api.Part) []byte {
	buf = appendUnlessEmpty(buf, `,"reason":`, p.Reason)
	buf = appendCounts(append(buf, ','), api.Totals{Expected: p.Expected, Delivered: p.Delivered, WitnessedOnly: p.WitnessedOnly, Silent: p.Silent, OutOfRange: p.OutOfRange})
	buf = appendInt(append(buf, `,"retired":`...), p.Retired)
	if p.Started != 0 {
		buf = append(p.Started.Append(append(buf, `,"started":"`...)), '"')
	}
	return buf
}

func (o *objects) appendGap(buf []byte, g *api.Gap) []byte {
	if o.why == nil || g.Cause != o.cause || g.Reason != o.reason {
		o.cause, o.reason, o.why = g.Cause, g.Reason, appendWhy(slices.Grow(o.why[:0], 160), g.Cause, g.Reason)
	}
	return o.appendGapTail(append(o.appendSpan(appendGapHead(buf, g), g.From, g.To), o.why...), g)
}

// appendCuts writes each as a gap and a comma.
func (o *objects) appendCuts(buf []byte, of *excerpt.Silences, cuts []excerpt.Cut) []byte {
	text := of.Text(appendGapHead, appendSilenceTail)
	for i := range cuts {
		c := &cuts[i]
		if c.Carried {
			g := of.Gap(*c)
			buf = append(o.appendGap(buf, &g), ',')
			continue
		}
		before, after := text.Around(c.Run)
		buf = append(append(o.appendSpan(append(buf, before...), c.From, c.To), whySilent...), after...)
	}
	return buf
}

func appendGapHead(buf []byte, g *api.Gap) []byte {
	return append(appendPlace(buf, g.Sensor, g.Subregion), `,"from":"`...)
}

func (o *objects) appendSpan(buf []byte, from, to api.Time) []byte {
	return o.appendTime(append(o.appendTime(buf, from), `","to":"`...), to)
}

func appendWhy(buf []byte, cause api.Cause, reason string) []byte {
	return appendString(append(appendString(append(buf, `","cause":`...), string(cause)), `,"reason":`...), reason)
}

var whySilent = appendWhy(nil, api.Undetermined, excerpt.ReasonSilent)

// appendSilenceTail adds a comma too. A place on the levee is a number, so it cannot fail.
func appendSilenceTail(buf []byte, g *api.Gap) []byte {
	var o objects
	return append(o.appendGapTail(buf, g), ',')
}

func (o *objects) appendGapTail(buf []byte, g *api.Gap) []byte {
	if g.Band != nil {
		if o.bandText == nil || *g.Band != o.band {
			o.band, o.bandText = *g.Band, o.appendBand(slices.Grow(o.bandText[:0], 32), g.Band)
		}
		buf = append(buf, o.bandText...)
	}
	buf = appendInt(append(o.appendKM(buf, g.Subregion, g.KM), `,"witnesses":`...), g.Witnesses)
	if g.Recovered {
		buf = append(buf, `,"recovered":true`...)
	}
	if buf = o.appendOptional(buf, `,"value":`, g.Value); g.OutOfRange {
		buf = append(buf, `,"out_of_range":true`...)
	}
	return append(buf, '}')
}

func (o *objects) appendPending(buf []byte, p *api.Pending) []byte {
	buf = p.Time.Append(append(appendPlace(buf, p.Sensor, p.Subregion), `,"time":"`...))
	return append(o.appendKM(o.appendBand(append(buf, '"'), &p.Band), p.Subregion, p.KM), '}')
}

// appendRow writes a row and a comma.
func appendRow(buf []byte, r api.Reading) []byte {
	buf = r.Time.Append(append(appendPlace(buf, r.Sensor, r.Subregion), `,"time":"`...))
	buf = appendNumber(append(buf, `","value":`...), r.Value)
	if r.KM != 0 {
		buf = appendNumber(append(buf, `,"km":`...), r.KM)
	}
	return append(buf, "},"...)
}

// appendPlace begins an entry.
func appendPlace(buf []byte, sensor, subregion int) []byte {
	buf = appendInt(append(buf, `{"sensor":`...), sensor)
	return appendInt(append(buf, `,"subregion":`...), subregion)
}

func (o *objects) appendBand(buf []byte, band *api.Band) []byte {
	buf = o.appendFloat(append(buf, `,"band":[`...), band[0])
	return append(o.appendFloat(append(buf, ','), band[1]), ']')
}

func (o *objects) appendOptional(buf []byte, key string, x *float64) []byte {
	if x == nil {
		return buf
	}
	return o.appendFloat(append(buf, key...), x)
}

func (o *objects) appendFloat(buf []byte, x *float64) []byte {
	if x == nil {
		return append(buf, "null"...)
	}
	if math.Float64bits(*x) == 0 {
		return append(buf, '0')
	}
	if size := math.Abs(*x); 1e-6 <= size && size < 1e21 { // which JSON writes with no exponent
		return appendNumber(buf, *x)
	}
	text, err := json.Marshal(*x)
	o.err = cmp.Or(o.err, err)
	return append(buf, text...)
}

var digits = func() (all [1000][3]byte) {
	for n := range all {
		all[n] = [3]byte{'0' + byte(n/100), '0' + byte(n/10%10), '0' + byte(n%10)}
	}
	return all
}()

// appendInt takes a third of the time that strconv does.
func appendInt(buf []byte, n int) []byte {
	switch last := &digits[uint(n)%1000]; {
	case n < 0:
		return strconv.AppendInt(buf, int64(n), 10)
	case n < 10:
		return append(buf, last[2])
	case n < 100:
		return append(buf, last[1], last[2])
	case n < 1000:
		return append(buf, last[0], last[1], last[2])
	default:
		return append(appendInt(buf, n/1000), last[0], last[1], last[2])
	}
}

func appendUnlessEmpty(buf []byte, key, s string) []byte {
	if s == "" {
		return buf
	}
	return appendString(append(buf, key...), s)
}

func appendString(buf []byte, s string) []byte {
	for _, c := range []byte(s) {
		if c < '?' && (c < ' ' || c == '"' || c == '&' || c == '<' || c == '>') || c == '\\' || c > '~' {
			text, _ := json.Marshal(s) // a string cannot fail
			return append(buf, text...)
		}
	}
	return append(append(append(buf, '"'), s...), '"')
}
