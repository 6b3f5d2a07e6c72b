package scenario

import "fmt"

// CPU is the share of a core that each process of a role has in the simulator, where its work then takes time. With 0 it takes none.
type CPU struct {
	Control float64 `yaml:"control"`
	Storage float64 `yaml:"storage"`
}

func (c CPU) check() error {
	for _, share := range []float64{c.Control, c.Storage} {
		if !(share == 0 || share >= 0.0001 && share <= 1) {
			return fmt.Errorf("cpu has a share of %v: use 0.0001 to 1 core, or 0 for no limit", share)
		}
	}
	return nil
}
