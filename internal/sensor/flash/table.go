package flash

// table numbers the pages of a simulated chip, and says where each is kept. It has the Used and Blank of a Chip.
type table[Where comparable] struct {
	// size is in pages.
	size int
	// kept has the zero Where for each of the erased.
	kept   []Where
	erased []Page
}

// Used implements Chip.
func (t *table[Where]) Used() (used []Page) {
	var nowhere Where
	for p, at := range t.kept {
		if at != nowhere {
			used = append(used, Page(p))
		}
	}
	return used
}

// Blank implements Chip.
func (t *table[Where]) Blank() int { return t.size - len(t.kept) + len(t.erased) }

// add numbers a page that is not kept at the zero Where.
func (t *table[Where]) add(at Where) (p Page) {
	if last := len(t.erased) - 1; last >= 0 {
		p, t.erased = t.erased[last], t.erased[:last]
		t.kept[p] = at
		return p
	}
	t.kept = append(t.kept, at)
	return Page(len(t.kept) - 1)
}

func (t *table[Where]) remove(p Page) {
	var nowhere Where
	t.kept[p], t.erased = nowhere, append(t.erased, p)
}
