package instrument

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

// Edit is what one revision does to the instruments. It has only those that change, since every node keeps every revision for good.
// It is a stored format. Of two edits to one name, the later revision's counts.
type Edit struct {
	Declare []api.Instrument `json:"declare,omitempty"`
	Remove  []string         `json:"remove,omitempty"`
}

// Change returns the edit as a revision has it. That is compressed JSON, which a storage node never opens.
func (e Edit) Change() revision.Change {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression) // the level is valid
	_ = json.NewEncoder(w).Encode(e)                        // every number has been checked, and the buffer cannot fail
	_ = w.Close()
	return revision.Change{Instruments: packed.Bytes()}
}

// Declared is an instrument in force.
type Declared struct {
	api.Instrument
	Key Key
	// Since is when it was last changed.
	Since api.Time
}

// Catalog is the instruments that some revisions put in force. It is immutable.
type Catalog struct {
	// All is in the order of their names.
	All         []*Declared
	byName      map[string]*Declared
	bySubregion map[int][]*Declared
	// ever has the last declaration for each set of readings, even if it has been removed.
	ever map[placedKey]*Declared
}

type placedKey struct {
	subregion int
	key       Key
}

// Keyed returns the instrument whose readings a subregion keeps under a key, and whether it is still in force. That is nil if none was ever declared.
func (c *Catalog) Keyed(subregion int, key Key) (in *api.Instrument, inForce bool) {
	d := c.ever[placedKey{subregion, key}]
	if d == nil {
		return nil, false
	}
	return &d.Instrument, c.byName[d.Name] == d
}

// Nameless stands in for an instrument that no revision declares.
func Nameless(subregion int, key Key) *api.Instrument {
	return &api.Instrument{Name: fmt.Sprintf("unknown-%d-%016x", subregion, uint64(key))}
}

// Named returns an instrument, or nil.
func (c *Catalog) Named(name string) *Declared { return c.byName[name] }

// In returns those of a subregion, in the order of their names.
func (c *Catalog) In(subregion int) []*Declared { return c.bySubregion[subregion] }

// Unknown returns the error for a name that is not in the catalog.
func (c *Catalog) Unknown(name string) error {
	for _, d := range c.All {
		if strings.EqualFold(d.Name, name) {
			return fmt.Errorf("there is no instrument %.80q, but there is %q", name, d.Name)
		}
	}
	return fmt.Errorf("there is no instrument %.80q: `levee instruments` lists those that are declared", name)
}

func newCatalog(state *revision.State) *Catalog {
	c := &Catalog{byName: map[string]*Declared{}, bySubregion: map[int][]*Declared{}, ever: map[placedKey]*Declared{}}
	for action, packed := range state.InstrumentEdits() {
		var e Edit
		if err := json.NewDecoder(flate.NewReader(bytes.NewReader(packed))).Decode(&e); err != nil {
			panic(fmt.Errorf("instruments that the Authority signed cannot be read: %w", err))
		}
		for _, name := range e.Remove {
			delete(c.byName, name)
		}
		for _, in := range e.Declare {
			d := &Declared{Instrument: in, Key: KeyOf(&in), Since: action.At}
			c.byName[in.Name], c.ever[placedKey{in.Subregion, d.Key}] = d, d
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.byName)) {
		d := c.byName[name]
		c.All, c.bySubregion[d.Subregion] = append(c.All, d), append(c.bySubregion[d.Subregion], d)
	}
	return c
}

// Shelf keeps the catalog of the latest revisions that it was shown. The zero Shelf is ready, and is safe for concurrent use.
type Shelf struct {
	mu      sync.Mutex
	state   *revision.State
	edits   []api.Action
	catalog *Catalog
}

// Of returns the catalog of some revisions. It is the same one until an edit comes or proves void.
func (s *Shelf) Of(state *revision.State) *Catalog {
	s.mu.Lock()
	defer s.mu.Unlock()
	if state == s.state {
		return s.catalog
	}
	var edits []api.Action
	for action := range state.InstrumentEdits() {
		edits = append(edits, action)
	}
	if s.state = state; s.catalog == nil || !slices.Equal(edits, s.edits) {
		s.edits, s.catalog = edits, newCatalog(state)
	}
	return s.catalog
}
