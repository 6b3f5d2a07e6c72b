package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/levee/internal/platform/plaintext"
	"example.com/levee/internal/proto/roster"
)

// maxSize is the largest file that is read, in bytes.
const maxSize = 64 << 20

// Spec says which measurements to take from a file, and what they mean.
type Spec struct {
	// Columns go by name, or by number from 1 if those of time do too.
	// The measurement is Column's cell times Scale (1 if 0) plus Offset, in Unit.
	Column string  `yaml:"column"`
	Unit   string  `yaml:"unit"`
	Scale  float64 `yaml:"scale,omitempty"`
	Offset float64 `yaml:"offset,omitempty"`
	// Barometer names a column of air pressure, which turns absolute pressure into gauge.
	// It is in BarometerFile, or else in the same file, and may have times of its own.
	Barometer     string `yaml:"barometer,omitempty"`
	BarometerUnit string `yaml:"barometer_unit,omitempty"`
	BarometerFile string `yaml:"barometer_file,omitempty"`
	// Hold is how long a row's value stands if no other follows. If 0, it is
	// one and a half times the logger's step in that part of the file.
	Hold time.Duration `yaml:"hold,omitempty"`
	// Zone is the time zone of times that state none.
	Zone string `yaml:"zone,omitempty"`

	// The rest is needed only where the file does not settle it.
	TimeColumn string   `yaml:"time_column,omitempty"`
	DateColumn string   `yaml:"date_column,omitempty"`
	DateOrder  string   `yaml:"date_order,omitempty"`
	Decimal    string   `yaml:"decimal,omitempty"`
	Missing    []string `yaml:"missing,omitempty,flow"`

	// Established says that a network replays the file already, perhaps since a release that knew fewer ways to
	// write a unit. The file is then refused for its unit only if 0.5.0 would refuse it too, and never for an ambiguous status.
	Established bool `yaml:"-"`
	// oldSpellings has the file's units read as 0.5.0 did, which passed over a heading's unknown one.
	oldSpellings bool

	// measurement is the Column of the Spec whose barometer this one reads.
	measurement string

	// fed is set if a Follower reads it. The text is then some of a file's lines, whose numbers are in
	// lines, and skipped has the damaged ones. DateOrder and Decimal are set once a piece has settled them.
	fed     bool
	lines   []int
	skipped map[int]bool
}

// lineOf returns the number in the file of a line of the text.
func (s *Spec) lineOf(line int) int {
	if s.fed {
		return s.lines[line-1]
	}
	return line
}

// Kind returns what a checked Spec measures, which follows from its unit.
func (s *Spec) Kind() roster.Kind {
	u, _ := unitOf(s.Unit)
	return u.kind
}

// Check says what is wrong with the Spec, without reading a file.
func (s *Spec) Check() error {
	if s.Column == "" {
		return errors.New("column is missing: name the one that holds the measurements")
	}
	if _, err := unitOf(s.Unit); err != nil {
		return err
	}
	if s.Barometer != "" || s.BarometerUnit != "" || s.BarometerFile != "" {
		if u, err := unitOf(s.BarometerUnit); err != nil {
			return fmt.Errorf("barometer_unit: %w", err)
		} else if s.Barometer == "" || u.kind != roster.Pressure || s.Kind() != roster.Pressure {
			return errors.New("a barometer needs a column, and both units must be of pressure")
		}
	}
	switch {
	case s.Hold < 0:
		return errors.New("hold cannot be negative")
	case s.DateOrder != "" && !slices.Contains(dateOrders, s.DateOrder):
		return fmt.Errorf("date_order %q: use %s", s.DateOrder, strings.Join(dateOrders, ", "))
	case !slices.Contains([]string{"", point, comma}, s.Decimal):
		return fmt.Errorf("decimal %q: use %s or %s", s.Decimal, point, comma)
	case s.Zone == "":
		return nil
	}
	_, err := zoneOf(s.Zone)
	return err
}

