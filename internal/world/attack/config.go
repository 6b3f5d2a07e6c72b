package attack

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Kind names what an attacker does.
type Kind string

// What captured relays do to other sensors' reports.
const (
	// Masking drops alarming readings, their resends and their digests.
	Masking Kind = "masking"
	// MaskAndLie is Masking by relays that are picked again as they move, and that
	// claim in their notes to have passed on what they dropped.
	MaskAndLie Kind = "mask-and-lie"
	// MaskQuietly roves and lies too. It knows every true value and the detector's
	// rules, and drops as many of the worst readings as it can without an alarm.
	MaskQuietly Kind = "mask-quietly"
	// MaskByHolding is after the same reports as Masking, but passes each on after Config.Hold.
	MaskByHolding Kind = "mask-by-holding"
	// HoldAndLie holds them too. Its relays rove, and claim in their notes to have passed them on at once.
	HoldAndLie Kind = "hold-and-lie"
	// DropAlarming drops alarming readings and their resends, and no digests.
	DropAlarming Kind = "drop-alarming"
	// DropVictim drops the readings of one chosen sensor.
	DropVictim Kind = "drop-victim"
	// DropInBadWeather drops alarming readings only while its own link is losing frames.
	DropInBadWeather Kind = "drop-in-bad-weather"
	// DropInTurns lets one captured relay at a time drop alarming readings.
	DropInTurns Kind = "drop-in-turns"
	// DropAndVouch drops alarming readings, and swears that it handed those that
	// went by other paths to its accomplices.
	DropAndVouch Kind = "drop-and-vouch"
	// DropBlind drops reports whatever their value.
	DropBlind Kind = "drop-blind"
	// AlterDigests changes the readings and witness records that pass through it.
	AlterDigests Kind = "alter-digests"
	// AttractRoutes claims a perfect route, and drops the alarming readings that it wins.
	AttractRoutes Kind = "attract-routes"
)

// What captured sensors say.
const (
	// InventDigests witnesses readings that nobody took.
	InventDigests Kind = "invent-digests"
	// SpoilAggregates hands its neighbours digests with bad tags.
	SpoilAggregates Kind = "spoil-aggregates"
	// Contradict gives two versions of each of its own readings.
	Contradict Kind = "contradict"
	// SpoofReports sends reports in other sensors' names, ahead of the real ones.
	SpoofReports Kind = "spoof-reports"
	// SpoofReceipts answers the reports that it drops with forged receipts.
	SpoofReceipts Kind = "spoof-receipts"
	// DigestOnly sends alarming digests and never the readings.
	DigestOnly Kind = "digest-only"
	// Flood sends authentic reports and junk as fast as its radio allows.
	Flood Kind = "flood"
	// Frame accuses an honest relay and the storage node of dropping its readings.
	Frame Kind = "frame"
)

// What a captured storage node does.
const (
	// Hide acknowledges alarming readings and then leaves them out of its answers.
	Hide Kind = "hide"
	// HideBatches also keeps their batches from the control center, and so from its backups.
	HideBatches Kind = "hide-batches"
	// DropBeforeAck discards alarming readings as they arrive.
	DropBeforeAck Kind = "drop-before-ack"
	// DropWithWitnesses also discards the reports that carry their digests.
	DropWithWitnesses Kind = "drop-with-witnesses"
	// AskToWait discards those too, and answers each with a wait note, as a node does whose receipts are only late.
	AskToWait Kind = "ask-to-wait"
	// AckUnreplicated acknowledges alarming readings without sending them to a backup.
	AckUnreplicated Kind = "ack-unreplicated"
	// ForgeRows, AlterRows, ReplayRows and DuplicateRows falsify its log and its answers.
	ForgeRows     Kind = "forge-rows"
	AlterRows     Kind = "alter-rows"
	ReplayRows    Kind = "replay-rows"
	DuplicateRows Kind = "duplicate-rows"
	// RewriteLog has its backups confirm one history, and then stands by a second, without alarming readings.
	RewriteLog Kind = "rewrite-log"
	// TwoFaced answers challenges honestly and hides readings from range queries.
	TwoFaced Kind = "two-faced"
	// StallChallenges drops alarming readings and never answers a challenge.
	StallChallenges Kind = "stall-challenges"
	// LyingBackup falsifies its copies of its neighbours' logs.
	LyingBackup Kind = "lying-backup"
	// RefusingBackup stores nothing for its neighbours.
	RefusingBackup Kind = "refusing-backup"
	// Swamp floods its backups and the control center with signed junk, forged
	// reports for the backups to adopt, and requests.
	Swamp Kind = "swamp"
	// Collude captures the primary and both backups, which acknowledge
	// alarming readings and keep none.
	Collude Kind = "collude"
)

