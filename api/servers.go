package api

// Servers is the reply of /v1/servers: the base URL of each process that has the API. Any of them takes any request,
// but one about a shard or two side by side is served soonest by the first of those, and a wider read by a gateway.
type Servers struct {
	// Control has Replicas for each shard in turn, and a shard has ShardSize subregions.
	Control   []string `json:"control"`
	ShardSize int      `json:"shard_size"`
	Replicas  int      `json:"replicas"`
	// Standbys is by shard, and Gateways by number. Either may be empty.
	Standbys []string `json:"standbys"`
	Gateways []string `json:"gateways"`
}

// Gateway is a gateway as another process sees it. Reason explains any state but up.
type Gateway struct {
	Gateway int          `json:"gateway"`
	URL     string       `json:"url"`
	State   ControlState `json:"state"`
	Reason  string       `json:"reason,omitempty"`
}
