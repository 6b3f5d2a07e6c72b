package proof_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.com/levee/internal/serve/proof"
)

func TestTextThatDecodingWouldPassOverIsRefused(t *testing.T) {
	genuine := stored(t, "proof-all.json")
	edit := func(from, to string) []byte { return bytes.Replace(genuine, []byte(from), []byte(to), 1) }
	for reason, text := range map[string][]byte{
		"nested more deeply": bytes.Repeat([]byte("["), 5<<20),
		"256 MiB at most":    make([]byte, proof.MaxSize+1),
		"a band has 3 items": edit(`"band":[85,90]`, `"band":[85,90,"all is well"]`),
		"a band has 1 items": edit(`"band":[85,90]`, `"band":[85]`),
		"a field twice":      edit(`"sensor":`, `"s\u0065nsor":0,"sensor":`),
		"longer than any":    []byte("[" + strings.Repeat(`"",`, 2_000_000) + `""]`),
		"whole milliseconds": edit(`Z"`, `9Z"`),
		"are whole millisec": edit(`Z"`, `0000000001Z"`),
		"not UTF-8":          edit("suspect", "susp\xffect"),
		"more text after":    append(genuine[:len(genuine):len(genuine)], "{}"...),
	} {
		if _, err := verify(t, text); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got %.200v", reason, err)
		}
	}
}

func TestAFilesListsMustKeepTheirOrder(t *testing.T) {
	for _, list := range []string{"", "readings", "gaps", "subregions"} {
		var file map[string]any
		if err := json.Unmarshal(stored(t, "proof-all.json"), &file); err != nil {
			t.Fatal(err)
		}
		items, _ := file[list].([]any)
		slices.Reverse(items)
		_, err := verify(t, must(json.MarshalIndent(file, "", " ")))
		if list == "" && err != nil || list != "" && (err == nil || !strings.Contains(err.Error(), "the order was changed")) {
			t.Errorf("with %d of %q reversed: %v", len(items), list, err)
		}
	}
}

// Each of these decodes to the same answer, and a reader would see another.
func TestAZeroThatWasRemovedAddedOrMadeNullIsRefused(t *testing.T) {
	for from, to := range map[string]string{
		`"subregion":0,`: ``,
		`"subregion":0`:  `"subregion":null`,
		`"witnesses":`:   `"out_of_range":false,"witnesses":`,
		`"sensor":`:      `"km":null,"sensor":`,
	} {
		_, err := verify(t, bytes.Replace(stored(t, "proof-all.json"), []byte(from), []byte(to), 1))
		if err == nil || !strings.Contains(err.Error(), "added, removed or made null") {
			t.Errorf("%s became %q: %v", from, to, err)
		}
	}
	genuine := newStory().text()
	for _, field := range []string{`"pending":[],`, `"out_of_range":0,`} {
		_, err := proof.Verify(bytes.Replace(genuine, []byte(field), nil, 1), authorityKey(), nil)
		if err == nil || !strings.Contains(err.Error(), "added, removed or made null") {
			t.Errorf("without %s: %v", field, err)
		}
	}
}
