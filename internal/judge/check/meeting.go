package check

import (
	"math"
	"slices"
	"time"

	"example.com/levee/api"
)

// mustMeet reports whether a rule is met in subregion s by any window that has the readings sure, and no more than all.
// Only those that pass known are taken to have arrived; the others count against the rule.
func (h *history) mustMeet(s int, r *api.Rule, sure, all []*reading, known func(*reading) bool) bool {
	if r.Rise != nil {
		return !slices.ContainsFunc(all, func(x *reading) bool { return !known(x) }) && plainlyRises(r, sure) && plainlyRises(r, all)
	}
	beyond := countBeyond(r, sure, known)
	if r.Within == 0 || h.options.Length > 0 && r.Within >= h.options.Length {
		return meets(r, beyond, len(all))
	}
	return h.options.Length > 0 && beyond >= r.Count && h.crowds(s, r, sure, all, known)
}

// crowds is mustMeet for a rule with `within`. It tries the length that begins at each reading beyond the limit,
// and gives a report's position its error both ways. A reading that may be known only by its band may be placed anywhere.
func (h *history) crowds(s int, r *api.Rule, sure, all []*reading, known func(*reading) bool) bool {
	length, within := h.options.Length/1000, r.Within/1000
	slack := 2 * h.kmError()
	placed := func(x *reading) bool { return x.placed() && known(x) }
	beyond, anyValue := make([]float64, 0, 256), make([]float64, 0, 256)
	for _, x := range sure {
		if isBeyond(r, x.value) && placed(x) {
			beyond = append(beyond, x.km)
		}
	}
	for _, x := range all {
		if placed(x) {
			anyValue = append(anyValue, x.km)
		}
	}
	return slices.ContainsFunc(beyond, func(first float64) bool {
		from := max(float64(s)*length, min(first-slack, float64(s+1)*length-within))
		lying := func(kms []float64, margin float64) (n int) {
			for _, km := range kms {
				n += count(from-margin <= km) & count(km <= from+within+margin)
			}
			return n
		}
		n := lying(beyond, -slack)
		return n >= r.Count && meets(r, n, len(all)-len(anyValue)+lying(anyValue, 2*slack))
	})
}

// plainlyRises reports whether the straight line through some readings, which are in order and fill most of the
// rule's window, is steeper than the rule asks by so much that a few readings more or less cannot matter.
func plainlyRises(r *api.Rule, readings []*reading) bool {
	const standardErrors, filled = 4, 0.8
	n := float64(len(readings))
	if len(readings) < max(3, r.Count) || between(readings[0].time, readings[len(readings)-1].time).Seconds() < filled*time.Duration(r.Over).Seconds() {
		return false
	}
	minutes := func(x *reading) float64 { return between(readings[0].time, x.time).Minutes() }
	var meanT, meanV, tt, tv, vv float64
	for _, x := range readings {
		meanT, meanV = meanT+minutes(x)/n, meanV+x.value/n
	}
	for _, x := range readings {
		t, v := minutes(x)-meanT, x.value-meanV
		tt, tv, vv = tt+t*t, tv+t*v, vv+v*v
	}
	return tv/tt-standardErrors*math.Sqrt(max(0, vv-tv*tv/tt)/(n-2)/tt) >= *r.Rise
}
