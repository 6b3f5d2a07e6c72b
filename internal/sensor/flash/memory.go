package flash

// Memory is a Chip that takes memory only for the pages in use.
type Memory struct{ table[*[PageData]byte] }

// NewMemory returns a blank chip of so many bytes.
func NewMemory(size int) *Memory { return &Memory{table[*[PageData]byte]{size: size / PageSize}} }

// Begin implements Chip.
func (m *Memory) Begin(data []byte) Page {
	p := m.add(new([PageData]byte))
	m.Write(p, 0, data)
	return p
}

// Write implements Chip.
func (m *Memory) Write(p Page, offset int, data []byte) { copy(m.kept[p][offset:], data) }

// Read implements Chip.
func (m *Memory) Read(p Page) [PageData]byte { return *m.kept[p] }

// Erase implements Chip.
func (m *Memory) Erase(p Page) { m.remove(p) }
