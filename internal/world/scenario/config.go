package scenario

import (
	"fmt"
	"math"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/chance"
)

// Config returns what honest nodes are told about a checked Scenario. Nothing
// of the loss, the values, the attackers or the faults reaches it.
func (s *Scenario) Config(start roster.Time) roster.Config {
	l, p := s.Layout, s.Protocol
	c := roster.DefaultConfig(start-start%1e6, l.Subregions)
	c.Sensors, c.Spares = s.sizes(), l.Spares
	c.Length, c.Width, c.Range = l.Length, l.Width, l.Range
	c.TopSpeed, c.Reach = s.Mobility.MaxSpeed, max(1, int(math.Ceil(s.Mobility.Roam/l.Length)))
	c.Period, c.Lag, c.Deadline, c.Retention, c.SealAfter = p.Period, p.Lag, p.Deadline, p.Retention, p.SealAfter
	c.Witnesses, c.Encoding, c.Routing, c.TransmitBudget = p.Witnesses, p.Encoding, p.Routing, p.TransmitBudget
	c.Sleep = p.Sleep
	c.Scales[roster.Pressure], _ = p.Pressure.bands(roster.Pressure) // Check has reported any error
	c.Scales[roster.Moisture], _ = p.Moisture.bands(roster.Moisture)
	c.ShardSize, c.Replicas = s.Deployment.ShardSize, s.Deployment.Replicas
	c.Stretches, c.Lines, c.Danger, c.Remind = l.stretches(), l.lines, s.rules(), p.Remind
	c.Standby, c.Gateways = s.Deployment.Reserves(c, c.Replicas)
	c.Districts, c.Breaks = l.districts(), l.Breaks
	return c
}

// Plan is Config with its roster.
func (s *Scenario) Plan(start roster.Time) (*roster.Plan, error) {
	return roster.NewPlan(s.Config(start))
}

func (s *Scenario) sizes() []int {
	l := s.Layout
	sizes, draw := make([]int, l.Subregions), chance.From(s.Seed, "sizes")
	for i := range sizes {
		sizes[i] = max(1, int(math.Round(float64(l.Sensors)*draw.With(uint64(i)).Between(1-l.Uneven, 1+l.Uneven))))
	}
	for _, size := range l.Sizes {
		for _, i := range size.Subregions.In(l.Subregions) {
			sizes[i] = size.Sensors
		}
	}
	return sizes
}

func (s Scale) bands(kind roster.Kind) (roster.Scale, error) {
	var err error
	exact := func(x float64) roster.Value {
		v := roster.ValueOf(x)
		if !(math.Abs(v.Float()-x) < 1e-9) {
			err = fmt.Errorf("the limit or edge %v is not a whole number of tenths from %v to %v", x, roster.MinValue.Float(), roster.MaxValue.Float())
		}
		return v
	}
	normal := roster.AllValues
	if s.High != nil {
		normal.Max = exact(*s.High)
	}
	if s.Low != nil {
		normal.Min = exact(*s.Low)
	}
	edges := make([]roster.Value, len(s.Edges))
	for i, e := range s.Edges {
		edges[i] = exact(e)
	}
	if err != nil {
		return roster.Scale{}, err
	}
	if len(edges) > 0 {
		return roster.NewScale(edges, normal)
	}
	// The standard edges may fill the scale; the highest make room for the limits.
	edges = roster.DefaultConfig(0, 0).Scales[kind].Edges
	for range 2 {
		if scale, err := roster.NewScale(edges, normal); err == nil {
			return scale, nil
		}
		edges = edges[:len(edges)-1]
	}
	return roster.NewScale(edges, normal)
}

func scaleOf(bands roster.Scale) Scale {
	var s Scale
	if bands.Normal.Max < roster.MaxValue {
		s.High = new(bands.Normal.Max.Float())
	}
	if bands.Normal.Min > roster.MinValue {
		s.Low = new(bands.Normal.Min.Float())
	}
	return s
}
