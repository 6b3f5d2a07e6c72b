package export

import (
	"bytes"
	"encoding/csv"
	"slices"
	"testing"

	"example.com/levee/api"
)

func TestTheCSVOfLatestMarksASilentBoil(t *testing.T) {
	text, err := LatestFormats["csv"](nil, &api.Latest{Places: []api.Place{{SilentBoil: true}, {}}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	lines, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var marks []string
	for _, line := range lines {
		if line[0] == "place" {
			marks = append(marks, line[slices.Index(lines[0], "silent_boil")])
		}
	}
	if !slices.Equal(marks, []string{"true", ""}) {
		t.Errorf("the places have %q", marks)
	}
}
