package field

import (
	"fmt"
	"testing"
)

func TestTextAndMembers(t *testing.T) {
	for text, want := range map[string]string{
		"7, 3,4-5":         "3-5,7 [3 4 5 7]",
		"[2]":              "2 [2]",
		"all":              "all [0 1 2 3 4 5 6 7]",
		"every 3":          "every 3 from 0 [0 3 6]",
		"every 4 from 1":   "every 4 from 1 [1 5]",
		"every 10 from 15": "every 10 from 15 [7]",
	} {
		var s Subregions
		err := s.UnmarshalText([]byte(text))
		if got := fmt.Sprint(s, s.In(8)); err != nil || got != want || s.Check(8) != nil {
			t.Errorf("%q: got %s, %v; want %s", text, got, err, want)
		}
	}
	for _, text := range []string{"", "8", "5-3", "every", "every 0", "every 2 from -1", "every 2 from 1 on", "north"} {
		var s Subregions
		if s.UnmarshalText([]byte(text)) == nil && s.Check(8) == nil {
			t.Errorf("%q was taken as %v", text, s)
		}
	}
}
