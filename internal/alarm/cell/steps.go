package cell

import (
	"iter"
	"slices"
	"strings"
)

// Step is how bad a cell is. What it counts depends on the trouble.
type Step int

// highestStep keeps a cell's letter printable.
const highestStep Step = 'z' - '0'

// Whole is the place of the cell that stands for a whole subregion, a node or a process. The cells along the levee follow it, from the west.
const Whole = 0

// Steps has a letter for each cell of a row: a dot if it is closed, and otherwise its step from '0' on.
// So the worse of two cells has the later letter. Cells beyond its end are closed. It is a stored format.
type Steps string

const closed = '.'

// None returns the steps of a subregion with so many cells along it, all closed.
func None(cells int) Steps { return Steps("").padded(1 + cells) }

func (s Steps) letter(place int) byte {
	if place < len(s) {
		return s[place]
	}
	return closed
}

func (s Steps) padded(length int) Steps {
	return s + Steps(strings.Repeat(string(closed), max(0, length-len(s))))
}

// At returns one cell's step, and whether it is open.
func (s Steps) At(place int) (_ Step, open bool) {
	return Step(s.letter(place)) - '0', s.letter(place) != closed
}

// Open yields the place and the step of each open cell.
func (s Steps) Open() iter.Seq2[int, Step] {
	return func(yield func(int, Step) bool) {
		for place := range len(s) {
			if step, open := s.At(place); open && !yield(place, step) {
				return
			}
		}
	}
}

// Any reports whether some cell is open.
func (s Steps) Any() bool { return s.Passes("") }

// With returns the steps with one cell open, and at least at some step.
func (s Steps) With(place int, step Step) Steps {
	letter := byte('0' + min(max(0, step), highestStep))
	if letter <= s.letter(place) {
		return s
	}
	letters := []byte(s.padded(place + 1))
	letters[place] = letter
	return Steps(letters)
}

// Join returns the worse of each cell.
func (s Steps) Join(o Steps) Steps {
	if !o.Passes(s) && len(o) <= len(s) {
		return s
	}
	letters := []byte(s.padded(len(o)))
	for place := range letters {
		letters[place] = max(letters[place], o.letter(place))
	}
	return Steps(letters)
}

// Passes reports whether some cell is open that is closed in the other, or is at a higher step.
func (s Steps) Passes(o Steps) bool {
	for place := range len(s) {
		if s[place] > o.letter(place) {
			return true
		}
	}
	return false
}

// Beyond returns only the cells that pass the other's.
func (s Steps) Beyond(o Steps) Steps {
	letters := []byte(s)
	for place := range letters {
		if letters[place] <= o.letter(place) {
			letters[place] = closed
		}
	}
	return Steps(letters)
}

// Within returns the lesser of each cell.
func (s Steps) Within(o Steps) Steps {
	letters := []byte(o)
	for place := range letters {
		letters[place] = max(closed, min(letters[place], s.letter(place)))
	}
	return Steps(letters)
}

// OpenAllAlong reports whether every cell along the subregion is open.
func (s Steps) OpenAllAlong() bool {
	return len(s) > 1+Whole && !strings.ContainsRune(string(s[1+Whole:]), closed)
}

// Explains reports whether the cell for the whole subregion says no more than those along it: they are all open, and one is at its step.
func (s Steps) Explains() bool {
	return s.OpenAllAlong() && slices.Max([]byte(s[1+Whole:])) >= s[Whole]
}

// Without returns the steps with one cell closed.
func (s Steps) Without(place int) Steps {
	if s.letter(place) == closed {
		return s
	}
	return s[:place] + Steps(rune(closed)) + s[place+1:]
}
