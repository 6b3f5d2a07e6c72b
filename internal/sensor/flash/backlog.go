package flash

import (
	"iter"
	"math/bits"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Reading is one that has no receipt.
type Reading struct {
	Period    roster.Period
	Subregion int
	X, Y      uint8
	Value     roster.Value
	Alarming  bool
	Marks     Marks
	Place     Place
}

// Place is where a reading is kept. The zero Place holds none.
type Place struct {
	page   *page
	record uint8
}

// Held reports whether the reading is still there.
func (at Place) Held() bool { return at.page != nil && at.page.held()>>at.record&1 != 0 }

// Backlog is the readings on a chip.
type Backlog struct {
	chip    Chip
	shelves []*shelf
	dropped dropCount
	rekeys  []rekey
	// damaged has the readings that have failed their checksum since the last Add.
	damaged []Place
}

// shelf is the pages of one source.
type shelf struct {
	queues [standings]Queue
	// open takes the next reading, if it can.
	open *page
}

// Open reads a chip, as a sensor does at power-on.
func Open(chip Chip) *Backlog {
	b := &Backlog{chip: chip}
	var pages []*page
	var damaged []Place
	for _, at := range chip.Used() {
		data := chip.Read(at)
		if data == installedMark || data[0] == countPage && b.dropped.found(chip, at, &data) || data[0] == rekeyPage && b.foundRekey(at, &data) {
			continue
		}
		p, in, bad := parsePage(at, &data)
		for _, record := range bad {
			p.records, damaged = perPage, append(damaged, Place{p, record})
		}
		p.in, pages = in, append(pages, p)
	}
	b.dropped.add(chip, len(damaged))
	for _, at := range damaged {
		chip.Write(at.page.at, offsetOf(at.record), []byte{byte(released)})
	}
	slices.SortFunc(pages, byAge)
	for _, p := range pages {
		if p.held() == 0 {
			chip.Erase(p.at)
			continue
		}
		in := p.in
		p.in = [standings]uint32{}
		b.fill(p, in)
		b.turnTo(p)
	}
	return b
}

// Add keeps a new reading. If the flash is full of readings that matter more, it counts as dropped, and its Place is not Held.
func (b *Backlog) Add(r Reading) Place {
	b.dropDamaged()
	from := source{uint16(r.Subregion), r.Alarming}
	p := b.shelf(from).open
	if p == nil || !p.takes(r.Period) {
		p = &page{source: from, first: uint32(r.Period)}
		if !b.begin(p) {
			b.dropped.add(b.chip, 1)
			return Place{}
		}
	}
	at := Place{p, p.records}
	b.chip.Write(p.at, offsetOf(at.record), p.record(&r))
	p.records++
	b.file(at, 0)
	return at
}

// Mark gives a reading one mark, and with it the lesser ones.
func (b *Backlog) Mark(at Place, m Marks) {
	if !at.Held() || m <= at.marks() {
		return
	}
	b.chip.Write(at.page.at, offsetOf(at.record), []byte{byte(written | m | (m - 1))})
	b.file(at, m)
	b.tidy(at.page)
}

// marks returns the highest of a held reading's marks, which alone sets its standing.
func (at Place) marks() Marks {
	switch in := func(s Standing) bool { return at.page.in[s]>>at.record&1 != 0 }; {
	case in(WithBackup):
		return Custody
	case in(WithPrimary):
		return Noted
	case in(Untold):
		return 0
	}
	return Told
}

// Release lets go of a reading, for its receipt.
func (b *Backlog) Release(at Place) { b.Mark(at, released) }

// Queues yields the queues that are not empty, the alarming ones first.
func (b *Backlog) Queues() iter.Seq[*Queue] {
	return func(yield func(*Queue) bool) {
		for _, s := range b.shelves {
			for i := range s.queues {
				if q := &s.queues[i]; q.count > 0 && !yield(q) {
					return
				}
			}
		}
	}
}

// Len returns how many readings it holds.
func (b *Backlog) Len() (n int) {
	for _, s := range b.shelves {
		n += s.queues[Unlogged].count + s.queues[WithPrimary].count + s.queues[WithBackup].count
	}
	return n
}

// Dropped returns how many readings it has ever let go of with no receipt.
func (b *Backlog) Dropped() uint64 { return b.dropped.total }

func (b *Backlog) shelf(of source) *shelf {
	for _, s := range b.shelves {
		if s.queues[0].source == of {
			return s
		}
	}
	s := new(shelf)
	for standing := range standings {
		s.queues[standing] = Queue{Standing: standing, source: of, of: b}
	}
	if of.alarming {
		b.shelves = slices.Insert(b.shelves, 0, s)
	} else {
		b.shelves = append(b.shelves, s)
	}
	return s
}

// file puts a reading in the queues that its marks call for, and in no other.
func (b *Backlog) file(at Place, m Marks) {
	in := at.page.in
	for standing := range standings {
		if in[standing] &^= 1 << at.record; m.has(standing) {
			in[standing] |= 1 << at.record
		}
	}
	b.fill(at.page, in)
}

// fill says which of a page's records are in each queue.
func (b *Backlog) fill(p *page, in [standings]uint32) {
	s := b.shelf(p.source)
	for standing, records := range in {
		s.queues[standing].set(p, records)
	}
}

// turnTo makes a page the open one of its shelf.
func (b *Backlog) turnTo(p *page) {
	s := b.shelf(p.source)
	last := s.open
	if s.open = p; last != nil {
		b.tidy(last)
	}
}

// tidy erases a page that holds nothing, and will take nothing more.
func (b *Backlog) tidy(p *page) {
	s := b.shelf(p.source)
	if p.held() != 0 || s.open == p && p.records < perPage {
		return
	}
	if b.chip.Erase(p.at); s.open == p {
		s.open = nil
	}
}

// begin finds room on the chip for a new page.
func (b *Backlog) begin(p *page) bool {
	if !b.makeRoom(p.alarming) {
		return false
	}
	p.at = b.chip.Begin(p.header())
	b.turnTo(p)
	return true
}

// makeRoom gives up pages until one can be begun. Alarming readings go only for what is urgent.
func (b *Backlog) makeRoom(urgent bool) bool {
	for b.chip.Blank() <= b.dropped.spare() {
		least := b.least()
		if least == nil || least.alarming && !urgent && least.held() != 0 {
			return false
		}
		b.drop(least)
	}
	return true
}

// least returns the page to give up first: an empty one, else an ordinary one, else an alarming one. Of each
// kind, the oldest goes, but one of readings that a node has logged goes before one that nobody has.
func (b *Backlog) least() (least *page) {
	worth := func(p *page) (w int) {
		if p.alarming {
			w = 2
		}
		if p.in[Unlogged] != 0 {
			w++
		}
		return w
	}
	for _, s := range b.shelves {
		if s.open != nil && s.open.held() == 0 {
			return s.open
		}
	}
	for q := range b.Queues() {
		if p := q.pages[0]; least == nil || worth(p) < worth(least) || worth(p) == worth(least) && p.first < least.first {
			least = p
		}
	}
	return least
}

func (b *Backlog) dropDamaged() {
	for _, at := range b.damaged {
		if at.Held() {
			b.dropped.add(b.chip, 1)
			b.Release(at)
		}
	}
	b.damaged = nil
}

// drop gives up a page. It counts first, so that a power cut cannot lose readings unseen.
func (b *Backlog) drop(p *page) {
	b.dropped.add(b.chip, bits.OnesCount32(p.held()))
	b.fill(p, [standings]uint32{})
	p.records = perPage
	b.tidy(p)
}