// ReadFile returns the series that the Spec names in a file.
func ReadFile(path string, spec Spec) (*Series, error) {
	if err := spec.Check(); err != nil {
		return nil, err
	}
	rows, err := readColumn(path, &spec)
	if err != nil {
		return nil, err
	}
	if spec.Barometer != "" {
		air, err := readColumn(cmp.Or(spec.BarometerFile, path), spec.barometer())
		if err != nil {
			return nil, fmt.Errorf("barometer: %w", err)
		}
		voidFailedAir(air, spec.Established)
		standing := seriesOf(air, 0)
		for i := range rows {
			rows[i].Value -= standing.At(rows[i].Time) // NaN carries a missing value through
		}
		if !slices.ContainsFunc(rows, Sample.measured) {
			return nil, fmt.Errorf("%s: the barometer, which runs from %s to %s, has no value at the time of any measurement",
				path, air[0].Time.Format(time.RFC3339), standing.End.Format(time.RFC3339))
		}
	}
	for _, r := range rows {
		if math.Abs(r.Value) > roster.MaxValue.Float() {
			return nil, fmt.Errorf("%s: line %d: the cell comes to %.6g %s, more than a sensor measures: check the unit, or list the code under missing",
				path, r.line, r.Value, [...]string{"kPa", "%"}[spec.Kind()])
		}
	}
	return seriesOf(rows, spec.Hold), nil
}

// voidFailedAir makes a gap of a pressure that no air has. A barometer that never shows the air's whole pressure gives
// its departure from a standard one, which may well be negative. One that shows only 0 is dead, but 0.5.0 ran with it.
func voidFailedAir(air []Sample, established bool) {
	const thinnestAir = 50 // kPa
	absolute := slices.ContainsFunc(air, func(s Sample) bool { return s.Value > thinnestAir })
	dead := !established && !slices.ContainsFunc(air, func(s Sample) bool { return s.measured() && s.Value != 0 })
	for i := range air {
		if (absolute || dead) && air[i].Value <= 0 {
			air[i].Value = math.NaN()
		}
	}
}

// barometer returns the Spec of the air pressure. Its file is written as the measurements' is.
func (s Spec) barometer() *Spec {
	s.measurement = s.Column
	s.Column, s.Unit, s.Scale, s.Offset = s.Barometer, s.BarometerUnit, 0, 0
	return &s
}

// readColumn returns one Sample for each of the instrument's times, oldest first.
func readColumn(path string, spec *Spec) ([]Sample, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := plaintext.Decoder()
	if strings.ContainsRune(spec.Column+spec.TimeColumn+spec.DateColumn, utf8.RuneError) { // as a network's scenario had to name it up to 0.6.0
		decoder = unicode.BOMOverride(unicode.UTF8.NewDecoder())
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, decoder), maxSize+1))
	if err != nil {
		return nil, err
	}
	samples, err := parse(string(text), spec)
	if err != nil && spec.Established {
		old := *spec
		old.oldSpellings = true
		samples, err = parse(string(text), &old)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, blameEncoding(string(text), err))
	}
	return samples, nil
}

func parse(text string, spec *Spec) ([]Sample, error) {
	if len(text) > maxSize {
		return nil, fmt.Errorf("the file is over %d MiB: keep only the columns and dates to replay", maxSize>>20)
	}
	samples, err := parseRows(text, spec)
	switch {
	case err != nil:
		return nil, err
	case len(samples) == 0:
		return nil, errors.New("no row of data follows the column names")
	case !slices.ContainsFunc(samples, Sample.measured):
		return nil, fmt.Errorf("column %q holds no measurement", spec.Column)
	}
	u, _ := unitOf(spec.Unit)
	for i := range samples {
		samples[i].Value *= u.size
	}
	return inOrder(samples)
}

// parseRows returns a Sample for each row, in the file's order and the Spec's unit.
func parseRows(text string, spec *Spec) ([]Sample, error) {
	t, err := readTable(text, spec)
	if err != nil || len(t.rows) == 0 {
		return nil, err
	}
	times, err := readTimes(t.rows, spec)
	if err != nil {
		return nil, err
	}
	if err := checkStamps(t.rows, times); err != nil {
		return nil, err
	}
	cells, err := readNumbers(t, times, spec)
	if err != nil {
		return nil, err
	}
	if err := checkEnded(t.rows, cells, spec); err != nil {
		return nil, err
	}
	samples := make([]Sample, len(t.rows))
	for i, r := range t.rows {
		samples[i] = Sample{Time: times[i], Value: cells[i]*cmp.Or(spec.Scale, 1) + spec.Offset, line: r.line, remark: r.remark}
	}
	return samples, nil
}
