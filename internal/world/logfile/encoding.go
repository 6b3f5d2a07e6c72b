package logfile

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"example.com/levee/internal/platform/lazy"
)

// A file that has once been read in a wrong encoding, and saved again, has utf8.RuneError for what was lost.
// That does no harm in the columns and notes that are passed over.

// lostPower matches a unit whose raised exponent has been lost, as in "kg/cm²".
var lostPower = lazy.Regexp(`/(?:[cdm]?m|in|ft)\x{FFFD}`)

// blameEncoding returns why a text was refused: its encoding, if that is behind the refusal.
func blameEncoding(text string, refusal error) error {
	const start = 64
	switch {
	case strings.Contains(text[:min(len(text), start)], "\x00"):
		return errors.New("the file is not UTF-8 text, and may be a workbook, an archive, or UTF-16 with no byte order mark: save it as CSV in UTF-8")
	case strings.ContainsRune(refusal.Error(), utf8.RuneError):
		return fmt.Errorf("the file has lost characters in a wrong encoding, and has %c for them: save it again from the original. As it is: %w", utf8.RuneError, refusal)
	}
	return refusal
}
