package api

// Settings is what `levee settings set` and `levee grow` can change, as one control process runs with it.
type Settings struct {
	Control int `json:"control"`
	// Edition counts the changes so far. It is lower at a process that has yet to take up the last.
	Edition int `json:"edition"`

	Retention Duration  `json:"retention"`
	SealAfter Duration  `json:"seal_after"`
	Remind    Duration  `json:"remind"`
	Stretches Stretches `json:"stretches"`
	Districts Districts `json:"districts"`
	// Webhook says whether there is one. Its address may be a secret.
	Webhook bool `json:"webhook"`
	// DistrictWebhooks names the districts that have one of their own.
	DistrictWebhooks []string `json:"district_webhooks,omitempty"`

	// Subregions includes those that have yet to begin. Spares are each subregion's, and Replicas each shard's.
	Subregions int `json:"subregions"`
	Spares     int `json:"spares"`
	Replicas   int `json:"replicas"`
	// Breaks has the first subregion of each levee but the first. Nothing crosses from one levee to the next.
	Breaks []int `json:"breaks"`
	// Growth is oldest first.
	Growth []Growth `json:"growth"`
}

// Growth is some subregions or spares that were added, and their sensors.
type Growth struct {
	// From is when they begin.
	From       Time       `json:"from"`
	Subregions Subregions `json:"subregions"`
	// FirstSensor and LastSensor are the ids that were given out, to sensors and spares.
	FirstSensor int `json:"first_sensor"`
	LastSensor  int `json:"last_sensor"`
}
