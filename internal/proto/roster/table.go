package roster

const pageSize = 64

// Table holds a T for each sensor that it is asked about. The sensors of one
// place have neighbouring ids, so it keeps them in pages. Its zero value is empty.
type Table[T any] struct {
	pages map[SensorID]*[pageSize]T
	// recent has the page last used of those whose numbers end alike, and spares the map's
	// three cache misses. Its length is a power of two, and more than the number of pages.
	recent []numberedPage[T]
}

type numberedPage[T any] struct {
	number SensorID
	page   *[pageSize]T
}

// At returns the sensor's entry, which is zero at first and never moves.
func (t *Table[T]) At(id SensorID) *T {
	number := id / pageSize
	if len(t.recent) > 0 {
		if r := t.recent[int(number)&(len(t.recent)-1)]; r.page != nil && r.number == number {
			return &r.page[id%pageSize]
		}
	}
	return &t.load(number)[id%pageSize]
}

func (t *Table[T]) load(number SensorID) *[pageSize]T {
	page := t.pages[number]
	if page == nil {
		if t.pages == nil {
			t.pages = map[SensorID]*[pageSize]T{}
		}
		page = new([pageSize]T)
		t.pages[number] = page
	}
	if len(t.pages) >= len(t.recent) {
		t.recent = make([]numberedPage[T], max(4, 2*len(t.recent)))
	}
	t.recent[int(number)&(len(t.recent)-1)] = numberedPage[T]{number, page}
	return page
}
