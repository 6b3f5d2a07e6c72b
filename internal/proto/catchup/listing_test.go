package catchup

import (
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// manyChains returns two copies of a log that has more chains than a Holding names.
func manyChains(t *testing.T) (theirs *signedlog.Archive, source *Source) {
	theirs, source = open(t, disk.NewMemory()), &Source{Archive: open(t, disk.NewMemory())}
	for inc := range signedlog.Incarnation(40) {
		source.Archive.Add(theirs.Append(writer, inc, nil))
	}
	return theirs, source
}

func TestAFirstPageOfOneListingDoesNotStandForTheNext(t *testing.T) {
	for _, askedAgain := range []bool{false, true} {
		theirs, source := manyChains(t)
		source.Claim(Holding(theirs))
		late := Serve(theirs, *source.Pull(steady.Start))
		source.Claim(message.Holding{Vector: theirs.Vector(), Digest: new(theirs.Vector().Digest())})
		unnamed := theirs.Append(writer, 0, nil)
		for inc := range signedlog.Incarnation(20) {
			source.Archive.Add(theirs.Append(writer, 1+inc, nil))
		}
		if source.Claim(Holding(theirs)); askedAgain {
			source.Reset()
			source.Pull(steady.Start)
		}
		if source.Take(steady.Start, message.Storage, late, ignore); source.Matched() {
			t.Fatal("the peer is matched by a page from before its latest word")
		}
		source.Reset()
		if copyAll(t, source, theirs); !source.Archive.Has(unnamed.Head) {
			t.Error("the batch that only a listing shows was never fetched")
		}
	}
}

func TestWhatAListingShowedIsFetchedThoughItMustBeginAgain(t *testing.T) {
	theirs, source := manyChains(t)
	unnamed := theirs.Append(writer, 0, nil)
	for range 5 {
		var reply *message.Batches
		for range 2 { // the log moves on while each reply is on its way
			for inc := range signedlog.Incarnation(20) {
				source.Archive.Add(theirs.Append(writer, 1+inc, nil))
			}
			if source.Claim(Holding(theirs)); reply == nil {
				reply = Serve(theirs, *source.Pull(steady.Start))
			}
		}
		source.Take(steady.Start, message.Storage, reply, ignore)
	}
	if !source.Archive.Has(unnamed.Head) {
		t.Error("it only lists")
	}
}
