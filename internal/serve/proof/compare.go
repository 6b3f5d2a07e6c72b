package proof

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"example.com/levee/api"
)

// comparison names the first difference between two answers.
type comparison struct {
	// claim and source finish the sentences "… has" about each side.
	claim, source string
	// ordered is set if lists must also be in the same order.
	ordered bool
}

func (c comparison) answers(claimed, known *api.Answer) error {
	for _, err := range []error{
		differ(c, "reading", claimed.Readings, known.Readings, func(r api.Reading) string { return entry(r.Sensor, r.Time) }),
		differ(c, "gap", claimed.Gaps, known.Gaps, func(g api.Gap) string { return entry(g.Sensor, g.From) }),
		differ(c, "pending reading", claimed.Pending, known.Pending, func(p api.Pending) string { return entry(p.Sensor, p.Time) }),
		c.field("label", claimed.Label, known.Label),
		differ(c, "part", claimed.Subregions, known.Subregions, func(p api.Part) string { return fmt.Sprint("subregion ", p.Subregion) }),
		c.field("heading", text(claimed.Heading), text(known.Heading)),
		c.field("watermark", claimed.Watermark, known.Watermark),
		c.field("window's start", claimed.From, known.From),
		c.field("window's end", claimed.To, known.To),
		c.field("network's start", claimed.Started, known.Started),
	} {
		if err != nil {
			return err
		}
	}
	return nil
}

func entry(sensor int, at api.Time) string { return fmt.Sprintf("sensor %d at %v", sensor, at) }

func (c comparison) field(name string, claimed, known any) error {
	if claimed == known {
		return nil
	}
	return fmt.Errorf("the %s was changed: %s has %v, but %s has %v", name, c.claim, claimed, c.source, known)
}

// differ compares two lists. name says what an item is about.
func differ[T any](c comparison, noun string, claimed, known []T, name func(T) string) error {
	if reflect.DeepEqual(claimed, known) {
		return nil
	}
	added, removed := without(claimed, known), without(known, claimed)
	if len(removed) > 0 {
		gone := removed[0]
		if i := slices.IndexFunc(added, func(item T) bool { return name(item) == name(gone) }); i >= 0 {
			return fmt.Errorf("the %s of %s was changed: %s has %s, but %s has %s", noun, name(gone), c.claim, text(added[i]), c.source, text(gone))
		}
		return fmt.Errorf("the %s of %s was removed (%d in all): %s has %s, but %s does not", noun, name(gone), len(removed), c.source, text(gone), c.claim)
	}
	if len(added) > 0 {
		return fmt.Errorf("a %s of %s was added (%d in all): %s has %s, but %s does not", noun, name(added[0]), len(added), c.claim, text(added[0]), c.source)
	}
	for i, item := range claimed {
		if c.ordered && text(item) != text(known[i]) {
			return fmt.Errorf("the order was changed: %s has the %s of %s where %s has that of %s", c.claim, noun, name(item), c.source, name(known[i]))
		}
	}
	return nil
}

// without returns the items of a that b lacks, counting repeats.
func without[T any](a, b []T) (rest []T) {
	left := map[string]int{}
	for _, item := range b {
		left[text(item)]++
	}
	for _, item := range a {
		if key := text(item); left[key] > 0 {
			left[key]--
		} else {
			rest = append(rest, item)
		}
	}
	return rest
}

func text(item any) string {
	b, _ := json.Marshal(item) // an answer's entries always encode
	return string(b)
}
