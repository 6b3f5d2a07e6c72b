package api

// ByDistrict is the value of the parameter "by" that asks for the short form of a reply.
const ByDistrict = "district"

// MostUnwell is the most nodes that the short form of a Status lists.
const MostUnwell = 100

// DistrictStatus sums up those of a district's storage nodes that were asked about.
type DistrictStatus struct {
	// District is empty for the subregions that are in none.
	District string `json:"district"`
	// Subregions is in the form that the parameter of that name takes, such as "0-249".
	Subregions string `json:"subregions"`
	// Nodes counts them by state.
	Nodes map[string]int `json:"nodes"`
	// Unwell is the subregions whose nodes need attention, in the form of Subregions.
	Unwell string `json:"unwell,omitempty"`
}

// UsualGravest is how many alarms the short form of a list has, unless a limit is given.
const UsualGravest = 20

// DistrictAlarms counts a district's open alarms.
type DistrictAlarms struct {
	// District is empty for the subregions that are in none, and for the alarms about control processes.
	District string `json:"district"`
	// Subregions are those of its own that were asked about, and Affected those that an open alarm covers. Both are as in DistrictStatus.
	Subregions     string            `json:"subregions"`
	Affected       string            `json:"affected,omitempty"`
	Open           int               `json:"open"`
	Unacknowledged int               `json:"unacknowledged"`
	Kinds          map[AlarmKind]int `json:"kinds"`
}

// NeedsAttention reports whether anything is wrong with a node, in a network of so many subregions.
func (n *Node) NeedsAttention(subregions int) bool {
	return n.State != StateUp || n.Copies < min(3, subregions) || n.DiskLow() || n.Troubles != 0 || n.Dropped > 0
}

// NeedsAttention reports whether anything is wrong with a control process.
func (c *Control) NeedsAttention() bool {
	return c.State != ControlUp && c.State != ControlAsleep || c.Troubles != 0
}
