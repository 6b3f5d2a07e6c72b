package cli

import (
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/ops/backup"
	"example.com/levee/internal/platform/files"
)

// salvagedDeclarations is the name of the file that has a backup's instruments, in the folder of their readings.
const salvagedDeclarations = "instruments.yaml"

// saveDeclarations writes the file for 'levee instruments apply', if any are declared. It then syncs the folder, if there is one.
func saveDeclarations(dir string, catalog *instrument.Catalog, posts *backup.Instruments) error {
	var list api.Instruments
	for _, d := range catalog.All {
		list.Instruments = append(list.Instruments, api.InstrumentStatus{Instrument: d.Instrument})
	}
	switch {
	case len(catalog.All) > 0:
		return errors.Join(files.Write(filepath.Join(dir, salvagedDeclarations), []byte(instrumentsYAML(&list))), files.Sync(dir))
	case posts.Withdrawn.Files > 0:
		return files.Sync(dir)
	}
	return nil
}

func printSalvagedInstruments(cmd *cobra.Command, dir string, catalog *instrument.Catalog, posts *backup.Instruments) {
	if len(catalog.All) > 0 {
		cmd.Printf("Wrote %s and %s of theirs into %s. Give a new network %s with 'levee instruments apply', and then each readings-*.csv with 'levee instruments post'.\n",
			count(len(catalog.All), "instrument"), count(posts.Declared.Readings, "reading"), dir, salvagedDeclarations)
	}
	if posts.Withdrawn.Readings > 0 {
		cmd.Printf("Wrote %s of instruments that were removed, or are not declared for that time, to %s.\n",
			count(posts.Withdrawn.Readings, "reading"), filepath.Join(dir, "withdrawn-*.csv"))
	}
}
