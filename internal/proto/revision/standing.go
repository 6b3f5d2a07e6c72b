package revision

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// A genuine revision can still be void, for one of two reasons: a restore left it
// behind, or its token had been ended elsewhere. It stays in the set and in the
// operator log, but only what it locks out counts, since losing that lets a thief in.

// Era tells a network from the one that it was restored from, and is 0 before any restore.
// It is the time of the restore in milliseconds, so it is also far above any generation
// that the lost network reached, of which the backup may know nothing.
type Era int

// After returns a generation above the given one, and above all of earlier eras.
func (e Era) After(generation int) int { return max(generation, int(e)) + 1 }

// leastEra is how far a restore raises the era when its clock is behind. No restore
// follows another sooner, and no process is rekeyed and moved so often.
const leastEra = 1000

// Restore begins an era.
type Restore struct {
	Era Era
	// Kept names the revisions that stood in the backup. Others of earlier eras are void.
	Kept []ID
	// Marked says that all the era's horizons name it. Earlier releases began eras in which they did not.
	Marked bool `cbor:",omitempty"`
	// Lacking has the subregions that the backup had no store for.
	Lacking []int `cbor:",omitempty"`
}

// PresentEra is for keys.Public.
func (b *Book) PresentEra() keys.Era {
	s := b.State()
	return keys.Era{Number: int(s.Era), Marked: s.MarkedEra != 0}
}

// NewRestore returns the change that begins a network from a backup with these revisions.
func NewRestore(s *State, now api.Time) Change {
	r := &Restore{Era: max(Era(now), s.Era+leastEra), Marked: true}
	for _, e := range s.entries {
		if s.standing[e.id] != nil {
			r.Kept = append(r.Kept, e.id)
		}
	}
	return Change{Restore: r}
}

// LastEra returns the era of the revisions in the caller's own file. It checks no signature.
func LastEra(kept []Signed) (era Era) {
	for _, s := range kept {
		var r Revision
		if codec.Decode(s.Body, &r) == nil && r.Change.Restore != nil {
			era = max(era, r.Change.Restore.Era)
		}
	}
	return era
}

// Restores returns those through which the network has come, the latest first. Each was made in the era of its backup.
func (s *State) Restores() (all []Restore) {
	for era := s.Era; era != 0; {
		i := slices.IndexFunc(s.entries, func(e entry) bool { return e.Change.Restore != nil && e.Change.Restore.Era == era && e.Era < era })
		if era = 0; i >= 0 {
			all, era = append(all, *s.entries[i].Change.Restore), s.entries[i].Era
		}
	}
	return all
}

// DescendsFrom reports whether the network has come through an era. Any other may be that of a copy for practice.
func (s *State) DescendsFrom(era Era) bool {
	return era == 0 || slices.ContainsFunc(s.Restores(), func(r Restore) bool { return r.Era == era })
}

// BackupDate is an operator's word on when the backup was made that an earlier release restored. It is a stored format.
type BackupDate struct {
	Era Era
	At  roster.Time
}

// BackupDate returns the last that has been given for the backup from which an era began, or 0.
func (s *State) BackupDate(era Era) (at roster.Time) {
	for _, e := range s.entries {
		if d := e.Change.BackupDate; d != nil && d.Era == era && s.standing[e.id] != nil {
			at = d.At
		}
	}
	return at
}

// Eras returns that of every restore so far, the latest first.
func (s *State) Eras() (all []Era) {
	for _, e := range s.entries {
		if e.Change.Restore != nil {
			all = append(all, e.Change.Restore.Era)
		}
	}
	slices.Sort(all)
	slices.Reverse(all)
	return all
}

// BackupLacks reports whether the backup from which an era began had nothing of one of a plan's subregions.
func (s *State) BackupLacks(era Era, plan *roster.Plan, subregion int) bool {
	count := plan.Origin().Subregions()
	for _, id := range s.editions {
		if e := s.standing[id]; e.Era < era && e.Change.Amend.Growth != nil {
			count += e.Change.Amend.Growth.Subregions
		}
	}
	return subregion >= count || slices.Contains(s.lacking[era], subregion)
}

// GaveOutAgain reports whether the id that a revocation names was given to a sensor of the plan in a later era than its own.
func (s *State) GaveOutAgain(plan *roster.Plan, revocation ID) bool {
	if s.standing[revocation] != nil {
		return false
	}
	r := s.entries[slices.IndexFunc(s.entries, func(e entry) bool { return e.id == revocation })]
	later := slices.IndexFunc(s.editions, func(id ID) bool { return s.standing[id].Era > r.Era })
	return later >= 0 && !plan.Origin().Under(s.Amendments[:later]).Exists(r.Change.RevokeSensor.Sensor)
}

// Bearer is the token that asked for a change.
type Bearer struct {
	Name string
	// Grant is the revision that added a named token, and Generation is that of a built-in one.
	Grant      ID
	Generation int
	// District is the token's, so that a shard which has yet to hear of the token still knows its limit.
	District roster.DistrictID `cbor:",omitzero" json:",omitzero"`
	// RootNumber is that of the root under which the token was made.
	RootNumber int `cbor:",omitzero" json:",omitzero"`
}

