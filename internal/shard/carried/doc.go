// Package carried takes the digests that sensors have carried along the levee, past a storage node that is out.
// It enters them in the ledger, keeps them on the disk, and passes them on to the other control processes.
// It also takes the rolls that come the same way, and say which sensors their neighbours have heard.
//
// # What a carried digest counts for
//
// A carried digest only adds. It earns no receipt and accounts for no slot, so it never makes a part complete: for a
// query outside its band, the slot is still silent. If it disagrees with another version of its slot, the part is
// suspect. A proof holds the digests, and the verifier checks their tags.
package carried
