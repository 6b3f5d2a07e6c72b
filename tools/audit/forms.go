package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The other forms in which an answer is asked for. Each is judged like any answer.
const (
	asCSV   = "as CSV"
	asProof = "as proofs"
	// byCommand is `levee query`, and so the Go client, which reads Arrow and fails over.
	byCommand = "by command"
)

// target returns the path to request.
func (e *entry) target() string {
	switch e.Form {
	case asCSV:
		return e.Path + "&format=csv"
	case asProof:
		return strings.Replace(e.Path, "/v1/readings", "/v1/proof", 1)
	}
	return e.Path
}

func (c *clients) askByCommand(ctx context.Context, e *entry) (err error) {
	_, rest, _ := strings.Cut(e.Path, "?")
	params, _ := url.ParseQuery(rest) // draw has encoded it
	args := []string{"query", params.Get("kind"), "--json"}
	for name := range params {
		switch value := params.Get(name); name {
		case "kind":
		case "above":
			args[1] += " > " + value
		case "below":
			args[1] += " < " + value
		default:
			args = append(args, "--"+name, value)
		}
	}
	e.Sent, e.Control = time.Now(), -1
	e.Body, err = c.cluster.command(ctx, args...).Output()
	if exit, ended := errors.AsType[*exec.ExitError](err); ended && exit.ExitCode() >= 3 {
		return nil // the status is a label
	}
	return err
}

// verify has `levee verify` recompute a proof, and keeps only its answer.
func (c *clients) verify(ctx context.Context, e *entry) error {
	file, err := os.CreateTemp(c.cluster.home, "proof")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(e.Body)
	var fields map[string]json.RawMessage
	if err := errors.Join(err, file.Close(), json.Unmarshal(e.Body, &fields)); err != nil {
		return err
	}
	out, err := exec.CommandContext(ctx, c.cluster.program, "verify", file.Name(), "--key", filepath.Join(c.cluster.home, keyFile)).CombinedOutput()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		e.Unverified = err.Error() + ": " + string(out)
	}
	delete(fields, "proof")
	e.Body, err = json.Marshal(fields)
	return err
}

// fromCSV returns the JSON of a table's answer, or of a string if the table is not whole.
func fromCSV(text []byte) json.RawMessage {
	lines, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil || len(lines) < 3 || !slices.Contains(lines[len(lines)-1], "end") {
		return json.RawMessage(`"a table that is not whole"`)
	}
	var a answer
	for _, cells := range lines[1:] {
		switch l := (csvLine{lines[0], cells}); l.text("record") {
		case "answer":
			a.Label, a.Watermark, a.From, a.To = l.text("label"), l.time("watermark"), l.time("from"), l.time("to")
		case "subregion":
			a.Subregions = append(a.Subregions, part{Subregion: l.whole("subregion"), Retired: l.whole("retired"), Label: l.text("label"), Reason: l.text("reason"),
				Started: l.time("started")})
		case "gap":
			a.Gaps = append(a.Gaps, l.gap())
		case "pending":
			a.Pending = append(a.Pending, pending{l.whole("sensor"), l.whole("subregion"), l.time("time"), l.band()})
		case "reading":
			a.Readings = append(a.Readings, reading{l.whole("sensor"), l.whole("subregion"), l.time("time"), l.number("value"), l.number("km")})
		}
	}
	body, _ := json.Marshal(a) // its numbers are finite
	return body
}

// A csvLine gives zero for a cell that it cannot read, which the rules then catch.
type csvLine struct{ header, cells []string }

func (l csvLine) text(column string) string {
	if i := slices.Index(l.header, column); i >= 0 {
		return l.cells[i]
	}
	return ""
}

func (l csvLine) number(column string) float64 {
	x, _ := strconv.ParseFloat(l.text(column), 64)
	return x
}

func (l csvLine) whole(column string) int { return int(l.number(column)) }

func (l csvLine) time(column string) time.Time {
	t, _ := time.Parse(milliseconds, l.text(column))
	return t
}

func (l csvLine) band() (band [2]*float64) {
	for i, column := range []string{"band_above", "band_max"} {
		if l.text(column) != "" {
			band[i] = new(l.number(column))
		}
	}
	return band
}

func (l csvLine) gap() gap {
	g := gap{Sensor: l.whole("sensor"), Subregion: l.whole("subregion"), From: l.time("from"), To: l.time("to"), Cause: l.text("cause"),
		Recovered: l.text("recovered") == "true", OutOfRange: l.text("out_of_range") == "true"}
	if band := l.band(); band != [2]*float64{} {
		g.Band = &band
	}
	return g
}
