package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestImportsThatShareACSVFileKeepEachOthersRows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "left.csv")
	add := func(sensors ...int) error {
		left := map[api.Reading]api.LeftReading{}
		for _, id := range sensors {
			left[api.Reading{Sensor: id}] = api.LeftReading{Reading: api.Reading{Sensor: id}, Kind: "pressure", Reason: "one, two"}
		}
		return addToCSV(path, left)
	}
	for _, sensors := range [][]int{{1, 2}, {2, 3}, nil} {
		if err := add(sensors...); err != nil {
			t.Fatal(err)
		}
	}
	if text, _ := os.ReadFile(path); strings.Count(string(text), "\n") != 4 || !strings.Contains(string(text), "\npressure,1,") {
		t.Errorf("it has:\n%s", text)
	}
	if err := os.WriteFile(path, []byte("something else\n"), 0o600); err != nil || add(4) == nil {
		t.Errorf("another file is overwritten: %v", err)
	}
}
