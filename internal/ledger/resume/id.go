package resume

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// LongestID is in characters.
const LongestID = 512

// ID is that of a label. Its text is the Position's and then the Reader's.
type ID struct {
	Position
	Reader
}

// Position is how far every reader of one feed has got. A time of 0 stands for each reader's own Floor.
type Position struct {
	_ struct{} `cbor:",toarray"`
	// By is the control process that gave it.
	By int
	// At holds for the subregions before End, wherever no Hold does.
	At    api.Time
	End   int
	Holds []Hold
}

// Hold keeps some subregions at an earlier time, for some replicas.
type Hold struct {
	_           struct{} `cbor:",toarray"`
	First, Last int
	At          api.Time
	For         Scope
	Control     int
}

// Scope says to which replicas a Hold applies.
type Scope uint8

// All leaves the Hold's Control unused.
const (
	All Scope = iota
	Only
	AllBut
	// Unproven says that no sensor has been heard since At, so that all the servers' clocks may have crept ahead.
	// It is AllBut only until that process restarts, since only so long do its dates never go back.
	Unproven
)

func (h *Hold) applies(subregion, control int, began api.Time) bool {
	all := h.For == All || h.For == Unproven && (began == 0 || began > h.At)
	return h.First <= subregion && subregion <= h.Last && (all || (h.For == Only) == (h.Control == control))
}

// Reader is what differs between the readers of one feed. It lasts for a connection.
type Reader struct {
	_ struct{} `cbor:",toarray"`
	// Stream is from StreamOf.
	Stream uint32
	// Origin is where its first window began. It is owed everything that was taken later.
	Origin api.Time
	// Floor is a time that holds for every subregion and replica.
	Floor api.Time
	// Tries counts the connections in a row that began to send what it had missed, and did not finish.
	Tries uint8
	// New says that it has had nothing, and wants just what was taken after Floor.
	New bool
}

// StreamOf tells apart the streams that differ in their network, its era, or the readings that they match.
func StreamOf(network string, era int, q api.Query) uint32 {
	q.Last, q.AllGaps, q.Subregions = 0, false, slices.Compact(slices.Sorted(slices.Values(q.Subregions)))
	return crc32.ChecksumIEEE(codec.Encode([]any{network, era, q.Values().Encode()}))
}

// since returns the time before which the reader has been sent all that a replica knew of a subregion. began is that of its Level.
func (id *ID) since(subregion, control int, began api.Time) api.Time {
	at := id.orFloor(id.At)
	if subregion >= id.End { // it has been added since
		at = id.Floor
	}
	for _, h := range id.Holds {
		if h.applies(subregion, control, began) {
			at = min(at, id.orFloor(h.At))
		}
	}
	return max(at, id.Origin)
}

func (id *ID) orFloor(at api.Time) api.Time { return max(at, id.Floor) }

// Oldest returns a time that holds for every replica, and every subregion before end.
func (id *ID) Oldest(end int) api.Time {
	at := id.At
	if end > id.End {
		at = 0
	}
	for _, h := range id.Holds {
		at = min(at, h.At)
	}
	return id.orFloor(at)
}

// Text returns the first half of an id.
func (p Position) Text() string { return pack(p) + "." }

// Text returns the second.
func (r Reader) Text() string { return pack(r) }

func (id ID) String() string { return id.Position.Text() + id.Reader.Text() }

func pack(half any) string {
	b := codec.Encode(half)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func unpack(text string, half any) bool {
	b, err := base64.RawURLEncoding.Strict().DecodeString(text)
	end := len(b) - crc32.Size
	return err == nil && end > 0 && crc32.ChecksumIEEE(b[:end]) == binary.BigEndian.Uint32(b[end:]) && codec.Decode(b[:end], half) == nil
}

var errNoID = errors.New("it is not the id of a label: send the last one whole, or none to begin afresh")

// Parse is the inverse of ID.String.
func Parse(text string) (id ID, err error) {
	first, second, _ := strings.Cut(text, ".")
	if len(text) > LongestID || !unpack(first, &id.Position) || !unpack(second, &id.Reader) {
		return ID{}, errNoID
	}
	times := []api.Time{id.At, id.Origin, id.Floor}
	for _, h := range id.Holds {
		times = append(times, h.At)
	}
	if slices.Min(times) < 0 || slices.Max(times) >= roster.Never.Stamp() {
		return ID{}, errNoID
	}
	return id, nil
}
