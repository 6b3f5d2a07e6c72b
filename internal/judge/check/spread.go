package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Infinite is how long something took that failed or never happened.
const Infinite time.Duration = math.MaxInt64

const longest = 24 * time.Hour

// Spread is a distribution of durations, to within 1%. Its zero value is empty.
type Spread struct {
	// finite is in microseconds.
	finite *hdrhistogram.Histogram
	never  int64
}

func (s *Spread) histogram() *hdrhistogram.Histogram {
	if s.finite == nil {
		s.finite = hdrhistogram.New(1, longest.Microseconds(), 2)
	}
	return s.finite
}

// Add records one duration. More than a day counts as Infinite.
func (s *Spread) Add(d time.Duration) {
	if d > longest || s.histogram().RecordValue(max(0, d.Microseconds())) != nil {
		s.never++
	}
}

// Merge adds all of o.
func (s *Spread) Merge(o *Spread) {
	s.never += o.never
	if o.finite != nil {
		s.never += s.histogram().Merge(o.finite)
	}
}

// Count returns how many durations there are, Infinite ones included.
func (s *Spread) Count() int64 {
	if s.finite == nil {
		return s.never
	}
	return s.never + s.finite.TotalCount()
}

// rank is the project's one definition of a quantile: of n values, it is the
// least that share q of them do not exceed. Ranks count from 1.
func rank(q float64, n int64) int64 { return int64(math.Ceil(q * float64(n))) }

// Quantile returns the quantile of sorted values exactly, or zero if there are none.
func Quantile[T cmp.Ordered](sorted []T, q float64) (value T) {
	if r := rank(q, int64(len(sorted))); r > 0 {
		value = sorted[r-1]
	}
	return value
}

// Quantile returns the quantile to within 1%, or zero if there are no durations.
func (s *Spread) Quantile(q float64) time.Duration {
	r, finite := rank(q, s.Count()), s.Count()-s.never
	switch {
	case r == 0:
		return 0
	case r > finite:
		return Infinite
	}
	return time.Duration(s.finite.ValueAtQuantile(100*float64(r)/float64(finite))) * time.Microsecond
}

func (s *Spread) String() string {
	if s.Count() == 0 {
		return "none"
	}
	text := fmt.Sprintf("p50 %v, p99 %v, worst %v (%d", Took(s.Quantile(0.5)), Took(s.Quantile(0.99)), Took(s.Quantile(1)), s.Count())
	if s.never > 0 {
		text += fmt.Sprintf(", %d never", s.never)
	}
	return text + ")"
}

type spreadJSON struct {
	Count int64 `json:"count"`
	Never int64 `json:"never"`
	P50   Took  `json:"p50_ms"`
	P99   Took  `json:"p99_ms"`
	Worst Took  `json:"worst_ms"`
	// Histogram is in HdrHistogram's compressed form, for merging.
	Histogram string `json:"histogram,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (s Spread) MarshalJSON() ([]byte, error) {
	j := spreadJSON{Count: s.Count(), Never: s.never, P50: Took(s.Quantile(0.5)), P99: Took(s.Quantile(0.99)), Worst: Took(s.Quantile(1))}
	if s.finite != nil {
		encoded, err := s.finite.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, err
		}
		j.Histogram = string(encoded)
	}
	return json.Marshal(j)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Spread) UnmarshalJSON(text []byte) error {
	var j spreadJSON
	err := json.Unmarshal(text, &j)
	*s = Spread{never: j.Never}
	if err == nil && j.Histogram != "" {
		s.finite, err = hdrhistogram.Decode([]byte(j.Histogram))
	}
	return err
}

// Took is a duration that may be Infinite. In JSON it is milliseconds, or null.
type Took time.Duration

func (t Took) String() string {
	switch d := time.Duration(t); {
	case d == Infinite:
		return "never"
	case d >= time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	default:
		return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
	}
}

// MarshalJSON implements json.Marshaler.
func (t Took) MarshalJSON() ([]byte, error) {
	if time.Duration(t) == Infinite {
		return []byte("null"), nil
	}
	return json.Marshal(float64(t) / float64(time.Millisecond))
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Took) UnmarshalJSON(text []byte) error {
	var ms *float64
	err := json.Unmarshal(text, &ms)
	*t = Took(Infinite)
	if ms != nil {
		*t = Took(math.Round(*ms * float64(time.Millisecond)))
	}
	return err
}

// Ratio is a count out of a total.
type Ratio struct {
	Count int `json:"count"`
	Of    int `json:"of"`
}

func (s *Ratio) add(yes bool) { s.merge(Ratio{count(yes), 1}) }

func (s *Ratio) merge(o Ratio) { s.Count, s.Of = s.Count+o.Count, s.Of+o.Of }

// Value returns the share from 0 to 1, and 0 if it is out of nothing.
func (s Ratio) Value() float64 { return float64(s.Count) / float64(max(1, s.Of)) }

func (s Ratio) String() string {
	if s.Of == 0 {
		return "none"
	}
	return fmt.Sprintf("%.5g%% of %d", 100*s.Value(), s.Of)
}
