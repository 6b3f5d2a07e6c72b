package revision

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"iter"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// State is what a set of revisions puts in force. It is immutable.
type State struct {
	// Number is the highest, or 0 if there is none.
	Number uint64
	// Era is that of the latest restore.
	Era Era
	// MarkedEra is Era if that restore is Marked, and otherwise 0.
	MarkedEra Era
	// RootNumber is that of the latest replacement of the root, or 0.
	RootNumber int
	// Digest stands for the whole set.
	Digest ID
	// Actions are the revisions' entries in the operator log.
	Actions []api.Action
	// Tokens are the named ones that have not been ended. Some may have expired.
	Tokens map[TokenHash]Grant
	// Rotated has the built-in tokens that have been replaced, by name.
	Rotated map[string]Rotate
	// Placement is the changes to the machines.
	Placement Placement
	// Amendments are the changes to the plan, by edition and with none missing.
	Amendments []roster.Amendment
	// Settled counts those of them that no other can replace.
	Settled int

	entries []entry
	known   map[ID]bool
	// editions names the revisions that have the Amendments.
	editions []ID
	// undecided and undecidedFrom are what Undecided returns.
	undecided     ID
	undecidedFrom roster.Period
	// standing has the revisions that are not void, and endings those that revoke or rotate each name.
	standing map[ID]*entry
	endings  map[string][]*entry
	datings  map[ID]api.Time
	// replacements has those of the root.
	replacements []*entry
	rekeys       map[Process]int
	// reissued has the era in which each process was last rekeyed or moved.
	reissued map[Process]Era
	// keys has what each storage node has been given since its first, oldest first. lockedOut is what KeysLockedOut returns.
	keys      map[int][]ed25519.PublicKey
	lockedOut map[int]int
	pins      map[int][]Pin
	// onStandby says, by shard, whether its standby is awake.
	onStandby map[int]bool
	// lacking is that of each era's Restore.
	lacking map[Era][]int
	// spent has the actions that added each token that has since been ended.
	spent map[Token][]api.Action
}

// Grant is a named token, with the revision that added it.
type Grant struct {
	Token
	Added api.Action
	// Bearer stands for it in the changes that it asks for.
	Bearer Bearer
}

func newState(entries []entry) *State {
	slices.SortFunc(entries, compareEntries)
	s := &State{entries: entries, known: map[ID]bool{}, Tokens: map[TokenHash]Grant{}, Rotated: map[string]Rotate{},
		standing: map[ID]*entry{}, endings: map[string][]*entry{}, spent: map[Token][]api.Action{}, datings: map[ID]api.Time{},
		rekeys: map[Process]int{}, reissued: map[Process]Era{}, keys: map[int][]ed25519.PublicKey{}, lockedOut: map[int]int{}, pins: map[int][]Pin{}, lacking: map[Era][]int{}}
	s.judge()
	s.orderAmendments()
	s.findUndecided()
	digest := sha256.New()
	var rekeys []entry
	for _, e := range entries {
		digest.Write(e.id[:])
		s.known[e.id] = true
		s.Number = e.Number
		if e.Action != nil {
			s.Actions = append(s.Actions, e.action())
		}
		if s.standing[e.id] == nil || s.displaced(e) {
			e.Change = e.Change.lockOuts()
		}
		s.apply(e)
		if e.Change.Rekey != nil || e.Change.Replacement != nil {
			rekeys = append(rekeys, e)
		}
	}
	s.applyRekeys(rekeys)
	copy(s.Digest[:], digest.Sum(nil))
	return s
}

// apply is called for each revision, in order.
func (s *State) apply(r entry) {
	c := &r.Change
	if k := c.Rekey; k != nil {
		s.reissued[k.Who] = max(s.reissued[k.Who], r.Era)
	}
	for _, rotate := range c.Rotate {
		if r.RootNumber == s.RootNumber && rotate.Generation > s.Rotated[rotate.Name].Generation {
			s.Rotated[rotate.Name] = rotate
		}
	}
	if c.Place != nil {
		s.Placement.add(*c.Place)
		for _, seat := range c.Place.Seats {
			s.reissued[seat.Who] = max(s.reissued[seat.Who], r.Era)
		}
	}
	if c.Standby != nil {
		s.applyStandby(c.Standby)
	}
	if c.Pin != nil {
		s.pins[c.Pin.Subregion] = append(s.pins[c.Pin.Subregion], *c.Pin)
	}
	if t := c.addedToken(); t != nil {
		// A second try of one request may have been taken by a process that had not heard of the ending.
		if bearer := (Bearer{Name: t.Name, Grant: r.id, District: t.District, RootNumber: r.RootNumber}); s.good(bearer) && !slices.ContainsFunc(s.spent[*t], r.action().Repeats) {
			s.Tokens[t.Hash] = Grant{*t, r.action(), bearer}
		} else {
			s.spent[*t] = append(s.spent[*t], r.action())
		}
	}
}

