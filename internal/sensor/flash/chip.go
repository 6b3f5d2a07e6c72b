package flash

// Sizes in bytes. A page is what can be erased at once.
const (
	Size     = 512 << 10
	PageSize = 256
	// PageData is what a page holds. Its driver has the rest.
	PageData = PageSize - 8
)

// Page names a page that is in use.
type Page uint16

// Chip is a sensor's flash, with its driver. A call takes effect whole or not at all, and before it returns.
type Chip interface {
	// Used returns the pages in use, in any order.
	Used() []Page
	// Blank returns how many others there are.
	Blank() int
	// Begin takes one of those, which is all zeros, and writes its first bytes.
	Begin(data []byte) Page
	// Write may only set bits.
	Write(p Page, offset int, data []byte)
	Read(p Page) [PageData]byte
	Erase(p Page)
}
