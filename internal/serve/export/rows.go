package export

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// A flood's answer is nearly all rows, and those differ only in four numbers. Each value and each place is
// spelt once for all answers, and the words between the numbers once for each hour of a subregion. A row is then
// a few copies of a fixed size, each of which overwrites what was too much of the last. See journal/flooded-answers.md.

// rowWords are what stands around the numbers of a subregion's rows in one format.
type rowWords struct {
	beforeSensor, beforeTime, beforeValue, beforeKM, afterKM words
}

// A stride is what the processor copies in one step. The compiler makes a call of any longer copy.
const strideBytes = 16

type stride = [strideBytes]byte

// words is text[:length].
type words struct {
	text   [3 * strideBytes]byte
	length uint8
}

func (w *words) set(text string) *words {
	w.length = uint8(copy(w.text[:], text))
	return w
}

func (w *words) add(text string) *words {
	w.length += uint8(copy(w.text[w.length:], text))
	return w
}

func (w *words) addInt(n int) *words {
	w.length = uint8(len(appendInt(w.text[:w.length], n)))
	return w
}

// setJSON gives the words of appendRow.
func (w *rowWords) setJSON(subregion int) {
	w.beforeSensor.set(`{"sensor":`)
	w.beforeTime.set(`,"subregion":`).addInt(subregion).add(`,"time":"`)
	w.beforeValue.set(`Z","value":`)
	w.beforeKM.set(`,"km":`)
	w.afterKM.set(`},`)
}

// setCSV gives the words of appendLines.
func (w *rowWords) setCSV(subregion int, label api.Label) {
	w.beforeSensor.set("reading,").add(string(label)).add(",").addInt(subregion).add(",")
	w.beforeTime.set(",")
	w.beforeValue.set("Z,")
	w.beforeKM.set(commas[colValue:colKM])
	w.afterKM.set(commas[colKM : columns-1]).add("\r\n")
}

// rowsAtOnce are written between two looks at whether the piece is full.
const rowsAtOnce = 64

// addRun adds some rows in the given words. If their places have no short texts, it calls inFull for each row instead.
func (p *pieces) addRun(run excerpt.Run, w *rowWords, inFull func([]byte, api.Reading) []byte) {
	switch places := run.Texts(appendNumber); {
	case places == nil:
		for i := 0; i < len(run.Rows) && p.pass(); i++ {
			p.buf = inFull(p.buf, run.Reading(run.Rows[i]))
		}
	case p.zipper != nil:
		p.addSharing(run.Rows, w, places)
	default:
		p.addRows(run.Rows, w, places)
	}
}

func (p *pieces) addRows(rows []excerpt.Row, w *rowWords, places *[256]excerpt.KMText) {
	for len(rows) > 0 && p.pass() {
		var written int
		p.buf, written = w.appendHour(p.buf, rows[:min(len(rows), rowsAtOnce)], places)
		rows = rows[written:]
	}
}

const (
	hourMillis = 3_600_000
	// No row is longer than mostRowBytes.
	mostRowBytes = 128
)

// rowRoom has space for any copy at any offset that a byte can hold, so that none needs its bounds checked.
type rowRoom [256 + len(words{}.text)]byte

// copyStride copies one stride of some words that begin at an offset.
func (r *rowRoom) copyStride(at uint8, w *words, nth int) {
	*(*stride)(r[int(at)+nth*strideBytes:]) = stride(w.text[nth*strideBytes:])
}

// appendHour appends the first rows, for as long as they are of one hour. Their years must have four digits.
func (w *rowWords) appendHour(buf []byte, rows []excerpt.Row, places *[256]excerpt.KMText) (_ []byte, written int) {
	hour := rows[0].Time - (rows[0].Time%hourMillis+hourMillis)%hourMillis
	var stamp [len("2006-01-02T15:04:05.000Z")]byte
	beforeMinute := w.beforeTime
	beforeMinute.length += uint8(copy(beforeMinute.text[beforeMinute.length:], hour.Append(stamp[:0])[:len("2006-01-02T15:")]))

	end, texts := len(buf), numberTexts()
	buf = slices.Grow(buf, mostRowBytes*len(rows)+len(rowRoom{}))
	buf = buf[:cap(buf)]
	for ; written < len(rows) && uint64(rows[written].Time-hour) < hourMillis; written++ {
		r, room := &rows[written], (*rowRoom)(buf[end:])

		room.copyStride(0, &w.beforeSensor, 0)
		room.copyStride(0, &w.beforeSensor, 1)
		at := w.beforeSensor.length
		sensor := uint64(texts.fours[uint32(r.Sensor)/10_000%10_000]) | uint64(texts.fours[uint32(r.Sensor)%10_000])<<32
		zeros := uint8(bits.TrailingZeros64(sensor&^asciiZeros|1<<56)) / 8
		binary.LittleEndian.PutUint64(room[at:], sensor>>(8*zeros&63))
		at += 8 - zeros

		room.copyStride(at, &beforeMinute, 0)
		room.copyStride(at, &beforeMinute, 1)
		room.copyStride(at, &beforeMinute, 2)
		at += beforeMinute.length
		millis := uint32(r.Time - hour)
		*(*[8]byte)(room[at:]) = texts.seconds[millis/1000]
		*(*[4]byte)(room[int(at)+len("04:05."):]) = texts.millis[millis%1000]
		at += uint8(len("04:05.000"))

		room.copyStride(at, &w.beforeValue, 0)
		at += w.beforeValue.length
		value := &texts.values[uint16(r.Value)]
		*(*valueText)(room[at:]) = *value
		at += value[len(value)-1]

		room.copyStride(at, &w.beforeKM, 0)
		room.copyStride(at, &w.beforeKM, 1)
		at += w.beforeKM.length
		km := &places[r.X]
		*(*excerpt.KMText)(room[at:]) = *km
		at += km[len(km)-1]

		room.copyStride(at, &w.afterKM, 0)
		end += int(at + w.afterKM.length)
	}
	return buf[:end], written
}

const asciiZeros = 0x30303030_30303030

// valueText is a value as an answer spells it. The last byte has its length.
type valueText [len("-3276.8") + 1]byte

// numbers has the text of those that rows need. A row reads a few cache lines of it, mostly the same as the row before.
type numbers struct {
	// values goes by a value's bits.
	values [1 << 16]valueText
	// fours has four digits, with the first in the lowest byte.
	fours [10_000]uint32
	// seconds has "04:05." for each of an hour.
	seconds [hourMillis / 1000][8]byte
	millis  [1000][4]byte
}

var numberTexts = sync.OnceValue(func() *numbers {
	n := new(numbers)
	for i := range n.values {
		text := &n.values[i]
		text[len(text)-1] = byte(len(appendNumber(text[:0], roster.Value(i).Float())))
	}
	for i := range n.fours {
		n.fours[i] = binary.LittleEndian.Uint32(fmt.Appendf(nil, "%04d", i))
	}
	for i := range n.seconds {
		copy(n.seconds[i][:], fmt.Sprintf("%02d:%02d.", i/60, i%60))
	}
	for i := range n.millis {
		copy(n.millis[i][:], digits[i][:])
	}
	return n
})