// clockSlack is more than two clocks that pass for right can differ by.
const clockSlack = 5 * time.Second

// lockOuts returns what counts of a void change.
func (c *Change) lockOuts() Change {
	only := Change{RevokeToken: c.RevokeToken, RevokeSensor: c.RevokeSensor, Replacement: c.Replacement}
	if c.Rekey != nil && c.Rekey.Key != nil { // and without its key, a survivor's batches could not be read
		only.Rekey = c.Rekey
	}
	return only
}

// endedNames returns the names of the tokens that a change revokes or rotates.
func (c *Change) endedNames() (names []string) {
	if c.RevokeToken != "" {
		names = append(names, c.RevokeToken)
	}
	for _, rotate := range c.Rotate {
		names = append(names, rotate.Name)
	}
	return names
}

// judge finds the era, and the revisions that stand.
func (s *State) judge() {
	var restore Restore
	for i, e := range s.entries {
		if r := e.Change.Restore; r != nil {
			if s.lacking[r.Era] = r.Lacking; r.Era > restore.Era {
				restore = *r
			}
		}
		if e.Change.Replacement != nil {
			s.replacements, s.RootNumber = append(s.replacements, &s.entries[i]), max(s.RootNumber, e.RootNumber)
		}
		s.noteDating(e.Change.Dating)
		for _, name := range e.Change.endedNames() {
			s.endings[name] = append(s.endings[name], &s.entries[i])
		}
	}
	if s.Era = restore.Era; restore.Marked {
		s.MarkedEra = s.Era
	}
	kept := make(map[ID]bool, len(restore.Kept))
	for _, id := range restore.Kept {
		kept[id] = true
	}
	// A token's grant comes before all that it asked for, so one pass follows a chain of tokens.
	for i, e := range s.entries {
		if kept[e.id] || e.Era == s.Era && s.Honours(e.Change.By, e.action().At) {
			s.standing[e.id] = &s.entries[i]
		}
	}
}

// Honours reports whether a change stands that a token asked for at that time, in this era.
// Without a token it does.
func (s *State) Honours(by *Bearer, at api.Time) bool {
	if by == nil {
		return true
	}
	if by.Grant != (ID{}) && s.standing[by.Grant] == nil {
		return false
	}
	// An ending that a survivor brings back does not undo what was confirmed since the restore.
	return !slices.ContainsFunc(s.endings[by.Name], func(e *entry) bool { return e.Era == s.Era && at > s.untilOf(e) && s.ends(e, *by) })
}

// Disowns reports whether a token had surely been ended when it acted, at that time of this era. An
// ending does not name the actions in office logs that its author knew of, so those get the benefit of the doubt.
func (s *State) Disowns(by Bearer, at api.Time) bool {
	at -= 2 * api.Time(clockSlack.Milliseconds())
	return s.outlivedRoot(by, at) || (by.Grant == ID{} || s.known[by.Grant]) && !s.Honours(&by, at)
}

// HasEnded reports whether a token is known to be good no longer. One that is newer than this state has not ended.
func (s *State) HasEnded(by Bearer) bool {
	if by.RootNumber != s.RootNumber {
		return by.RootNumber < s.RootNumber
	}
	if by.Grant == (ID{}) {
		return by.Generation < s.Rotated[by.Name].Generation
	}
	return s.known[by.Grant] && !s.good(by)
}

// good reports whether a token can be used now.
func (s *State) good(by Bearer) bool {
	if by.RootNumber != s.RootNumber {
		return false
	}
	if by.Grant == (ID{}) {
		return by.Generation == s.Rotated[by.Name].Generation
	}
	return s.standing[by.Grant] != nil && !slices.ContainsFunc(s.endings[by.Name], func(e *entry) bool { return s.ends(e, by) })
}

// ends reports whether a revision that ends tokens of this one's name ends this one.
func (s *State) ends(e *entry, by Bearer) bool {
	if e.RootNumber != by.RootNumber {
		return false
	}
	if grant := s.standing[by.Grant]; grant != nil {
		return e.Era > grant.Era || e.Era == grant.Era && e.Number >= grant.Number
	}
	return slices.ContainsFunc(e.Change.Rotate, func(r Rotate) bool { return r.Name == by.Name && r.Generation > by.Generation })
}

// until returns the Until of a revision that is about to be added. Whatever the clocks
// say, it spares all that the author knew. Of the rest, it spares what surely came first.
func (s *State) until(r *Revision) (until api.Time) {
	names := r.Change.endedNames()
	if names == nil {
		return 0
	}
	until = r.action().At - api.Time(clockSlack.Milliseconds())
	for _, e := range s.entries {
		if by := e.Change.By; by != nil && slices.Contains(names, by.Name) {
			until = max(until, e.action().At)
		}
	}
	return until
}
