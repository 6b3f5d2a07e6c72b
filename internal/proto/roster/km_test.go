package roster

import "testing"

func TestACellsKMLiesInThatCell(t *testing.T) {
	for length := 20.0; length <= 2600; length++ {
		p := &Plan{Config: Config{Length: length}}
		for _, s := range []int{0, 1, 199} {
			for x := range 256 {
				if got := p.Cell(s, p.KM(s, uint8(x))); int(got) != x {
					t.Fatalf("with subregions of %v m, cell %d of subregion %d comes back as %d", length, x, s, got)
				}
			}
		}
	}
}
