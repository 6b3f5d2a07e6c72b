package api

// Vitals are what a storage or control process last said of itself. They are
// zero until it has been heard.
type Vitals struct {
	// Version is that of its levee binary.
	Version string `json:"version"`
	// DiskFree and DiskSize are in bytes, for the file system that holds its store.
	DiskFree int64 `json:"disk_free_bytes"`
	DiskSize int64 `json:"disk_size_bytes"`
	// DamagedStores counts those that it has set aside, and nobody has removed.
	DamagedStores int `json:"damaged_stores"`
	// SalvageFile says that an upgrade has left one on a storage node's machine, and nobody has removed it.
	SalvageFile bool `json:"salvage_file,omitempty"`
	// Troubles are the things outside it that fail.
	Troubles Troubles `json:"troubles,omitempty"`
	// BackhaulSent and BackhaulReceived are a storage node's IP bytes since it
	// started, with headers and handshakes. A control process has none.
	BackhaulSent     int64 `json:"backhaul_sent_bytes,omitempty"`
	BackhaulReceived int64 `json:"backhaul_received_bytes,omitempty"`
}

// DiskReserve returns the free bytes below which the disk counts as nearly
// full: a tenth of it, but 256 MiB to 10 GiB, and at most half.
func (v Vitals) DiskReserve() int64 { return min(max(v.DiskSize/10, 256<<20), 10<<30, v.DiskSize/2) }

// DiskLow reports whether the disk is nearly full.
func (v Vitals) DiskLow() bool { return v.DiskFree < v.DiskReserve() }
