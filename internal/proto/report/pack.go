package report

import (
	"encoding/binary"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// A pack is a report, its head, followed by riders: the same sensor's older readings from the same subregion. It exists only on
// the air. Each rider has its own tag, and a gateway restores it to the very report that was tagged, so logs and proofs know no packs.

// MaxRiders bounds the riders in a pack.
const MaxRiders = 15

// From Recalled to MaxAttempt, Header.Attempt counts nothing, and only tells a backlog's sendings apart. Higher values mark a rider.
// From Overdue on, it also says that several packs of these readings have gone unanswered while fresh ones got through.
const Recalled, Overdue, MaxAttempt = 32, 96, 127

// Rider reports whether the reading came in a pack behind another.
func (h *Header) Rider() bool { return h.HasReading && h.Attempt > MaxAttempt }

// riderAttempt varies with the head, so that a reading that rides again is a new report, with a new receipt.
func riderAttempt(head []byte) uint8 { return head[len(head)-1] | (MaxAttempt + 1) }

// RiderSize is a rider's bytes: the periods since the reading before it in the pack 1, or more if they are over 128; position 2, value 2, and its tag.
const RiderSize = 5 + keys.TagSize

// Members is the reports that one receipt is for: a pack's, head first, or a lone one. Its tag is the XOR of theirs, so it
// takes a share for the exact bytes of each. No two are alike, so none cancels another.
type Members []ID

// Share is ID.Share for all the members.
func (m Members) Share(pair *keys.MAC) keys.Tag { return m.sum(pair, ID.Share) }

// CustodyTag is ID.CustodyTag for all the members.
func (m Members) CustodyTag(pair *keys.MAC) keys.Tag { return m.sum(pair, ID.CustodyTag) }

// LoneTag is ID.LoneTag for all the members.
func (m Members) LoneTag(pair *keys.MAC) keys.Tag { return m.sum(pair, ID.LoneTag) }

func (m Members) sum(pair *keys.MAC, tag func(ID, *keys.MAC) keys.Tag) (sum keys.Tag) {
	for _, id := range m {
		sum ^= tag(id, pair)
	}
	return sum
}

// Pack encodes the report with riders, whose periods must descend from its own. With none, that is Encode.
func (r *Report) Pack(plan *roster.Plan, own *keys.MAC, riders []Header) (pack []byte, members Members) {
	pack = r.Encode(plan, own)
	members = append(make(Members, 0, 1+len(riders)), IDOf(pack))
	attempt, last := riderAttempt(pack), r.Period
	for _, h := range riders {
		h.Attempt = attempt
		whole := (&Report{Header: h}).Encode(plan, own)
		pack = append(binary.AppendUvarint(pack, uint64(last-h.Period-1)), h.X, h.Y)
		pack = append(binary.BigEndian.AppendUint16(pack, uint16(h.Value)), whole[len(whole)-keys.TagSize:]...)
		members, last = append(members, IDOf(whole)), h.Period
	}
	return pack, members
}

// Unpack returns the encoded reports in a pack, head first. Any other bytes come back as they are, alone.
func Unpack(plan *roster.Plan, pack []byte) [][]byte {
	head, left, err := parseStart(plan, pack)
	if err != nil || left == 0 || !head.HasReading {
		return [][]byte{pack}
	}
	end := len(pack) - left
	all, in := [][]byte{pack[:end:end]}, reader{rest: pack[end:]}
	rider := Report{Header: head.Header}
	rider.Attempt = riderAttempt(all[0])
	for len(in.rest) > 0 {
		step, n := binary.Uvarint(in.rest)
		if n <= 0 || step >= uint64(rider.Period) || len(in.rest) < n-1+RiderSize || len(all) > MaxRiders {
			return [][]byte{pack}
		}
		in.rest = in.rest[n:]
		rider.Period -= roster.Period(step) + 1
		rider.X, rider.Y, rider.Value = in.byte(), in.byte(), roster.Value(in.uint(2))
		all = append(all, binary.BigEndian.AppendUint64(rider.body(), in.uint(keys.TagSize)))
	}
	return all
}
