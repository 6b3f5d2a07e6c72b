package roster

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/atlas"
)

// Map returns the plan's drawing, which nobody may change. Lines are a setting, so a control process calls this on InForce.
// It is drawn when it is first asked for, since only those who answer people need it.
func (p *Plan) Map() *api.Map {
	if p.drawn.Load() == nil {
		p.drawn.CompareAndSwap(nil, atlas.Draw(p.Subregions(), p.Length, p.Stretches, p.Lines, p.Breaks...))
	}
	return p.drawn.Load()
}