// Revives reports whether adding a token would bring back one that has been ended, and may be a repeat of the request that added it.
func (s *State) Revives(t Token, a api.Action) bool {
	return slices.ContainsFunc(s.spent[t], func(added api.Action) bool { return a.RequestID == "" || a.RequestID == added.RequestID })
}

// applyRekeys goes by generation, since the numbers of two eras say nothing of each other. The keys
// that come with a root go before those of the rekeys under it.
func (s *State) applyRekeys(rekeys []entry) {
	generation := func(e entry) int {
		if e.Change.Replacement != nil {
			return 0
		}
		return e.Change.Rekey.Generation
	}
	slices.SortStableFunc(rekeys, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.RootNumber, b.RootNumber), cmp.Compare(generation(a), generation(b)))
	})
	for _, e := range rekeys {
		if r := e.Change.Replacement; r != nil {
			for node, key := range r.Storage {
				s.keys[node] = append(s.keys[node], key)
			}
		} else if k := e.Change.Rekey; k.Generation > s.rekeys[k.Who] {
			s.rekeys[k.Who] = k.Generation
			if k.Key != nil {
				s.keys[k.Who.Index] = append(s.keys[k.Who.Index], k.Key)
				s.lockedOut[k.Who.Index] = len(s.keys[k.Who.Index])
			}
		}
	}
}

// Revocations yields those of sensors, in order.
func (s *State) Revocations() iter.Seq2[ID, Revocation] {
	return func(yield func(ID, Revocation) bool) {
		for _, e := range s.entries {
			if r := e.Change.RevokeSensor; r != nil && !yield(e.id, *r) {
				return
			}
		}
	}
}

// IssuedAt returns when a rekey gave a storage node this key, or 0 if none did.
func (s *State) IssuedAt(key ed25519.PublicKey) api.Time {
	for _, e := range s.entries {
		if k := e.Change.Rekey; k != nil && k.Key.Equal(key) && e.Action != nil {
			return e.Action.At
		}
	}
	return 0
}

// EverSeated returns the machine of each seat that a revision has given a process.
func (s *State) EverSeated(who Process) (machines []string) {
	for _, e := range s.entries {
		if place := e.Change.Place; place != nil {
			if seat, ok := place.Seats[who.String()]; ok {
				machines = append(machines, seat.Machine)
			}
		}
	}
	return machines
}

// Signed returns the revisions, in order.
func (s *State) Signed() []Signed {
	all := make([]Signed, len(s.entries))
	for i, e := range s.entries {
		all[i] = e.signed
	}
	return all
}

// Rekeys returns how often a process has been rekeyed, which is the generation of a storage node's signing key.
func (s *State) Rekeys(who Process) int { return s.rekeys[who] }

// Generation returns the least that a process's certificate may have. Each rekey or move
// raises it by one, and the first since a restore takes it past all that the lost network gave out.
func (s *State) Generation(who Process) int {
	era, reissued := s.reissued[who]
	if !reissued {
		return 0
	}
	return int(era) + s.rekeys[who] + s.Placement.Seats[who.String()].Moves
}

// Epoch rises with each restore, and whenever a process of a role is rekeyed or moved.
func (s *State) Epoch(role string) int {
	epoch := int(s.Era)
	for who, era := range s.reissued {
		if who.Role == role {
			epoch += s.Generation(who) - int(era)
		}
	}
	return epoch
}

// Generations yields each process that has been rekeyed or moved.
func (s *State) Generations() iter.Seq2[Process, int] {
	all := make(map[Process]int, len(s.reissued))
	for who := range s.reissued {
		all[who] = s.Generation(who)
	}
	return maps.All(all)
}

// LaterKeys returns the keys that a storage node has had since its first, oldest first.
func (s *State) LaterKeys(node int) []ed25519.PublicKey { return s.keys[node] }

// KeysLockedOut counts a storage node's keys from before its last rekey, its first included. Batches under those count only within pins.
// A replacement of the root locks none out so, since its thief has the sensors' keys, and needs no node's to forge a reading.
func (s *State) KeysLockedOut(node int) int { return s.lockedOut[node] }

// Pinned returns the pinned heads of a subregion's log.
func (s *State) Pinned(subregion int) signedlog.Vector {
	var heads []signedlog.Head
	for _, p := range s.pins[subregion] {
		heads = append(heads, p.Heads...)
	}
	return signedlog.Ordered(heads)
}

// Accounted reports whether all that a backup took from a storage node, before that generation, is pinned.
func (s *State) Accounted(subregion, generation, backup int) bool {
	return slices.ContainsFunc(s.pins[subregion], func(p Pin) bool { return p.Generation >= generation && slices.Contains(p.Backups, backup) })
}
