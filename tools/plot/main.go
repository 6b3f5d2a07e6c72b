// Command plot draws the charts that "levee study --plots DIR" saves. Each
// NAME.json becomes NAME.svg, beside it or in the directory that -o names. It also
// draws the timeline of a story, from what "levee sim" or "bench" prints with --json.
//
//	go run ./tools/plot -o journal/charts charts/*.json
//	go run ./tools/plot -o docs hurricane.json
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"log"
	"os"
	"path/filepath"
	"strings"

	"example.com/levee/internal/lab/study"
)

func main() {
	log.SetFlags(0)
	dir := flag.String("o", "", "write into this `directory`")
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: plot [-o directory] chart.json...")
	}
	for _, path := range flag.Args() {
		if err := drawFile(path, cmp.Or(*dir, filepath.Dir(path))); err != nil {
			log.Fatalf("%s: %v", path, err)
		}
	}
}

func drawFile(path, dir string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var saved struct {
		study.Chart
		run
	}
	if err := json.Unmarshal(text, &saved); err != nil {
		return err
	}
	path = filepath.Join(dir, strings.TrimSuffix(filepath.Base(path), ".json")+".svg")
	if saved.Scenario != "" {
		return saved.drawStory(path)
	}
	return draw(saved.Chart, path)
}
