// Package keys derives every node's keys from two secrets: the Authority's,
// which the control center holds, and the Root, which no process does. A captured
// sensor or storage node has its own keys and can derive no others.
package keys

import (
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Secret is a symmetric key or a seed.
type Secret [32]byte

// derive returns the secret that follows from this one for one purpose and index.
func (s Secret) derive(purpose string, index int) Secret {
	var tail [5]byte // a zero ends the purpose
	binary.BigEndian.PutUint32(tail[1:], uint32(index))
	return s.authenticate([]byte(purpose), tail[:])
}

func (s Secret) signer() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(s[:]) }

// Authority is the control center's secret.
type Authority struct {
	Secret Secret `json:"secret"`
	// Seed and Former are set once the root has been replaced: see Replaced.
	Seed   *Secret             `json:"seed,omitempty"`
	Former []ed25519.PublicKey `json:"former,omitempty"`
	cache  *cache
}

// Sensor is one sensor's keys.
type Sensor struct {
	// Own is shared with the control center alone.
	Own Secret `json:"own"`
	// Receipt has a key for each storage node that may acknowledge the sensor.
	Receipt map[int]Secret `json:"receipt"`
	// Stamps has the keys of its Stamper. They are derived on first use where there is a cache.
	Stamps []byte `json:"stamps,omitempty"`
	// Growth is the same for all the sensors of a process, so its keys have it once.
	Growth *Notices `json:"-"`
	// Rekeys is where the sensor keeps what it learns of them. It may be nil.
	Rekeys Rekeys `json:"-"`
	// derive stands in for Receipt where there is a cache.
	derive func(node int) Secret
	cache  *cache
}

func (s Sensor) receipt(node int) Secret {
	if s.derive != nil {
		return s.derive(node)
	}
	return s.Receipt[node]
}

// MAC returns the sensor's own key, prepared.
func (s Sensor) MAC() *MAC { return s.cache.mac(s.Own) }

// Storage is one storage node's keys.
type Storage struct {
	Signer ed25519.PrivateKey `json:"signer"`
	// Receipt is the secret from which the node derives the key that it shares with each sensor. A node
	// that has been rekeyed is given those keys ready made, in Pairs.
	Receipt Secret                     `json:"receipt"`
	Pairs   map[roster.SensorID]Secret `json:"pairs,omitempty"`
	cache   *cache
}

// Public is the keys that check signatures. Storage may list only the nodes
// that its holder deals with.
type Public struct {
	Authority ed25519.PublicKey `json:"authority"`
	// Former has the keys that signed for the Authority before its root was last replaced.
	Former []ed25519.PublicKey `json:"former,omitempty"`
	// Storage has each node's first key. Later, if set, gives those that it has had since, oldest first.
	Storage map[int]ed25519.PublicKey          `json:"storage"`
	Later   func(node int) []ed25519.PublicKey `json:"-"`
	// PresentEra may be nil in a network that is never restored.
	PresentEra func() Era `json:"-"`
}

// Of returns every key that a storage node has had, the present one last.
func (p *Public) Of(node int) []ed25519.PublicKey {
	all := []ed25519.PublicKey{p.Storage[node]}
	if p.Later != nil {
		all = append(all, p.Later(node)...)
	}
	return all
}

// Under returns a copy that has the first keys of the storage nodes that amendments have added, too.
func (p Public) Under(plan *roster.Plan) *Public {
	for _, a := range plan.Amendments() {
		if a.Keys != nil {
			p.Storage = maps.Clone(p.Storage)
			maps.Copy(p.Storage, a.Keys)
		}
	}
	return &p
}

// Key returns the public half of Signer.
func (a Authority) Key() ed25519.PublicKey { return publicOf(a.Signer()) }

// Signer returns the key that signs the control center's records and answers.
func (a Authority) Signer() ed25519.PrivateKey { return a.Present().derive("authority", 0).signer() }

// Storage returns the first keys of storage node n in a network of format 1,
// whose signing keys did not come from the Root.
func (a Authority) Storage(n int) Storage {
	return Storage{Signer: a.Secret.derive("storage", n).signer(), Receipt: a.receipts(n), cache: a.cache}
}

func (a Authority) receipts(n int) Secret { return a.Secret.derive("receipts", n) }

func (a Authority) own(id roster.SensorID) Secret { return a.Secret.derive("sensor", int(id)) }

func pairOf(receipts Secret, id roster.SensorID) Secret { return receipts.derive("pair", int(id)) }

// Sensor returns a sensor's keys.
func (a Authority) Sensor(plan *roster.Plan, id roster.SensorID) Sensor {
	if a.cache != nil {
		return a.Sparse(plan, id)
	}
	k := Sensor{Own: a.own(id), Receipt: map[int]Secret{}, Stamps: a.stampKeys(id)}
	for _, n := range acknowledgers(plan, id) {
		k.Receipt[n] = pairOf(a.receipts(n), id)
	}
	return k
}

// Sparse is Sensor with each key for receipts derived when it is needed. Most never are, and a map
// for each sensor is much of a simulation's memory. Without a cache it has no keys for stamps.
func (a Authority) Sparse(plan *roster.Plan, id roster.SensorID) Sensor {
	return Sensor{Own: a.own(id), cache: a.cache, derive: func(n int) (key Secret) {
		if slices.Contains(acknowledgers(plan, id), n) {
			key = pairOf(a.receipts(n), id)
		}
		return key
	}}
}

// acknowledgers returns the storage nodes that hold the subregions within a sensor's reach.
func acknowledgers(plan *roster.Plan, id roster.SensorID) []int {
	nodes := make([]int, 0, 8)
	for s := range plan.Territory(id).All {
		nodes = append(append(nodes, s), plan.Backups(s)...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Public returns the Authority's public key and those that Storage gives the nodes.
func (a Authority) Public(nodes roster.Span) *Public {
	return a.publicWith(nodes, func(n int) ed25519.PrivateKey { return a.Storage(n).Signer })
}

func (a Authority) publicWith(nodes roster.Span, signer func(n int) ed25519.PrivateKey) *Public {
	p := &Public{Authority: a.Key(), Former: a.Former, Storage: map[int]ed25519.PublicKey{}}
	for n := range nodes.All {
		p.Storage[n] = publicOf(signer(n))
	}
	return p
}

func publicOf(k ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(k[ed25519.SeedSize:])
}

// Ring returns the sensors' own keys.
func (a Authority) Ring() *Ring {
	if a.cache != nil && a.cache.of == a.Secret {
		return a.cache.own
	}
	return &Ring{derive: a.own}
}

// Ring returns the keys that the node shares with sensors, for receipts.
func (s Storage) Ring() *Ring {
	if s.Pairs != nil {
		return &Ring{derive: func(id roster.SensorID) Secret { return s.Pairs[id] }, cache: s.cache}
	}
	return &Ring{derive: func(id roster.SensorID) Secret { return pairOf(s.Receipt, id) }, cache: s.cache}
}
