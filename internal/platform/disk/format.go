package disk

import (
	"fmt"
	"slices"
	"strings"
)

// Format is the version of all that nodes store. Format1 is the one before.
const (
	Format  = "levee-format-2"
	Format1 = "levee-format-1"
)

// formats lists every format that this release opens, oldest first.
var formats = []string{Format1, Format}

// Opens reports whether this release opens a store of a format.
func Opens(format string) bool { return slices.Contains(formats, format) }

// OwnerKey holds the format and the owner, in a store that a node has used.
var OwnerKey = []byte("!owner")

// StampKey holds what tells a store from those of other networks with the same keys, such as a restored one.
var StampKey = []byte("!stamp")

// A Migration brings one part of a store from format From to the next. Its
// writes may survive a power cut only in part, and it is then run again, so it
// must be able to start from any prefix of them.
type Migration struct {
	From string
	Run  func(Disk) error
}

// Claim marks an empty disk with the format and its owner, and refuses a disk
// of another owner or an unknown format. It brings a disk of an earlier format
// up to date, one format at a time. The new mark is written after the
// migrations' writes, so it survives a power cut only if they all do.
func Claim(d Disk, owner string, migrations ...Migration) error {
	mark := func(format string) { d.Write(Change{Key: OwnerKey, Value: []byte(format + " " + owner)}) }
	found := d.Get(OwnerKey)
	if found == nil {
		mark(Format)
		return nil
	}
	format, was, _ := strings.Cut(string(found), " ")
	at := slices.Index(formats, format)
	switch {
	case at < 0:
		return fmt.Errorf("the data is in %q, and this release reads %q: use a newer release", format, Format)
	case was != owner:
		return fmt.Errorf("the data belongs to %s, not to %s", was, owner)
	}
	for ; formats[at] != Format; at++ {
		for _, m := range migrations {
			if m.From != formats[at] {
				continue
			}
			if err := m.Run(d); err != nil {
				return fmt.Errorf("migrating the data from %s: %w", m.From, err)
			}
		}
		mark(formats[at+1])
	}
	return nil
}

// End returns the lowest key after all that begin with prefix, which must not be all 0xff.
func End(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return append(prefix[:last:last], prefix[last]+1)
}
