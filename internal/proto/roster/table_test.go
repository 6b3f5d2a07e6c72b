package roster

import (
	"math/rand/v2"
	"testing"
)

func TestATablesEntriesAreApartAndNeverMove(t *testing.T) {
	var table Table[SensorID]
	entries, random := map[SensorID]*SensorID{}, rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		// The pages' numbers often end alike.
		id := SensorID(random.IntN(16)<<20 | random.IntN(1000))
		pages, got := len(table.pages), table.Get(id)
		if len(table.pages) != pages || got != *table.At(id) {
			t.Fatalf("Get took memory for sensor %d, or gave it %d", id, got)
		}
		e := table.At(id)
		if entries[id] == nil && *e == 0 {
			entries[id], *e = e, id+1
		}
		if e != entries[id] || *e != id+1 {
			t.Fatalf("sensor %d's entry has moved, or is sensor %d's", id, *e-1)
		}
	}
}

func TestTheFirstPageMayBeAskedForLast(t *testing.T) {
	var table Table[int]
	if *table.At(pageSize) = 1; *table.At(0) != 0 {
		t.Error("two sensors share an entry")
	}
}
