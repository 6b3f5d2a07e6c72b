package deploy

import (
	"crypto/ed25519"
	"errors"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// issuer is all that every process's keys are made from.
type issuer struct {
	authority keys.Authority
	operator  Operator
	root      keys.Root
	book      *revision.Book
	// public has every storage node's first key.
	public *keys.Public
}

// issuer refuses damaged revisions, since it would then hand out keys that have been replaced.
func (d *Directory) issuer() (issuer, error) {
	if exists(d.File(newRootFile)) {
		return issuer{}, errors.New("the root was being replaced here: give 'levee replace-root' again")
	}
	var damage error
	i, err := d.issuerTelling(func(err error) { damage = err })
	return i, errors.Join(err, damage)
}

// issuerTelling has trouble told if the revisions cannot be read or kept.
func (d *Directory) issuerTelling(trouble func(error)) (issuer, error) {
	o, err := d.Operator()
	if err != nil {
		return issuer{}, err
	}
	authority, err := d.Authority()
	if err != nil {
		return issuer{}, err
	}
	return d.newIssuer(authority, o, trouble)
}

func (d *Directory) newIssuer(authority keys.Authority, o Operator, trouble func(error)) (i issuer, err error) {
	i = issuer{authority: authority, operator: o, root: o.root()}
	switch all := (roster.Span{Last: d.Plan.Subregions() - 1}); {
	case o.First != nil:
		i.public = o.public(authority).Under(d.Plan)
	case d.manifest.RootKeys:
		i.public = i.root.Public(authority, all)
	default:
		i.public = authority.Public(all)
	}
	signers, err := signersOf(transport.Identity(o.CA), authority.Key(), authority.Former)
	i.book = openBook(d.File(revisionsFile), signers, trouble)
	return i, err
}

// PublicKeys returns those that check every log, under the directory's revisions and some more.
func (d *Directory) PublicKeys(more []revision.Signed) (*keys.Public, error) {
	from, err := d.issuer()
	if err != nil {
		return nil, err
	}
	public := from.public.Under(d.Plan)
	public.Later = from.book.Signers.StateOf(append(from.book.State().Signed(), more...)).LaterKeys
	return public, nil
}

// FirstKeys returns the keys that the storage nodes had when the network began, by index, and their public halves.
func (d *Directory) FirstKeys() (all []keys.Storage, _ *keys.Public, err error) {
	from, err := d.issuer()
	for n := 0; err == nil && n < d.Plan.Subregions(); n++ {
		all = append(all, d.storageKeys(from, n, 0))
	}
	return all, from.public, err
}

func (d *Directory) storageKeys(from issuer, n, generation int) keys.Storage {
	if generation == 0 && !d.manifest.RootKeys && from.operator.First == nil {
		return from.authority.Storage(n)
	}
	return from.root.Storage(from.authority, d.Plan, n, generation)
}

// keysOf makes a process's keys of the present generation.
func (d *Directory) keysOf(who message.Addr, from issuer) (k Keys, err error) {
	state, ca := from.book.State(), from.operator.CA
	k.Generation = state.Generation(who.Process())
	shown := k.Generation
	if InCenter(who.Role) { // running nodes may have met such a certificate, and refuse a lower one
		shown = max(shown, int(d.Era()))
	}
	k.Identity, err = ca.Reissue(who, shown)
	if err != nil {
		return k, err
	}
	switch who.Role {
	case message.Storage:
		k.Storage, k.Revisions = new(d.storageKeys(from, who.Index, state.Rekeys(who.Process()))), state.Signed()
		k.Public = &keys.Public{Authority: from.public.Authority, Former: from.public.Former, Storage: map[int]ed25519.PublicKey{}}
		for n := range d.Plan.Widen(d.Served(who), 2*roster.StorageReach).All {
			k.Public.Storage[n] = from.public.Storage[n]
		}
	case message.Sensors:
		k.Sensors, k.Growth = map[roster.SensorID]keys.Sensor{}, from.authority.Notices(d.Plan.Growth[:d.manifest.Keyed])
		for _, id := range d.SensorsOf(who.Index) {
			if len(d.Plan.Knowing(id).Growth) > d.manifest.Keyed {
				continue
			}
			own := from.authority.Sensor(d.Plan, id)
			if !d.manifest.StampKeys {
				own.Stamps = nil
			}
			k.Sensors[id] = own
		}
	case message.Radio:
		if d.manifest.Record {
			k.Observer = &from.authority
		}
	case message.Control, message.Gateway:
		k.Authority, k.Public, k.Access, k.Revisions = &from.authority, from.public, &from.operator.Access, state.Signed()
		if d.Spread() {
			h, _ := d.locate(who)
			k.API = new(transport.Identity)
			*k.API, err = ca.ReissueServer(k.Generation, h.Address, h.Name, "localhost", "127.0.0.1")
		}
	}
	return k, err
}
