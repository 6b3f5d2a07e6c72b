package logfile

import (
	"fmt"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // named zones must work on machines that have no zone files

	"example.com/levee/internal/platform/lazy"
)

var (
	// zoneCodes are the hours east of UTC of the codes in a header or a USGS tz_cd column.
	zoneCodes = map[string]int{
		"Z": 0, "UTC": 0, "GMT": 0, "AST": -4, "EST": -5, "EDT": -4, "CST": -6, "CDT": -5, "MST": -7, "MDT": -6,
		"PST": -8, "PDT": -7, "AKST": -9, "AKDT": -8, "HST": -10, "CET": 1, "CEST": 2, "MEZ": 1, "MESZ": 2, "EET": 2, "EEST": 3,
		"JST": 9, "AWST": 8, "AEST": 10, "AEDT": 11, "NZST": 12, "NZDT": 13,
	}
	// doubtfulCodes mean several offsets, or may be a word. They settle no zone, but the scenario's must be one of them.
	doubtfulCodes = map[string][]string{
		"BST": {"+1", "+6"}, "IST": {"+1", "+2", "+5:30"}, "WET": {"+0"}, "WEST": {"+1"}, "MET": {"+1"}, "MEST": {"+2"}, "MSK": {"+3"},
		"ADT": {"-3"}, "NST": {"-3:30"}, "NDT": {"-2:30"}, "BRT": {"-3"}, "WAT": {"+1"}, "CAT": {"+2"}, "EAT": {"+3"}, "SAST": {"+2"},
		"PKT": {"+5"}, "ICT": {"+7"}, "WIB": {"+7"}, "HKT": {"+8"}, "SGT": {"+8"}, "PHT": {"+8"}, "KST": {"+9"}, "ACST": {"+9:30"}, "ACDT": {"+10:30"},
	}
	// regions are the zones that files name in words: each one's standard and summer offsets, and its name.
	regions = map[string][3]string{
		"eastern": {"-5", "-4", "America/New_York"}, "central": {"-6", "-5", "America/Chicago"}, "mountain": {"-7", "-6", "America/Denver"},
		"pacific": {"-8", "-7", "America/Los_Angeles"}, "central european": {"+1", "+2", "Europe/Berlin"}, "w. europe": {"+1", "+2", "Europe/Berlin"},
		"british": {"+0", "+1", "Europe/London"}, "greenwich mean": {"+0", "+0", "UTC"}, "coordinated universal": {"+0", "+0", "UTC"},
	}
	zoneInWords = lazy.Regexp(`(?is)^(.*?)(?: (standard|daylight|summer)(?: savings?)?)?(?: time)?\.?$`)
	offsetForm  = lazy.Regexp(`^(?i:UTC|GMT)? ?([+-]) ?(\d\d?)(?::?([0-5]\d)(?::00)?|[.,](\d\d?))?$`)
	// pointMinutes reads what follows an offset's decimal mark. Zones go by quarters of an hour, so 5.5 and 5.30 can only be one.
	pointMinutes = map[string]int{"": 0, "0": 0, "00": 0, "25": 15, "5": 30, "50": 30, "30": 30, "75": 45, "45": 45}

	offsetInText = lazy.Regexp(`(?i:UTC|GMT) ?[+-] ?\d+([:.,]\d+)*`)
	// posixInText matches the names whose sign is the opposite of their offset's: Etc/GMT-1 is UTC+1.
	posixInText = lazy.Regexp(`(?i:Etc/GMT)[+-]\d+`)
	nameInText  = lazy.Regexp(`[A-Z]\w+(/[A-Z][\w+-]+)+`)
	dashes      = strings.NewReplacer("\u2212", "-", "\u2013", "-")
)

func zoneOf(name string) (*time.Location, error) {
	if hours, ok := zoneCodes[name]; ok {
		return time.FixedZone(name, hours*3600), nil
	}
	if m := offsetForm().FindStringSubmatch(name); m != nil && whole(m[2]) <= 14 {
		if minutes, ok := pointMinutes[m[4]]; ok {
			return time.FixedZone(name, whole(m[1]+"1")*(whole(m[2])*3600+(whole(m[3])+minutes)*60)), nil
		}
	}
	if strings.Contains(name, "/") { // so not "Local", which differs between machines
		if zone, err := time.LoadLocation(name); err == nil {
			return zone, nil
		}
	}
	return nil, fmt.Errorf("unknown time zone %q: use UTC, an offset such as -05:00, or a name such as Europe/Amsterdam", name)
}

// zoneIn returns the zone that a heading gives, or "". It returns an offset from UTC
// even if zoneOf cannot read it, so that the file is refused and not taken for UTC.
func zoneIn(heading string) string {
	heading = dashes.Replace(strings.Join(strings.Fields(heading), " "))
	if name := posixInText().FindString(heading); name != "" {
		return "Etc/" + strings.ToUpper(name[len("Etc/"):])
	}
	if offset := offsetInText().FindString(heading); offset != "" {
		return offset
	}
	for _, word := range slices.Backward(slices.Concat(words(heading), nameInText().FindAllString(heading, -1))) {
		if strings.EqualFold(word, "UTC") || strings.EqualFold(word, "GMT") {
			return strings.ToUpper(word)
		}
		if _, err := zoneOf(word); err == nil && word != "Z" || doubtfulCodes[word] != nil {
			return word
		}
	}
	for _, phrase := range phrases(heading) {
		if m := zoneInWords().FindStringSubmatch(phrase); meaningsOf(phrase) != nil || m[2] != "" && !noZone().MatchString(phrase) {
			return phrase
		}
	}
	return ""
}

// meaningsOf returns the zones that a doubtful code or a name in words may stand for, or nil if it is neither.
func meaningsOf(zone string) []string {
	m := zoneInWords().FindStringSubmatch(strings.ToLower(zone))
	switch region, known := regions[m[1]]; {
	case !known:
		return doubtfulCodes[zone]
	case m[2] == "":
		return region[:]
	case m[2] == "standard": // Windows says so all year
		return []string{region[0], region[2]}
	default:
		return region[1:2]
	}
}
