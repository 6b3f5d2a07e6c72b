package flash

import (
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestARekeyOutlastsAFullFlashAndAPowerCut(t *testing.T) {
	chip := NewMemory(8 * PageSize)
	b, taken := Open(chip), 0
	fill := func() {
		for range 10 * perPage {
			b.Add(Reading{Period: roster.Period(taken), Alarming: true})
			taken++
		}
	}
	for _, generation := range []int{1, 3, 2} {
		fill()
		b.KeepGeneration(65535, generation)
	}
	b.KeepGeneration(7, 1)
	fill()
	b = Open(chip)
	if b.Generation(65535) != 3 || b.Generation(7) != 1 || b.Generation(8) != 0 {
		t.Errorf("it has %v", b.rekeys)
	}
	if held := len(contents(t, b)); held+int(b.Dropped()) != taken {
		t.Errorf("of %d readings it holds %d, and counts %d as dropped", taken, held, b.Dropped())
	}
}
