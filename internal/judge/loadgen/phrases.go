package loadgen

import (
	"bytes"
	"errors"
	"hash/crc32"
	"hash/maphash"
)

// Nearly every entry of an answer has been in an earlier one. So a body is recorded without being decoded: it
// is cut into phrases, each up to a closing brace, and one that has been seen is given by its place in a table.
// See journal/cheaper-load.md.
const (
	phrasePlaces = 1 << 20
	// A phrase may be in any of phraseWays places in a row.
	phraseWays = 4
	// A place takes placeBytes, and has newPhrase added if the phrase is to be put there first.
	placeBytes, newPhrase = 3, phrasePlaces
)

// phrased is a body as it is recorded.
type phrased struct {
	// Head is what comes before the entries, which seldom recurs.
	Head        []byte
	Places, New []byte
	// Sum is of the whole body. The writer knows phrases only by their hashes, and two could share one.
	Sum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func cutPhrase(text []byte) (phrase, rest []byte) {
	if end := bytes.IndexByte(text, '}'); end >= 0 {
		return text[:end+1], text[end+1:]
	}
	return text, nil
}

// phraseWriter has the hash of the phrase in each place.
type phraseWriter struct {
	seed   maphash.Seed
	table  *[phrasePlaces]uint64
	turn   uint64
	hashes []uint64
	ends   []int
	out    phrased
}

// write returns what the next call overwrites.
func (w *phraseWriter) write(body []byte) *phrased {
	if w.table == nil {
		w.seed, w.table = maphash.MakeSeed(), new([phrasePlaces]uint64)
	}
	start := max(0, bytes.Index(body, []byte(`"gaps":`)))
	// With the hashes at hand, the processor can wait for several places of the table at once.
	hashes, ends := w.hashes[:0], w.ends[:0]
	for phrase, rest := cutPhrase(body[start:]); len(phrase) > 0; phrase, rest = cutPhrase(rest) {
		hashes, ends = append(hashes, maphash.Bytes(w.seed, phrase)), append(ends, len(body)-len(rest))
	}
	out := phrased{body[:start], w.out.Places[:0], w.out.New[:0], crc32.Checksum(body, castagnoli)}
	for i, hash := range hashes {
		first, place := hash%phrasePlaces&^(phraseWays-1), uint64(newPhrase)
		for way := range uint64(phraseWays) {
			if w.table[first+way] == hash {
				place = first + way
			}
		}
		if place == newPhrase {
			w.turn++
			place += first + w.turn%phraseWays
			w.table[place-newPhrase], out.New = hash, append(out.New, body[start:ends[i]]...)
		}
		out.Places, start = append(out.Places, byte(place), byte(place>>8), byte(place>>16)), ends[i]
	}
	w.hashes, w.ends, w.out = hashes, ends, out
	return &w.out
}

// phraseReader must be given all that a phraseWriter has written, in order.
type phraseReader struct {
	table *[phrasePlaces]string
	body  []byte
}

// read returns a body, which the next call overwrites.
func (r *phraseReader) read(p *phrased) ([]byte, error) {
	if r.table == nil {
		r.table = new([phrasePlaces]string)
	}
	body, unplaced := append(r.body[:0], p.Head...), p.New
	for places := p.Places; len(places) >= placeBytes; places = places[placeBytes:] {
		place := int(places[0]) | int(places[1])<<8 | int(places[2])<<16
		held := &r.table[place%phrasePlaces]
		if place >= newPhrase {
			var phrase []byte
			phrase, unplaced = cutPhrase(unplaced)
			*held = string(phrase)
		}
		body = append(body, *held...)
	}
	if r.body = body; crc32.Checksum(body, castagnoli) != p.Sum {
		return nil, errors.New("a recorded answer does not match its checksum")
	}
	return body, nil
}
