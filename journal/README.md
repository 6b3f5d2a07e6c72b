# The journal

Each file records one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. The files describe the code as it was
when they were written. The [manual](../README.md#documentation) describes it as it is.

## Ten to read first

1. [One hash chain for each start of a storage node](one-chain-per-start.md). How a node can return with an old disk and never be taken for a cheat.
2. [One crossing for each thing](relayed-link.md). The argument for `complete`, and how a node's bytes fell to a seventh.
3. [Witnesses by window, in a bitmap over the roster](witness-encoding.md). What makes eight witnesses affordable on a battery.
4. [A watermark that follows the evidence](moving-watermark.md). Why an all-clear is seconds old instead of 18 s.
5. [Who pays for the guard](sleeping-radio.md). What it takes to last a year and still raise an alarm in a second.
6. [Asking whether anything is dropped, before asking who](whether-before-who.md). How relays that drop readings are found, however many share the work.
7. [Twelve false alarms that the bound did not prevent](false-alarms.md). A proven bound that failed in real weather, and why.
8. [One wrong control clock](wrong-clocks.md). Why no process trusts its own clock.
9. [Sealing history](sealing.md). How history shrinks thirtyfold and stays verifiable.
10. [A third search for wrong answers](third-search.md). Why directed reading finds the faults that random ones miss.

## The link and replication

- [One crossing for each thing](relayed-link.md)
- [Dialling out](dialling-out.md)
- [A primary that keeps a batch back](kept-back.md)
- [Calling a machine that takes no calls](switchboard.md)
- [Halving the link's constants](fewer-constants.md)
- [A resent reading waits only a second for its batch](resends-and-batches.md)
- [One hash chain for each start of a storage node](one-chain-per-start.md)
- [Replicating to both candidate backups](both-backups.md)
- [Every holder keeps every branch](rival-branches.md)
- [Rations in place of caps](no-dead-ends.md)
- [One ration, however many processes](one-ration.md)
- [Finding a hole in a store](damaged-stores.md)
- [Seeing a cut from the radio or the backups](seeing-a-cut.md). **Partly replaced** by [One crossing for each thing](relayed-link.md)
- [When the control center is the one in trouble](control-blind-spots.md)
- [Challenge storms](challenge-storms.md)
- [Links between processes](links.md). **Replaced** by [Dialling out](dialling-out.md)
- [Answering over a backhaul](backhaul.md). **Replaced** by [One crossing for each thing](relayed-link.md)
- [Recovering over a full backhaul](full-backhaul.md). **Replaced** by [One crossing for each thing](relayed-link.md)
- [Each segment and horizon crosses a link once](segments-once.md)

## Answers and their speed

- [The shape of the ledger](ledger-shape.md)
- [A watermark that follows the evidence](moving-watermark.md)
- [Windows before the network began](windows-before-the-start.md)
- [What goes into a proof](proofs.md)
- [Standing queries](streams.md)
- [Arrow, with the label inside](arrow.md)
- [Making verified queries fast](query-speed.md)
- [Making a probe cheap](cheap-probes.md)
- [What wakes a storage process](wake-ups.md)
- [What an answer costs the control process](cheap-answers.md)
- [Sharing a control process between clients](fair-admission.md)
- [Any replica is a good one](any-replica.md)
- [Making replicas add up](replicas-add-up.md)
- [One wrong control clock](wrong-clocks.md)
- [Sealing history](sealing.md)
- [Lost segments, and backups that were unsure](lost-segments.md)

## The radio

- [A radio with no state for a link](radio-model.md)
- [A radio that charges for being on](honest-radio.md)
- [Who pays for the guard](sleeping-radio.md)
- [Routing by position, priced by relative load](geographic-routing.md)
- [Witnesses by window, in a bitmap over the roster](witness-encoding.md)
- [Couriers and lanes for alarming readings](hurrying-alarms.md)
- [Resends, couriers and outages when receipts are slow](resends-asleep.md)
- [Jammed air](jammed-air.md)
- [Room for first tries](pacing-repeats.md)
- [Draining an outage's backlog](draining-a-backlog.md)
- [Routing in a fringe](fringe.md)
- [The last readings that did not come back](stale-courses.md)
- [Carrying alarms along the levee](trains.md)

## Finding attackers

- [What counts as evidence that a relay drops](evidence-of-drops.md)
- [A CUSUM over sets of relays, and getting it under 25 drops](sequential-test.md). **Partly replaced** by [Asking whether anything is dropped, before asking who](whether-before-who.md)
- [Twelve false alarms that the bound did not prevent](false-alarms.md)
- [Asking whether anything is dropped, before asking who](whether-before-who.md)
- [Weights for suspects](naming-suspects.md)
- [The attackers that the detector should fear](quiet-attackers.md)
- [Telling water from an attacker](water-or-attacker.md)
- [Evidence that is fair by construction](fair-evidence.md)

## Alarms and the console

- [Danger alarms](danger-alarms.md). **Partly replaced** by [Danger that is found late](late-danger.md)
- [Danger that is found late](late-danger.md)
- [Which silence is an alarm](crying-wolf.md). **Partly replaced** by [Silence during an outage, and one alarm for it](silence-in-outages.md)
- [Silence during an outage, and one alarm for it](silence-in-outages.md). **Partly replaced** by [Drowned, or only unheard](drowned-or-unheard.md)
- [Drowned, or only unheard](drowned-or-unheard.md)
- [An acknowledgement covers what was shown](acknowledgements.md)
- [One id, one body, from either replica](webhook.md)
- [The console](console.md)
- [A console that stays still](console-live.md)
- [A console that outlives its server, in any number of tabs](console-failover.md)
- [A console that does not mislead](console-truth.md)

## Operating a network

- [Changing a network, and locking out a node](revisions.md)
- [Revisions that must not count](void-revisions.md)
- [What retiring a sensor excuses](retiring.md)
- [Two disks are not enough for an enrolment](enrolment-quorum.md)
- [The supervisor and the directory](supervisor.md)
- [Ordinary accidents](accidents.md)
- [Following the runbooks on separate machines](runbooks.md)
- [Scenario files](scenario-files.md)
- [Real data](real-data.md)
- [Logger files that were misread](logger-layouts.md)

## Checking

- [The checker](checker.md)
- [One assembly for the cluster and the simulation, and where truth comes from](simulation.md)
- [How fast the whole network simulates](simulation-speed.md)
- [One meaning for each fault](one-meaning-of-faults.md)
- [The fault campaign, and every bug that it found](campaign.md)
- [Directing the campaign](directed-campaign.md)
- [What 4,000 seeds still find](last-campaign.md)
- [Drills on real processes](drills.md)
- [Mutating the code](mutation.md)
- [A second reading for safety](safety-review.md)
- [Final independent check](final-check.md)
- [A second judge, and a search for losses](second-judge.md)
- [A third search for wrong answers](third-search.md)
- [Running the faults that had only been read](known-but-unrun.md)
- [Replaced tests, read a second time](replaced-tests.md)
- [A new user's trial, and a review of the design](new-user-trial.md)
- [An independent check of the relayed link](independent-check.md)
- [Growing a running network](growth.md)

## Measurements and the code's shape

- [The baseline](baseline.md)
- [Measuring everything at one commit](measuring.md)
- [Runs on many machines](machines.md)
- [A million sensors again](million-again.md)
- [Where the packages lie](layout.md)
- [Where CI's time went](ci-time.md)
- [One meaning for each word](vocabulary.md)
- [Halving the manual](short-manual.md)

## Runs and rules that are too detailed for the manual

- [Background: the published work](background.md)
- [The figures of the first releases, side by side](figures-0.2.0.md)
- [Measuring query speed](query-figures.md)
- [Measuring the link, outages, failover and growth](link-figures.md)
- [The figures of a million sensors](million-figures.md)
- [What the radio costs](radio-cost.md)
- [The detector's odds, and its study](detector-study.md)
- [The radio's timings and thresholds](radio-rules.md)
- [The servers' timings, rations and rare cases](storage-rules.md)
- [The thresholds of alarms](alarm-rules.md)
- [Each rule of the checker and the campaign](checking-rules.md)
