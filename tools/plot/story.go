package main

import (
	"bytes"
	"errors"
	"fmt"
	"image/color"
	"maps"
	"os"
	"slices"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	canvas "gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/lab/study"
)

// run is what a timeline needs of a simulation's or a benchmark's result.
type run struct {
	Scenario   string       `json:"scenario"`
	Subregions int          `json:"subregions"`
	Story      *check.Story `json:"story"`
}

// longestShown is where a reading that never surfaced is drawn.
const longestShown = 1000 * time.Second

// drawStory writes panels that share their time: what befell the levee, and then how the network bore it.
func (r *run) drawStory(path string) error {
	if r.Story == nil || len(r.Story.Steps) == 0 {
		return errors.New("it has no timeline: run one seed of a scenario that says how long it lasts")
	}
	var panels [][]*plot.Plot
	for _, c := range r.charts() {
		c.X.Max, c.LegendLeft = r.at(r.Story.Lasts), true
		p, err := plotOf(c)
		if err != nil {
			return err
		}
		if c.LegendBottom {
			p.Legend.YOffs = 6
		}
		p.X.Tick.Marker = r.ticks()
		p.Legend.TextStyle.Font.Size = p.Y.Tick.Label.Font.Size
		panels = append(panels, []*plot.Plot{p})
	}
	if err := r.addEvents(panels[0][0]); err != nil {
		return err
	}
	const width, panelHeight, eventHeight = 24 * vg.Centimeter, 3.6 * vg.Centimeter, 0.45 * vg.Centimeter
	top, rest := eventHeight*vg.Length(len(r.Story.Events)+4), panelHeight*vg.Length(len(panels)-1)
	image := vgsvg.New(width, top+rest)
	whole := canvas.New(image)
	whole.SetColor(panels[0][0].BackgroundColor)
	whole.Fill(whole.Path())
	for i, row := range plot.Align(panels, canvas.Tiles{Rows: len(panels), Cols: 1, PadLeft: 8, PadRight: 8}, whole) {
		tile := row[0]
		tile.Min.Y = rest - panelHeight*vg.Length(i) + 4
		if tile.Max.Y = tile.Min.Y + panelHeight - 8; i == 0 {
			tile.Max.Y = rest + top - 4
		}
		panels[i][0].Draw(tile)
	}
	var text bytes.Buffer
	if _, err := image.WriteTo(&text); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

func (r *run) unit() (time.Duration, string) {
	if time.Duration(r.Story.Lasts) < 2*time.Hour {
		return time.Minute, "minutes"
	}
	return time.Hour, "hours"
}

func (r *run) at(t check.Took) float64 {
	unit, _ := r.unit()
	return float64(min(t, r.Story.Lasts)) / float64(unit)
}

func (r *run) ticks() (ticks plot.ConstantTicks) {
	for quarter := range check.Took(5) {
		at := r.at(r.Story.Lasts / 4 * quarter)
		ticks = append(ticks, plot.Tick{Value: at, Label: fmt.Sprintf("%.4g", at)})
	}
	return ticks
}

func (r *run) charts() []study.Chart {
	s := r.Story
	add := func(to *study.Series, t check.Took, y float64) { to.X, to.Y = append(to.X, r.at(t)), append(to.Y, y) }
	struck, surface := []study.Series{{Name: "under water"}, {Name: "storage out"}}, []study.Series{{Name: "with a link"}, {Name: "with none"}}
	waiting, asks := make([]study.Series, 1), make([]study.Series, 1)
	for i := range s.Steps {
		step := &s.Steps[i]
		add(&struck[0], step.At, float64(step.Flooded))
		add(&struck[1], step.At, float64(step.NodesOut))
		add(&waiting[0], step.At, float64(step.Waiting)/1000)
		for n, spread := range []*check.Spread{&step.Linked, &step.Unlinked} {
			if spread.Count() > 0 {
				add(&surface[n], step.At, min(max(spread.Quantile(0.99), 100*time.Millisecond), longestShown).Seconds())
			}
		}
	}
	add(&asks[0], 0, 0)
	for n, ask := range s.Asks {
		add(&asks[0], ask.At, float64(n))
		add(&asks[0], ask.At, float64(n+1))
	}
	add(&asks[0], s.Lasts, float64(len(s.Asks)))
	memory := make([]study.Series, len(s.Memory))
	for i, role := range slices.Sorted(maps.Keys(s.Memory)) {
		memory[i].Name = role
		for n, megabytes := range s.Memory[role] {
			add(&memory[i], s.Lasts/check.Chapters*check.Took(n+1), megabytes)
		}
	}
	_, unit := r.unit()
	return []study.Chart{
		{Title: fmt.Sprintf("%s, on %d subregions", r.Scenario, r.Subregions)},
		{Title: "Subregions", Series: struck},
		{Title: "Seconds until a client has an alarming reading, p99", Series: surface, Y: study.Axis{Log: true}},
		{Title: "Thousands of readings that await their receipts", Series: waiting},
		{Title: "Times that the operator has been asked", Series: asks},
		{Title: "Megabytes that a process holds", Series: memory, LegendBottom: true, X: study.Axis{Label: unit}},
	}
}

// addEvents gives each a bar, with its words on it.
func (r *run) addEvents(p *plot.Plot) error {
	var words plotter.XYLabels
	for i, e := range r.Story.Events {
		begins := plotter.XY{X: r.at(e.At), Y: float64(-i)}
		bar, err := plotter.NewLine(plotter.XYs{begins, {X: r.at(max(e.Until, e.At+r.Story.Lasts/200)), Y: begins.Y}})
		if err != nil {
			return err
		}
		bar.Color, bar.Width = color.RGBA{190, 222, 245, 255}, 10
		p.Add(bar)
		words.XYs, words.Labels = append(words.XYs, begins), append(words.Labels, e.Begins)
	}
	labels, err := plotter.NewLabels(words)
	if err != nil {
		return err
	}
	for i := range labels.TextStyle {
		labels.TextStyle[i] = p.Y.Tick.Label
		labels.TextStyle[i].XAlign = canvas.XLeft
	}
	labels.Offset.X = 5
	p.Add(labels)
	p.Y.Min, p.Y.Max, p.Y.Tick.Marker = float64(-len(words.Labels)), 1, plot.ConstantTicks{}
	return nil
}
