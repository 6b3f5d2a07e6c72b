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
	page := t.recentPage(id / pageSize)
	if page == nil {
		page = t.load(id / pageSize)
	}
	return &page[id%pageSize]
}

// Get returns the entry's value, and takes no memory for an id that is new.
func (t *Table[T]) Get(id SensorID) (value T) {
	page := t.recentPage(id / pageSize)
	if page == nil {
		if page = t.pages[id/pageSize]; page == nil {
			return value
		}
	}
	return page[id%pageSize]
}

func (t *Table[T]) recentPage(number SensorID) *[pageSize]T {
	if len(t.recent) > 0 {
		if r := t.recent[int(number)&(len(t.recent)-1)]; r.number == number {
			return r.page
		}
	}
	return nil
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
