package flash

import "slices"

// Sizes in bytes. A page is what can be erased at once.
const (
	Size     = 512 << 10
	PageSize = 256
)

// Page names a page that is in use.
type Page int32

// Chip is a sensor's flash, with its driver. A call takes effect whole or not at all, and before it returns.
type Chip interface {
	// Used returns the pages in use, in any order.
	Used() []Page
	// Begin takes a blank page, which is all zeros, and writes its first bytes. It reports false if there is none.
	Begin(data []byte) (Page, bool)
	// Write may only set bits.
	Write(p Page, offset int, data []byte)
	Read(p Page) [PageSize]byte
	Erase(p Page)
}

// Memory is a Chip that takes memory only for the pages in use.
type Memory struct {
	room  int
	pages []*[PageSize]byte
	blank []Page
}

// NewMemory returns a blank chip of so many bytes.
func NewMemory(size int) *Memory { return &Memory{room: size / PageSize} }

// Used implements Chip.
func (m *Memory) Used() (used []Page) {
	for p, data := range m.pages {
		if data != nil {
			used = append(used, Page(p))
		}
	}
	return used
}

// Begin implements Chip.
func (m *Memory) Begin(data []byte) (Page, bool) {
	if len(m.blank) == 0 {
		if len(m.pages) == m.room {
			return 0, false
		}
		m.blank, m.pages = append(m.blank, Page(len(m.pages))), append(m.pages, nil)
	}
	last := len(m.blank) - 1
	p := m.blank[last]
	m.blank, m.pages[p] = slices.Delete(m.blank, last, last+1), new([PageSize]byte)
	m.Write(p, 0, data)
	return p, true
}

// Write implements Chip.
func (m *Memory) Write(p Page, offset int, data []byte) {
	for i, b := range data {
		m.pages[p][offset+i] |= b
	}
}

// Read implements Chip.
func (m *Memory) Read(p Page) [PageSize]byte { return *m.pages[p] }

// Erase implements Chip.
func (m *Memory) Erase(p Page) { m.pages[p], m.blank = nil, append(m.blank, p) }