// SensorKinds and StorageKinds list every Kind, by what it captures.
var (
	SensorKinds = []Kind{Masking, MaskAndLie, MaskQuietly, DropAlarming, DropVictim, DropInBadWeather, DropInTurns, DropAndVouch, DropBlind,
		AlterDigests, AttractRoutes, InventDigests, SpoilAggregates, Contradict, SpoofReports, SpoofReceipts, DigestOnly, Flood, Frame,
		MaskByHolding, HoldAndLie}
	StorageKinds = []Kind{Hide, DropBeforeAck, DropWithWitnesses, AckUnreplicated, ForgeRows, AlterRows, ReplayRows,
		DuplicateRows, RewriteLog, TwoFaced, StallChallenges, LyingBackup, RefusingBackup, Swamp, Collude, HideBatches, AskToWait}
)

// Config is how an attacker behaves. A zero field takes its default.
type Config struct {
	Kind Kind `yaml:"kind" json:"kind"`
	// Sensors is how many captured sensors are at work in the subregion: 3 by default.
	Sensors int `yaml:"sensors,omitempty" json:"sensors,omitempty"`
	// Budget is the share of the subregion's reports that captured relays may
	// drop between them: 0.02 by default.
	Budget float64 `yaml:"budget,omitempty" json:"budget,omitempty"`
	// Share is the share of its chances that the attacker takes: all by default.
	Share float64 `yaml:"share,omitempty" json:"share,omitempty"`
	// Hold is how long MaskByHolding and HoldAndLie keep a report: 1.5 s by default.
	Hold time.Duration `yaml:"hold,omitempty" json:"hold,omitempty"`
	// The attacker works for On and then behaves for Off, over and over. For
	// DropInTurns, On is the length of a turn: 2 minutes by default.
	On  time.Duration `yaml:"on,omitempty" json:"on,omitempty"`
	Off time.Duration `yaml:"off,omitempty" json:"off,omitempty"`
}

// Validate says what is wrong with the settings, if anything.
func (c Config) Validate() error {
	kinds := slices.Concat(SensorKinds, StorageKinds)
	switch {
	case !slices.Contains(kinds, c.Kind):
		return fmt.Errorf("unknown attacker kind %q: use one of %s", c.Kind, strings.Trim(fmt.Sprint(kinds), "[]"))
	case c.Sensors < 0:
		return fmt.Errorf("an attacker cannot capture %d sensors", c.Sensors)
	case !(c.Budget >= 0 && c.Budget <= 1 && c.Share >= 0 && c.Share <= 1):
		return errors.New("an attacker's budget and share must lie between 0 and 1")
	case c.Hold < 0:
		return fmt.Errorf("an attacker cannot hold a report for %v", c.Hold)
	case c.Hold > 0 && c.Kind != MaskByHolding && c.Kind != HoldAndLie:
		return fmt.Errorf("the attacker %s holds no reports: hold is for %s and %s", c.Kind, MaskByHolding, HoldAndLie)
	case c.On < 0 || c.Off < 0 || c.Off > 0 && c.On == 0:
		return errors.New("an attacker's on and off must not be negative, and off needs on")
	}
	return nil
}

// OnStorage reports whether the attacker captures a storage node rather than sensors.
func (c Config) OnStorage() bool { return slices.Contains(StorageKinds, c.Kind) }

// Attack is one attacker in one subregion, from From up to Until, which may be roster.Never.
type Attack struct {
	Config
	Subregion   int
	From, Until roster.Time
}
