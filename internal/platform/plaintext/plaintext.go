// Package plaintext turns the bytes of a text file into UTF-8, however loggers and spreadsheets have saved it.
package plaintext

import (
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decoder goes by a byte order mark. Without one it takes UTF-8, and any byte that is not UTF-8 as Windows-1252.
// It decides a character at a time, so a file reads the same whole as it does while it grows.
func Decoder() transform.Transformer { return unicode.BOMOverride(western{}) }

// Decode is for a whole text.
func Decode(raw []byte) ([]byte, error) {
	text, _, err := transform.Bytes(Decoder(), raw)
	return text, err
}

type western struct{ transform.NopResetter }

// Transform implements transform.Transformer.
func (western) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for read < len(src) {
		r, size := utf8.DecodeRune(src[read:])
		if r == utf8.RuneError && size == 1 {
			if !atEOF && !utf8.FullRune(src[read:]) {
				return written, read, transform.ErrShortSrc
			}
			r = charmap.Windows1252.DecodeByte(src[read])
		}
		if written+utf8.RuneLen(r) > len(dst) {
			return written, read, transform.ErrShortDst
		}
		written, read = written+utf8.EncodeRune(dst[written:], r), read+size
	}
	return written, read, nil
}
