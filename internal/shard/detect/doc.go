// Package detect finds the misbehaviour that no signature proves: nodes that
// lose or delay alarming readings on purpose, and sensors that spoil witness records.
//
// Four tests ask whether something is wrong, and blame then asks who. They read
// nothing but authentic reports. Evidence is dated by the readings' own times, and
// only readings of the last two minutes become evidence, so a control process that
// replays old logs draws no conclusions from them. What it had drawn is on its disk.
//
// # Leeway and limits
//
// Water raises pressure and loss together, so alarming readings are given some leeway. Where they lie in a patch, as
// in a boil, the comparison and the relay test hold them against the ordinary readings of the same spots, each a
// 32nd of the subregion. Those are few, so an attack there takes more drops to find.
//
// A primary that does not adopt a reading within 20 s is named. More evidence is needed while its link may be
// behind: after trouble, in a flood, and for five minutes after a reading was left behind. Alarming readings do not
// prolong that once it lacks more of them than it logs.
//
// To name culprits, the detector weighs all the sets of nodes that could explain the losses. What arrived acquits
// those who carried it, and a likely culprit clears the bystanders on its paths. A note counts only if other notes
// lead to it from the origin.
//
// Losses just before or during a storage node's restart or trouble are no evidence. A node that fails for a moment
// ten times in ten minutes therefore has a node-down alarm, which says that it may be doing so on purpose. Each
// restart counts, and other trouble once in 10 s. Fewer moments raise it too, if far more alarming readings than
// ordinary ones are lost around them. The alarm closes two minutes after the last time.
//
// # The bound on false alarms
//
// The comparison and the relay test are like gamblers. Each stakes a little on a hypothesis, multiplies its stake by
// the likelihood ratio of what happens, and raises the alarm if it comes to hold 1. If no bet is better than fair
// against honest luck, Ville's inequality says that the false alarms are on average no more than the stakes. All
// stakes come from an allowance of one a day for 200 subregions or more, and less in proportion for fewer.
//
// # The four tests
//
// In the first two, a first sending that comes after its deadline counts as lost: see lateness.go.
//
// The comparison finds any number of droppers. The logs show which first sendings were lost, and what they held. An
// attacker can tell alarming readings from ordinary ones, and the weather cannot. So for each few seconds of each
// quarter of a subregion, the test takes the number of losses as given, and asks whether too many of them were
// alarming. That holds however heavy or bursty the loss is.
//
// The relay test finds a few droppers sooner. A sensor that hands on an alarming reading notes whose radio
// acknowledged it, and the note rides in its next report. The test holds each relay's losses against the natural
// loss at that time and place. No one sensor's word may supply more than 30% of an alarm, so a liar cannot easily
// frame a neighbour.
//
// Refusal finds a primary that drops readings before acknowledging them. An unanswered reading goes to a
// neighbouring node, and a healthy primary adopts it from there within seconds.
//
// Spoils finds a sensor that puts false tags into its neighbours' witness records, by which records fail their check
// and who is in them.
//
// # What goes unnoticed
//
// These attackers are found late or never, and their readings surface too:
//
//   - many relays that drop packets without regard to their values, which looks like weather;
//   - one that drops only resends, or only one sensor's readings;
//   - one that holds reports for less than about a second;
//   - one that sees few alarming readings, since evidence comes only with drops;
//   - one that says that it is shedding, or attacks where honest relays are;
//   - a primary that refuses only a few readings while its link is behind, or that has both backups with it;
//   - one that feigns a crash now and then, and drops all readings alike around it.
package detect
