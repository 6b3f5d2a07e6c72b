package backup

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/files"
)

// Instruments writes the instruments' readings of control stores into a folder, as CSV files of which each fits in one post.
type Instruments struct {
	// Declared has the readings that the catalog's instruments take. Withdrawn has the others, for which a post would be refused
	// whole: their instrument has been removed, or no longer owes a reading at their time.
	Declared, Withdrawn Posts
	// Nameless counts those among the Withdrawn whose instrument no revision names. They go by its subregion and key.
	Nameless int

	catalog *instrument.Catalog
}

// NewInstruments makes the folder only once it has a file for it.
func NewInstruments(dir string, catalog *instrument.Catalog) *Instruments {
	return &Instruments{catalog: catalog, Declared: Posts{stem: filepath.Join(dir, "readings")}, Withdrawn: Posts{stem: filepath.Join(dir, "withdrawn")}}
}

// Add writes all that a store has. Of a damaged store it writes what it can, and returns the damage.
func (w *Instruments) Add(scan disk.Scanner) error {
	return instrument.EveryBlock(scan, func(subregion int, key instrument.Key, block []instrument.Reading) {
		in, inForce := w.catalog.Keyed(subregion, key)
		if in == nil {
			in = instrument.Nameless(subregion, key)
			w.Nameless += len(block)
		}
		for _, r := range block {
			if inForce && instrument.InService(in, r.Time()) {
				w.Declared.add(in, r)
			} else {
				w.Withdrawn.add(in, r)
			}
		}
	})
}

// Flush ends the files that have been begun, and returns any failure to write.
func (w *Instruments) Flush() error {
	w.Declared.flush()
	w.Withdrawn.flush()
	return cmp.Or(w.Declared.err, w.Withdrawn.err)
}

// Posts is a numbered run of files.
type Posts struct {
	// Readings and Files count what has been written.
	Readings, Files int

	stem string
	// text is the next file, which has so many rows.
	text    bytes.Buffer
	rows    int
	quoting *csv.Writer
	err     error
}

// longestRow has room for the longest name, unit and value, in any alphabet.
const longestRow = 1 << 10

func (p *Posts) add(in *api.Instrument, r instrument.Reading) {
	if p.rows == 0 {
		p.text.WriteString("instrument,time,value,unit\n")
		p.quoting = csv.NewWriter(&p.text)
	}
	value := ""
	if r.Measured() {
		value = strconv.FormatFloat(r.Value, 'g', -1, 64)
	}
	_ = p.quoting.WriteAll([][]string{{in.Name, r.Time().UTC().Format(time.RFC3339), value, in.Unit}}) // a buffer cannot fail
	p.Readings++
	if p.rows++; p.rows == api.MaxPostReadings || p.text.Len() > api.MaxPostBytes-longestRow {
		p.flush()
	}
}

func (p *Posts) flush() {
	if p.rows > 0 && p.err == nil {
		p.Files++
		p.err = files.Write(fmt.Sprintf("%s-%05d.csv", p.stem, p.Files), p.text.Bytes())
	}
	p.text.Reset()
	p.rows = 0
}
