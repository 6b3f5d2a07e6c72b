package main

import (
	"fmt"
	"image/color"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"example.com/levee/internal/lab/study"
)

// palette is Okabe and Ito's, which colour-blind readers can tell apart.
var palette = []color.RGBA{
	{0, 114, 178, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}, {204, 121, 167, 255},
	{230, 159, 0, 255}, {86, 180, 233, 255}, {0, 0, 0, 255},
}

// draw writes the chart as SVG. Its lines differ in dashes and markers as well as colour.
func draw(c study.Chart, path string) error {
	p, err := plotOf(c)
	if err != nil {
		return err
	}
	return p.Save(20*vg.Centimeter, 12*vg.Centimeter, path)
}

func plotOf(c study.Chart) (*plot.Plot, error) {
	p := plot.New()
	p.Title.Text = c.Title
	p.Legend.Top, p.Legend.Left = !c.LegendBottom, c.LegendLeft
	p.Legend.ThumbnailWidth = 30
	for _, f := range []*font.Font{&p.Title.TextStyle.Font, &p.Legend.TextStyle.Font,
		&p.X.Label.TextStyle.Font, &p.Y.Label.TextStyle.Font, &p.X.Tick.Label.Font, &p.Y.Tick.Label.Font} {
		f.Variant = "Sans"
	}
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{Y: 225}, color.Gray{Y: 225}
	p.Add(grid)
	for i, s := range c.Series {
		if err := addSeries(p, c, i); err != nil {
			return nil, fmt.Errorf("series %q: %w", s.Name, err)
		}
	}
	setAxis(&p.X, c.X)
	setAxis(&p.Y, c.Y)
	return p, nil
}

func addSeries(p *plot.Plot, c study.Chart, i int) error {
	s := c.Series[i]
	if len(s.X) != len(s.Y) {
		return fmt.Errorf("%d x values and %d y values", len(s.X), len(s.Y))
	}
	points := make(plotter.XYs, len(s.X))
	for j, x := range s.X {
		if c.X.Log && x <= 0 || c.Y.Log && s.Y[j] <= 0 {
			return fmt.Errorf("(%v, %v) has no place on a logarithmic axis", x, s.Y[j])
		}
		points[j] = plotter.XY{X: x, Y: s.Y[j]}
	}
	line, marks, err := plotter.NewLinePoints(points)
	if err != nil {
		return err
	}
	line.Color, line.Width, line.Dashes = palette[i%len(palette)], 1.5, plotutil.Dashes(i)
	marks.Color, marks.Radius, marks.Shape = line.Color, 3.5, plotutil.Shape(i)
	if c.Markers {
		p.Add(line, marks)
		p.Legend.Add(s.Name, line, marks)
	} else {
		p.Add(line)
		if s.Name != "" {
			p.Legend.Add(s.Name, line)
		}
	}
	return nil
}

func setAxis(to *plot.Axis, a study.Axis) {
	to.Label.Text = a.Label
	if a.Min != a.Max {
		to.Min, to.Max = a.Min, a.Max
	}
	if a.Log {
		to.Scale, to.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
		if to.Min >= to.Max { // one point, or none
			to.Min, to.Max = max(to.Max, 1)/10, max(to.Max, 1)*10
		}
	}
}
