package kept

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
)

// Store is the kept answers on a control process's disk. It has nothing in memory, and never deletes.
// Only Put needs the lock under which the disk is written.
type Store struct{ Disk disk.Disk }

// The first two tables are by id, so they grow at their ends and a backup need add only those.
const (
	entryTable = "Ve/"
	bodyTable  = "Vb/"
	// digestTable has, after a length and a prefix of ids, the XOR of the digests of all the entries with that prefix.
	digestTable = "Vd/"
)

// prefixLengths are those of an id's year, month, day, hour and minute.
var prefixLengths = []int{4, 6, 8, 11, 13}

// entry is a byte that says whether the store has the body, and then the signed head. It is a stored format.
type entry []byte

func (e entry) kept() api.Kept { return openHead(codec.Signed(e[1:]), e[0] == 1).Kept }

func (e entry) digest() []byte {
	sum := sha256.Sum256(e)
	return sum[:16]
}

func digestKey(length int, prefix string) []byte {
	return append(append([]byte(digestTable), byte(length)), prefix...)
}

func (s Store) entry(id string) entry { return s.Disk.Get([]byte(entryTable + id)) }

// Put stores a checked record, and reports whether it was better than what the store had.
func (s Store) Put(r Record) bool {
	id, fresh := r.Open().Kept.ID, append(entry{byte(min(len(r.Body), 1))}, r.Head...)
	old := s.entry(id)
	if !fresh.beats(old) {
		return false
	}
	changes := []disk.Change{{Key: []byte(entryTable + id), Value: fresh}}
	if len(r.Body) > 0 {
		changes = append(changes, disk.Change{Key: []byte(bodyTable + id), Value: r.Body})
	}
	difference := fresh.digest()
	if old != nil {
		subtle.XORBytes(difference, difference, old.digest())
	}
	for _, length := range prefixLengths {
		key, sum := digestKey(length, id[:length]), slices.Clone(difference)
		subtle.XORBytes(sum, sum, s.Disk.Get(key))
		changes = append(changes, disk.Change{Key: key, Value: sum})
	}
	s.Disk.Write(changes...)
	return true
}

// Describe returns what the store has under an id. If that is nothing, the state is missing.
func (s Store) Describe(id string) api.Kept {
	if e := s.entry(id); e != nil {
		return e.kept()
	}
	return api.Kept{ID: id, State: api.KeptMissing}
}

// Summaries returns the ids of the answers that had entries, of which the store has only the head.
func (s Store) Summaries() (ids []string) {
	s.Disk.Scan([]byte(entryTable), disk.End([]byte(entryTable)), func(key, e []byte) bool {
		if e[0] == 0 && entry(e).kept().State == api.KeptSummary {
			ids = append(ids, string(key[len(entryTable):]))
		}
		return true
	})
	return ids
}

// Get returns the record of an id.
func (s Store) Get(id string) (r Record, found bool) {
	e := s.entry(id)
	if e == nil {
		return r, false
	}
	if r.Head = codec.Signed(e[1:]); e[0] == 1 {
		if r.Body = s.Disk.Get([]byte(bodyTable + id)); !bytes.Equal(e, s.entry(id)) {
			return s.Get(id) // a better one came between the two reads
		}
	}
	return r, true
}

// Every gives each record with entries to take, unchecked, from a store that may be damaged. It goes on after a failure, and returns one.
func Every(scan disk.Scanner, take func(Record) error) (failure error) {
	heads := map[string]codec.Signed{}
	damage := scan([]byte(entryTable), disk.End([]byte(entryTable)), func(key, e []byte) bool {
		heads[string(key[len(entryTable):])] = slices.Clone(e[1:])
		return true
	})
	more := scan([]byte(bodyTable), disk.End([]byte(bodyTable)), func(key, body []byte) bool {
		failure = cmp.Or(failure, take(Record{heads[string(key[len(bodyTable):])], slices.Clone(body)}))
		return true
	})
	return cmp.Or(damage, more, failure)
}

// Digests has one for each of some prefixes or ids.
type Digests map[string][]byte

// Under returns the digests one level below a prefix. Below "" are the years, and below a minute its ids.
func (s Store) Under(prefix string) Digests {
	from, level := []byte(entryTable+prefix), slices.IndexFunc(prefixLengths, func(n int) bool { return n > len(prefix) })
	if level >= 0 {
		from = digestKey(prefixLengths[level], prefix)
	}
	found := Digests{}
	s.Disk.Scan(from, disk.End(from), func(key, value []byte) bool {
		if level < 0 {
			value = entry(value).digest()
		}
		found[string(key[len(from)-len(prefix):])] = slices.Clone(value)
		return true
	})
	return found
}

// Listing gives a store's Under of several prefixes together.
type Listing func(prefixes []string) (Digests, error)

// List is the store's Listing.
func (s Store) List(prefixes []string) (Digests, error) {
	all := Digests{}
	for _, prefix := range prefixes {
		maps.Copy(all, s.Under(prefix))
	}
	return all, nil
}

// Compare is the function Compare for this store and another.
func (s Store) Compare(other Listing, fetch func(ids []string) error) error {
	return Compare(s.List, other, fetch)
}

// Compare calls fetch with the ids for which another store has something else than one's own, the newest first.
// The work follows the differences, and not the stores' age.
func Compare(own, other Listing, fetch func(ids []string) error) error {
	const atOnce = 32
	var descend func(prefixes []string) error
	descend = func(prefixes []string) error {
		theirs, err := other(prefixes)
		if err != nil || len(theirs) == 0 {
			return err
		}
		ours, err := own(prefixes)
		if err != nil {
			return err
		}
		maps.DeleteFunc(theirs, func(name string, digest []byte) bool { return bytes.Equal(ours[name], digest) })
		next, names := descend, slices.Sorted(maps.Keys(theirs))
		if len(prefixes[0]) >= slices.Max(prefixLengths) {
			next = fetch
		}
		slices.Reverse(names)
		for some := range slices.Chunk(names, atOnce) {
			if err := next(some); err != nil {
				return err
			}
		}
		return nil
	}
	return descend([]string{""})
}
