package signedlog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"sort"
)

// Head names one batch of one incarnation's chain. Batches count from 1.
type Head struct {
	_           struct{} `cbor:",toarray"`
	Incarnation Incarnation
	Seq         uint64
	Hash        Hash
}

// CompareHeads orders heads by chain, number and hash, so a parent comes before its children.
func CompareHeads(a, b Head) int {
	if order := cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Seq, b.Seq)); order != 0 {
		return order
	}
	return bytes.Compare(a.Hash[:], b.Hash[:])
}

// Vector is a position in a log: the tip of every branch, in the order of
// CompareHeads. A chain has one branch unless its writer cheated. A Vector is immutable.
type Vector []Head

// Ordered returns a peer's heads as a Vector, whatever their order.
func Ordered(heads []Head) Vector {
	v := slices.Clone(heads)
	slices.SortFunc(v, CompareHeads)
	return slices.Compact(v)
}

// bounds returns where a chain's tips are, or would be.
func (v Vector) bounds(inc Incarnation) (first, end int) {
	first = sort.Search(len(v), func(i int) bool { return v[i].Incarnation >= inc })
	return first, first + sort.Search(len(v)-first, func(i int) bool { return v[first+i].Incarnation != inc })
}

// Tips returns the tips of one chain's branches.
func (v Vector) Tips(inc Incarnation) Vector {
	first, end := v.bounds(inc)
	return v[first:end:end]
}

// Of returns the highest tip of one chain, which has Seq 0 if the chain is absent.
func (v Vector) Of(inc Incarnation) Head {
	if tips := v.Tips(inc); len(tips) > 0 {
		return tips[len(tips)-1]
	}
	return Head{Incarnation: inc}
}

// Highest returns the highest tip of each chain.
func (v Vector) Highest() Vector {
	highest := make(Vector, 0, len(v))
	for i, h := range v {
		if i+1 == len(v) || v[i+1].Incarnation != h.Incarnation {
			highest = append(highest, h)
		}
	}
	return highest
}

// Forked reports whether a chain has rival branches.
func (v Vector) Forked(inc Incarnation) bool { return len(v.Tips(inc)) > 1 }

// Contains reports whether h is one of the tips.
func (v Vector) Contains(h Head) bool {
	_, found := slices.BinarySearchFunc(v, h, CompareHeads)
	return found
}

// Covers reports whether v is numbered at or past o in every chain. It does
// not tell branches apart: see Archive.Includes.
func (v Vector) Covers(o Vector) bool {
	return !slices.ContainsFunc(o, func(h Head) bool { return v.Of(h.Incarnation).Seq < h.Seq })
}

// With returns v with these as the only tips of their chain.
func (v Vector) With(tips ...Head) Vector {
	first, end := v.bounds(tips[0].Incarnation)
	return slices.Concat(v[:first], tips, v[end:])
}

// Digest returns a hash of the whole Vector.
func (v Vector) Digest() Hash {
	sum := sha256.New()
	for i := range v {
		sum.Write(v[i].Hash[:])
	}
	return Hash(sum.Sum(nil))
}
