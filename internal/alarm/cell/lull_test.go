package cell

import (
	"math/rand/v2"
	"testing"

	"example.com/levee/internal/proto/roster"
)

// plainCell is one cell with a generation of its own, as a Row must behave.
type plainCell struct {
	generation   roster.Time
	step, seen   Step
	open, wasHad bool
}

// Cells open, rise and close at random, and acknowledgements of any age come. Each cell asks just as if it stood alone.
func TestEachCellAsksAsIfItStoodAlone(t *testing.T) {
	type view struct {
		shown Shown
		cells [4]plainCell
	}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		var r Row
		var cells [4]plainCell
		var views []view
		for now := roster.Time(1); now < 80; now++ {
			place := random.IntN(len(cells))
			switch c, choice := &cells[place], random.IntN(10); {
			case choice < 4 || views == nil:
				step := Step(random.IntN(3))
				if r.Raise(now, None(3).With(place, step)); !c.open {
					*c = plainCell{generation: now, seen: -1, open: true, wasHad: true}
				}
				c.step = max(c.step, step)
			case choice < 7:
				r.Calm(now, None(3).With(place, 0))
				c.open = false
			default:
				v := views[len(views)-1-random.IntN(min(6, len(views)))]
				r.Acknowledge(v.shown)
				for i, then := range v.cells {
					if then.wasHad && then.generation == cells[i].generation {
						cells[i].seen = max(cells[i].seen, then.step)
					}
				}
			}
			views = append(views, view{r.Show(), cells})
			for i, c := range cells {
				_, asks := r.Asking().At(i)
				if step, open := r.Standing().At(i); asks != (c.wasHad && c.step > c.seen) || open != c.open || open && step != c.step {
					t.Fatalf("seed %d, at %d: cell %d should be %+v, in %+v", seed, now, i, c, r)
				}
			}
		}
	}
}

func TestWhatACellShowedBeforeItClosedCoversNoLaterWindow(t *testing.T) {
	var r Row
	r.Raise(10, ".20")
	r.Calm(20, ".0.")
	before := r
	r.Raise(30, ".0.")
	if before.ShownFor(20) != ".20" || before.ShownFor(21) != "..0" || r.ShownFor(21) != ".00" || r.ShownFor(15) != ".20" {
		t.Errorf("%+v, and then %+v", before, r)
	}
	if r.StandingSince(15) != "..0" || r.StandingSince(25) != ".00" {
		t.Errorf("%+v", r)
	}
}
