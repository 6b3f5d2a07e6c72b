package deploy

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
)

// owedMachinesFile is in the root's directory from when that gets a new root until every machine runs under it.
const owedMachinesFile = "replacing-root.json"

// owedMachines is how far a replacement of the root has come. It is a stored format.
type owedMachines struct {
	// Since is when it began, or 0 if none is under way.
	Since api.Time `json:"since"`
	// Names has the machines that have yet to be seen under the new root. Taken is set once any has been.
	Names []string `json:"names"`
	Taken bool     `json:"taken,omitempty"`
	// Prompt has those that were restarted while the whole network still ran under the old root. The changes
	// that they had taken until then are the network's. On any other machine they may be a thief's.
	Prompt []string `json:"prompt,omitempty"`
}

func readOwedMachines(dir string) (o owedMachines, _ error) {
	if err := files.ReadJSON(filepath.Join(dir, owedMachinesFile), &o); !errors.Is(err, fs.ErrNotExist) {
		return o, err
	}
	return o, nil
}

func (o *owedMachines) write(dir string) error {
	return errors.Join(files.WriteJSON(filepath.Join(dir, owedMachinesFile), o), files.Sync(dir))
}

func forgetOwedMachines(dir string) error {
	return errors.Join(os.Remove(filepath.Join(dir, owedMachinesFile)), files.Sync(dir))
}

func (o *owedMachines) owes(h Host) bool { return slices.Contains(o.Names, h.Name) }

// among returns the names of those of some machines that are owed.
func (o *owedMachines) among(hosts []Host) []string {
	return namesOf(slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return !o.owes(h) }))
}

// noteOrder takes the machines that still run under the old root, and those of them that are about to be restarted.
// first says that none has the new one yet.
func (o *owedMachines) noteOrder(first bool, due, ordered []Host) {
	if first {
		o.Prompt = namesOf(ordered)
	} else {
		o.Taken, o.Prompt = true, without(o.Prompt, namesOf(due))
	}
}

func (o *owedMachines) noteArrived(names []string) {
	o.Names, o.Taken = without(o.Names, names), o.Taken || len(names) > 0
}

func without(names, others []string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(others, name) })
}
