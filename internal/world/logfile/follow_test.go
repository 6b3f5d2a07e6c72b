package logfile

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

// followed is a file that a test writes, and what has been read of its column.
type followed struct {
	*testing.T
	*Follower
	rows, skipped []string
}

func follow(t *testing.T, text string, c Column) *followed {
	path := filepath.Join(t.TempDir(), "logger.dat")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := Follow(path, []Column{c})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	return &followed{T: t, Follower: f}
}

func (f *followed) append(text string) {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.WriteString(text)
	}
	if err != nil || file.Close() != nil {
		f.Fatal(err)
	}
}

func (f *followed) read(finished bool) error {
	for {
		piece, err := f.Next(finished)
		if err != nil {
			return err
		}
		for _, s := range piece.Columns[0] {
			f.rows = append(f.rows, fmt.Sprint(s.Time.UTC().Format("01-02T15:04"), "=", s.Value))
		}
		for _, why := range piece.Skipped {
			f.skipped = append(f.skipped, why.Error())
		}
		if !piece.More {
			return nil
		}
	}
}

func (f *followed) require(finished bool, want string) {
	f.Helper()
	if err := f.read(finished); err != nil || strings.Join(f.rows, " ") != want {
		f.Fatalf("read %.400v, %v; want %.400s", f.rows, err, want)
	}
}

const toa5 = "\"TOA5\",\"Sluice\",\"CR300\"\r\n\"TIMESTAMP\",\"RECORD\",\"Stage\",\"Temp\"\r\n\"TS\",\"RN\",\"ft\",\"°C\"\r\n\"\",\"\",\"Smp\",\"Smp\"\r\n"

func stage(zone string) Column {
	return Column{Spec: Spec{Column: "Stage", Unit: "ft", Zone: zone}, As: "ft"}
}

func TestAFileThatGrowsByAnyBytesGivesEachRowOnce(t *testing.T) {
	text := toa5
	for i, clock := range []string{"01:30", "02:00", "02:30", "02:00", "02:30", "03:00"} { // summer time ends
		text += fmt.Sprintf("\"2026-10-25 %s:00\",%d,%s,4.5\r\n", clock, i, []string{`"NAN"`, "11.76", "11.8", "12", "12.25", "12.5"}[i])
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for seed, text := range []string{text, "\ufeff" + text, utf16, strings.ReplaceAll(text, "°", "\xb0"), utf16} {
		random, f := rand.New(rand.NewPCG(uint64(seed), 0)), follow(t, "", stage("Europe/Amsterdam"))
		for text != "" {
			n := min(len(text), 1+random.IntN(1+20*(seed/3)))
			f.append(text[:n])
			if err := f.read(false); err != nil {
				t.Fatal(err)
			}
			text = text[n:]
		}
		f.require(false, "10-24T23:30=NaN 10-25T00:00=11.76 10-25T00:30=11.8 10-25T01:00=12 10-25T01:30=12.25 10-25T02:00=12.5")
	}
}

func TestALongFileIsReadInPiecesByItsLatestHeaderAndTheDatesThatItSettled(t *testing.T) {
	var text strings.Builder
	var want []string
	at := time.Date(2026, 1, 20, 0, 0, 0, 0, time.UTC)
	for i := range 30_000 { // the last pieces have only dates that read both ways
		if i%25_000 == 0 {
			text.WriteString([]string{"time;Stage;note\n", "time;note;Stage\n"}[i/25_000])
		}
		cells := [2]string{fmt.Sprintf("%d,5", 10+i%7), strings.Repeat("x", 200)}
		fmt.Fprintf(&text, "%s;%s;%s\n", at.Format("02/01/2006 15:04"), cells[i/25_000], cells[1-i/25_000])
		want, at = append(want, fmt.Sprintf("%s=%d.5", at.Format("01-02T15:04"), 10+i%7)), at.Add(time.Minute)
	}
	f := follow(t, text.String(), stage("UTC"))
	f.require(false, strings.Join(want, " "))
	f.append("10/02/2026 00:00;;high\n10/02/2026 00:01;;10,5\n")
	f.require(false, strings.Join(want, " ")+" 02-10T00:01=10.5")
	if len(f.kept) > contextLines+4 || len(f.skipped) != 1 || !strings.Contains(f.skipped[0], `line 30003: "high" is not a number`) {
		t.Errorf("it keeps %d lines, and has skipped %q", len(f.kept), f.skipped)
	}
}

func TestAFileThatIsRotatedOrRewrittenLosesNoRow(t *testing.T) {
	row := func(minute int) string { return fmt.Sprintf("2026-01-01 00:%02d:00,0,%d.5,4\r\n", minute, minute) }
	f := follow(t, toa5+row(1), stage("UTC"))
	f.require(false, "01-01T00:01=1.5")
	f.append(row(2))
	if err := os.Rename(f.path, f.path+".1"); err != nil {
		t.Fatal(err)
	}
	f.append(toa5 + row(3))
	f.require(false, "01-01T00:01=1.5 01-01T00:02=2.5 01-01T00:03=3.5")
	if err := os.WriteFile(f.path, []byte(toa5+row(4)+row(5)), 0o600); err != nil {
		t.Fatal(err)
	}
	f.require(false, "01-01T00:01=1.5 01-01T00:02=2.5 01-01T00:03=3.5 01-01T00:04=4.5 01-01T00:05=5.5")
}

func TestAColumnIsHeldAgainstItsInstrumentsUnit(t *testing.T) {
	const text = toa5 + "2026-01-01 00:00:00,0,10,4.5"
	follow(t, text, Column{Spec{Column: "Stage", Unit: "ft", Zone: "UTC"}, "m"}).require(true, "01-01T00:00=3.048")
	follow(t, text, Column{Spec{Column: "Temp", Unit: "Cel", Zone: "UTC", Scale: 0.1, Offset: 0.2}, "Cel"}).require(true, "01-01T00:00=0.65")
	for cause, c := range map[string]Column{
		"in ft, but it is being read as m: give the file's with --unit": {Spec{Column: "Stage", Unit: "m", Zone: "UTC"}, "m"},
		"line 5: \"2026-01-01 00:00:00\" has no time zone: set --zone":  stage(""),
		`no column "Level"`: {Spec{Column: "Level", Unit: "m"}, "m"},
	} {
		if err := follow(t, text, c).read(true); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	if err := follow(t, toa5+strings.Repeat("2026-01-01 00:00:00,0,high,4\n", 30), stage("UTC")).read(true); !strings.Contains(fmt.Sprint(err), "line 5") {
		t.Errorf("a column of words: %v", err)
	}
}

func BenchmarkFollow(b *testing.B) {
	const rows = 100_000
	text, at := []byte(toa5), time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
	for i := range rows {
		text = fmt.Appendf(text, "%q,%d,%.2f,13.271\r\n", at.Add(time.Duration(i)*time.Minute).Format(time.DateTime), i, 10+float64(i%700)/100)
	}
	path := filepath.Join(b.TempDir(), "logger.dat")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		f, err := Follow(path, []Column{stage("-05:00")})
		for piece := (Piece{More: true}); err == nil && piece.More; {
			piece, err = f.Next(true)
		}
		if err != nil || f.Close() != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*rows)/b.Elapsed().Seconds(), "rows/s")
}
