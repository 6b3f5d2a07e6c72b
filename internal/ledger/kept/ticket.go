package kept

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

// A ticket is an answer that was served, packed and signed, which its reader holds until a note is to keep it.
// So any process can keep that very answer at any later time, and none has to remember what it served.

const (
	// ticketKind differs from every other that the Authority signs.
	ticketKind = 'T'
	// MaxTicket bounds a ticket's text. Beside the packed answer, it has room for a query with long lists.
	MaxTicket = 2 * MaxSize
)

// Served is the answer in a ticket that has been checked.
type Served struct {
	head ticketHead
	body []byte
}

// Query returns the answer's question, in its URL form.
func (s Served) Query() string { return s.head.Kept.Query }

// ticketHead is what the Authority signs of a ticket.
type ticketHead struct {
	// Era tells a network from its restored copies, which have the same key.
	Era  uint64   `cbor:"1,keyasint"`
	Kept api.Kept `cbor:"2,keyasint"`
	// Body is the SHA-256 of the packed answer.
	Body []byte `cbor:"3,keyasint"`
}

// Ticket returns what goes with a concluded answer that is about to be served. The query is in its URL form.
func (s Signer) Ticket(era uint64, query string, now api.Time, a *api.Answer) api.Keepable {
	h := ticketHead{Era: era, Kept: api.Kept{Query: query, Taken: now, Control: &s.Control, Served: true}}
	body, err := packAndDescribe(a, &h.Kept)
	if err != nil {
		return api.Keepable{Reason: err.Error()}
	}
	sum := sha256.Sum256(body)
	h.Body = sum[:]
	ticket := codec.Encode(Record{Head: codec.Sign(s.Key, ticketKind, h), Body: body})
	return api.Keepable{Ticket: base64.RawURLEncoding.EncodeToString(ticket), LeftOut: h.Kept.LeftOut}
}

// OpenTicket returns the answer in a client's ticket, if a process of this network and era served it.
func OpenTicket(ticket string, authority ed25519.PublicKey, era uint64) (Served, error) {
	var r Record
	raw, err := base64.RawURLEncoding.DecodeString(ticket)
	if err != nil || codec.Decode(raw, &r) != nil {
		return Served{}, errors.New("it is cut off, or is no ticket: give keepable.ticket just as it came with the answer")
	}
	var h ticketHead
	sum := sha256.Sum256(r.Body)
	switch {
	case !r.Head.By(authority) || r.Head.Peek(ticketKind, &h) != nil || !bytes.Equal(sum[:], h.Body):
		return Served{}, errors.New("this network did not serve that answer, or the ticket was changed, so it cannot be kept")
	case h.Era != era:
		return Served{}, errors.New("that answer was served by a restored copy of this network, or before its restore, so it cannot be kept")
	}
	return Served{head: h, body: r.Body}, nil
}

// Served returns the record that keeps a served answer with an action, which has its id.
func (s Signer) Served(a api.Action, answer Served) Record {
	h := Head{Action: a, Kept: answer.head.Kept, Body: answer.head.Body}
	h.Kept.ID = a.Kept
	return Record{Head: codec.Sign(s.Key, kind, h), Body: answer.body}
}
