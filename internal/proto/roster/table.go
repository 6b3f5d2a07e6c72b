package roster

const pageSize = 64

// Table holds a T for each sensor that it is asked about. The sensors of one
// place have neighbouring ids, so it keeps them in pages: the map of pages
// stays in the cache, and a look-up misses once. Its zero value is empty.
type Table[T any] struct {
	pages map[SensorID]*[pageSize]T
}

// At returns the sensor's entry, which is zero at first and never moves.
func (t *Table[T]) At(id SensorID) *T {
	page := t.pages[id/pageSize]
	if page == nil {
		if t.pages == nil {
			t.pages = map[SensorID]*[pageSize]T{}
		}
		page = new([pageSize]T)
		t.pages[id/pageSize] = page
	}
	return &page[id%pageSize]
}
