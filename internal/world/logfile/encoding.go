package logfile

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"example.com/levee/internal/platform/lazy"
)

// A file is read as UTF-8, or by its byte order mark. Bytes of another encoding become utf8.RuneError.
// They do no harm in the columns and notes that are passed over.

// lostPower matches a unit whose raised exponent was such a byte, as in "kg/cm²".
var lostPower = lazy.Regexp(`/(?:[cdm]?m|in|ft)\x{FFFD}`)

// blameEncoding returns why a text was refused: its encoding, if that is behind the refusal.
func blameEncoding(text string, refusal error) error {
	const start = 64
	switch {
	case strings.Contains(text[:min(len(text), start)], "\x00"):
		return errors.New("the file is not UTF-8 text, and may be a workbook, an archive, or UTF-16 with no byte order mark: save it as CSV in UTF-8")
	case strings.ContainsRune(refusal.Error(), utf8.RuneError):
		return fmt.Errorf("the file's encoding is not UTF-8, so %c stands for what cannot be read: save it as UTF-8. As it is: %w", utf8.RuneError, refusal)
	}
	return refusal
}
