package disk

import (
	"cmp"
)

// Read shows the store as a Disk that must not be written to. If any read fails, so does
// Read, whatever use has made of it.
func (scan Scanner) Read(use func(Disk) error) error {
	d := &readOnly{scan: scan}
	err := use(d)
	return cmp.Or(d.failure, err)
}

type readOnly struct {
	scan    Scanner
	failure error
}

func (d *readOnly) Get(key []byte) (value []byte) {
	d.Scan(key, Delete(key).End, func(_, found []byte) bool {
		value = append([]byte{}, found...)
		return false
	})
	return value
}

func (d *readOnly) Scan(from, to []byte, visit func(key, value []byte) bool) {
	d.failure = cmp.Or(d.failure, d.scan(from, to, visit))
}

func (d *readOnly) Write(...Change)     { panic("a write to a store that is open for reading") }
func (d *readOnly) Sync(uint64)         {}
func (d *readOnly) Damaged(cause error) { panic(cause) }
