package api

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// FormContentType is that of a query that is sent by POST, since its list of sensors is too long for a URL.
const FormContentType = "application/x-www-form-urlencoded"

// SensorSet is a set of sensors, as inclusive ranges that ascend and do not
// touch. Its text is as in "8101,8200-8210".
type SensorSet [][2]int

// ParseSensors returns the sensors that the text names. It may be a file's, with lines in the place of commas or besides them.
func ParseSensors(text string) (SensorSet, error) {
	var lines []string
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		if line = strings.TrimSpace(line); line != "" {
			lines = append(lines, line)
		}
	}
	return parseRanges(strings.NewReplacer(",\n", ",", "\n", ",").Replace(strings.Join(lines, "\n")), 24, "sensor", "8101,8200-8210")
}

// parseRanges reads numbers of so many bits and ranges of them, and merges the
// ranges. That keeps the work bounded however they overlap.
func parseRanges(text string, bits int, noun, example string) ([][2]int, error) {
	var ranges [][2]int
	for item := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(item, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.ParseUint(strings.TrimSpace(from), 10, bits)
		last, err2 := strconv.ParseUint(strings.TrimSpace(to), 10, bits)
		switch {
		case errors.Join(err1, err2) != nil:
			return nil, fmt.Errorf("%.80q is not a %s or a range of them: use the form %s", item, noun, example)
		case first > last:
			return nil, fmt.Errorf("the range %s runs backwards: write %d-%d", item, last, first)
		}
		ranges = append(ranges, [2]int{int(first), int(last)})
	}
	slices.SortFunc(ranges, func(a, b [2]int) int { return cmp.Compare(a[0], b[0]) })
	merged := ranges[:1]
	for _, r := range ranges[1:] {
		if last := &merged[len(merged)-1]; r[0] <= last[1]+1 {
			last[1] = max(last[1], r[1])
		} else {
			merged = append(merged, r)
		}
	}
	return merged, nil
}

// Contains reports whether the sensor is in the set.
func (s SensorSet) Contains(sensor int) bool {
	i, _ := slices.BinarySearchFunc(s, sensor, func(r [2]int, sensor int) int { return cmp.Compare(r[1], sensor) })
	return i < len(s) && s[i][0] <= sensor
}

func (s SensorSet) String() string {
	items := make([]string, len(s))
	for i, r := range s {
		items[i] = strconv.Itoa(r[0])
		if r[1] != r[0] {
			items[i] += "-" + strconv.Itoa(r[1])
		}
	}
	return strings.Join(items, ",")
}

func (s SensorSet) check() error {
	for i, r := range s {
		if r[0] < 0 || r[0] > r[1] || i > 0 && r[0] <= s[i-1][1] {
			return fmt.Errorf("sensors=%v: the ranges must ascend and not overlap", s)
		}
	}
	return nil
}

// KMRange is the levee from one distance to another, inclusive, in kilometres
// from where subregion 0 begins. Its text is as in "20.1-20.4".
type KMRange struct {
	From float64 `json:"from"`
	To   float64 `json:"to"`
}

var kmForm = regexp.MustCompile(`^\s*(\d+\.?\d*)\s*-\s*(\d+\.?\d*)\s*$`)

// ParseKMRange is the inverse of KMRange.String.
func ParseKMRange(text string) (*KMRange, error) {
	m := kmForm.FindStringSubmatch(text)
	if m == nil {
		return nil, errors.New("use two distances along the levee with decimal points and no unit, such as 20.1-20.4")
	}
	from, err1 := strconv.ParseFloat(m[1], 64)
	to, err2 := strconv.ParseFloat(m[2], 64)
	return &KMRange{from, to}, errors.Join(err1, err2)
}

// Contains reports whether a distance is in the range.
func (r *KMRange) Contains(km float64) bool { return r.From <= km && km <= r.To }

// Join returns the least range that holds both. The zero range holds nothing.
func (r KMRange) Join(o KMRange) KMRange {
	if r == (KMRange{}) || o == (KMRange{}) {
		return cmp.Or(r, o)
	}
	return KMRange{min(r.From, o.From), max(r.To, o.To)}
}

// String returns "" for nil.
func (r *KMRange) String() string {
	if r == nil {
		return ""
	}
	return strconv.FormatFloat(r.From, 'f', -1, 64) + "-" + strconv.FormatFloat(r.To, 'f', -1, 64)
}

func (r *KMRange) check() error {
	if r != nil && !(0 <= r.From && r.From <= r.To) {
		return fmt.Errorf("km=%v: give the lower distance first, and neither below 0", r)
	}
	return nil
}
