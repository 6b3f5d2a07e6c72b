package signedlog

import (
	"errors"
	"fmt"
	"slices"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// Withheld returns the entries of a primary's batch that its own statement
// should have answered with and did not. An honest node cannot be framed
// this way: it signs a statement only while it holds the log up to AsOf, and
// no one else can sign a batch for that position. The caller has checked both
// signatures, and has sorted the statement's rows.
func Withheld(plan *roster.Plan, b *Batch, s *Statement) (entries [][]byte) {
	if b.Log != (Log{Subregion: s.Node}) || s.Inquiry.Subregion != s.Node || !s.Inquiry.Spans(b.Head.Incarnation, b.Head.Seq) {
		return nil
	}
	for _, entry := range b.Entries {
		row, own := b.RowOf(plan, entry)
		if !own || !s.Inquiry.Wants(plan, row) || plan.TimeOf(row.Slot) <= s.Horizon {
			continue
		}
		if _, served := slices.BinarySearchFunc(s.Rows, row, CompareRows); !served {
			entries = append(entries, entry)
		}
	}
	return entries
}

// ProveWithheld checks, with public keys alone, that a primary signed for
// rows in a batch and then left them out of a statement. It returns the rows.
func ProveWithheld(plan *roster.Plan, public *keys.Public, batch, statement codec.Signed) ([]Row, error) {
	b, err := ParseBatch(batch)
	if err != nil || !b.Genuine(public) {
		return nil, errors.New("the batch is not signed by its subregion's storage node")
	}
	s, err := OpenStatement(statement, public)
	if err != nil {
		return nil, fmt.Errorf("the statement is not signed by the storage node it names: %w", err)
	}
	var rows []Row
	for _, entry := range Withheld(plan, b, s) {
		row, _ := b.RowOf(plan, entry)
		rows = append(rows, row)
	}
	if len(rows) == 0 {
		return nil, errors.New("the statement leaves out nothing that the batch holds")
	}
	return rows, nil
}
