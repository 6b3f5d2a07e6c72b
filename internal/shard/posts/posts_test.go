package posts

import (
	"testing"

	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/parttest"
)

func post(p *parttest.Process, chain signedlog.Incarnation, second int64) *signedlog.Batch {
	runs := []instrument.Run{{Key: 1, Readings: instrument.Pack([]instrument.Reading{{Second: second, Value: 2.5}})}}
	return p.Sub.Office.Append(p.Signer, chain, [][]byte{codec.Encode(office.Record{Posted: runs})})
}

func TestAStartReadsOnlyThePostsThatAreNotInTheTable(t *testing.T) {
	p := parttest.New(t)
	d := New(p.Env, p.Office, nil)
	for second := range int64(100) {
		d.Apply(p.Sub, post(p, d.postChain, second))
	}
	unread := post(p, d.postChain, 100)
	p.Crash()
	read := 0
	for b := range p.Sub.Office.Since(New(p.Env, p.Office, nil).PassOver(p.Sub, nil)) {
		if read++; b.Head != unread.Head {
			t.Errorf("it reads batch %d again", b.Head.Seq)
		}
	}
	if read != 1 {
		t.Errorf("it reads %d batches", read)
	}
}

func TestACopyThatObeysAHorizonKnowsThatItLacksThePacks(t *testing.T) {
	packer, late := parttest.New(t), parttest.New(t)
	postChain, packChain := packer.Incarnation.BulkChains()
	deleted, pack := post(packer, postChain, 1), post(packer, packChain, 1)
	packer.Sub.Office.Expire(signedlog.Horizon{Log: deleted.Log, Floor: signedlog.Vector{deleted.Head}, Packs: signedlog.Vector{pack.Head}}.Sign(packer.Signer))

	// Any later horizon repeats that floor, such as one for the entries of segments.
	late.Sub.Office.Expire(packer.Sub.Office.Grant(0, nil, 0)[0].Sign(packer.Signer))
	late.Crash()
	if !late.Sub.Office.Has(deleted.Head) || !LacksPacks(late.Sub) || LacksPacks(packer.Sub) {
		t.Fatal("a copy that never had the post takes its log for whole")
	}
	if late.Sub.Office.Add(pack); LacksPacks(late.Sub) {
		t.Error("it still lacks a pack")
	}
}
