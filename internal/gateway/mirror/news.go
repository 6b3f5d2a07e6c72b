package mirror

import (
	"github.com/fxamacker/cbor/v2"

	"example.com/levee/api"
	"example.com/levee/internal/shard/office"
)

// Cursors says how many entries a mirror has had from each start of a process, by its Life.
type Cursors map[uint64]int

// News is a control process's entries past a cursor.
type News struct {
	Control int
	// Life identifies one start of the process. Within one start, its entries only grow.
	Life uint64
	// Entries are those from the place From on. More is set if they stop short of the last.
	From    int
	Entries [][]byte `json:",omitempty"`
	More    bool     `json:",omitempty"`
	// Pending has all the actions that are, and Doubted the subregions of which the process may lack records.
	Pending []api.Action `json:",omitempty"`
	Doubted []int        `json:",omitempty"`
	// SureSince is a date after which it lacks no action even so, or 0.
	SureSince api.Time `json:",omitzero"`
}

// newsBytes is about the most in one reply. That crosses a link of 2 Mbit/s within a second.
const newsBytes = 128 << 10

// Fill gives the news those of a process's entries that a mirror lacks.
func (n *News) Fill(entries []office.Entry, had Cursors) {
	n.From = min(max(0, had[n.Life]), len(entries))
	for size, rest := 0, entries[n.From:]; len(rest) > 0; rest = rest[1:] {
		if n.More = size >= newsBytes; n.More {
			return
		}
		n.Entries = append(n.Entries, encode(rest[0]))
		size += len(n.Entries[len(n.Entries)-1])
	}
}

// sorted gives an entry the same bytes at every replica.
var sorted, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode() // the options are valid

func encode(e office.Entry) []byte {
	blob, err := sorted.Marshal(e)
	if err != nil {
		panic(err)
	}
	return blob
}
