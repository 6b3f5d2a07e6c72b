package cli

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

func TestImportsThatShareACSVFileKeepEachOthersRows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "left.csv")
	add := func(sensors ...int) error {
		var left [][]string
		for _, id := range sensors {
			left = append(left, []string{"pressure", strconv.Itoa(id), "one, two"})
		}
		return addToCSV(path, "kind,sensor,reason\n", left)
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
