package cli

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
)

// importedPosts sums up what an import has done with instruments' readings.
type importedPosts struct {
	fresh, known int
	// left has each row for the CSV file once, though it is in several logs.
	left       map[leftPostRow]bool
	undeclared map[string]api.Instrument
}

type leftPostRow struct{ instrument, time, value, unit, reason string }

func (p *importedPosts) add(reply api.ImportedPosts) {
	p.fresh, p.known = p.fresh+reply.New, p.known+reply.Known
	for _, r := range reply.Left {
		row := leftPostRow{instrument: r.Instrument, time: r.Time.UTC().Format(time.RFC3339), unit: r.Unit, reason: r.Reason}
		if r.Value != nil {
			row.value = strconv.FormatFloat(*r.Value, 'g', -1, 64)
		}
		p.left[row] = true
	}
	for _, in := range reply.Undeclared {
		p.undeclared[in.Name] = in
	}
}

// genuine counts the readings that have proved themselves.
func (p *importedPosts) genuine() int { return p.fresh + p.known + len(p.left) }

// reportPosts says what has become of instruments' readings. It writes its files beside the one for sensors' readings.
func (im *importer) reportPosts(leftPath string) error {
	p, stem := &im.posts, strings.TrimSuffix(leftPath, ".csv")+".instruments"
	if p.genuine() == 0 {
		return nil
	}
	im.cmd.Printf("Imported %s of instruments, which every holder has proved. The file has %d copies of those that the network had.\n", count(p.fresh, "reading"), p.known)
	var rows [][]string
	reasons := map[string]int{}
	for r := range p.left {
		rows = append(rows, []string{r.instrument, r.time, r.value, r.unit, r.reason})
		reasons[r.reason]++
	}
	if err := im.writeLeft(stem+".csv", "instrument,time,value,unit,reason\n", rows, reasons); err != nil || len(p.undeclared) == 0 {
		return err
	}
	var list api.Instruments
	for _, name := range slices.Sorted(maps.Keys(p.undeclared)) {
		list.Instruments = append(list.Instruments, api.InstrumentStatus{Instrument: p.undeclared[name]})
	}
	path := stem + ".yaml"
	if err := errors.Join(files.Write(path, []byte(instrumentsYAML(&list))), files.Sync(filepath.Dir(path))); err != nil {
		return fmt.Errorf("the lost network's instruments are not written: %w: give the command again with another --csv", err)
	}
	im.cmd.Printf("The readings of %s show only once this network declares them as the lost one did:\n  levee instruments apply %s\n", count(len(p.undeclared), "instrument"), path)
	return nil
}
