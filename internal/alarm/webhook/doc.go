// Package webhook tells receivers how one shard's alarms stand, signed as Standard Webhooks describes.
//
// It keeps no queue. Twice a second it compares each alarm with its word, which is what one receiver has had of it, and
// posts the gravest difference. So a slow receiver gets the newest state of each alarm, and nothing is ever corrected.
//
// A desk is one receiver: the network's, or a district's. Sender runs one outbox for each. An outbox is a state machine
// that decides what to post and when, and a poster makes the attempts.
//
// Replicas do not talk about their posts. They wait until an alarm has settled, so they mostly post equal bodies under
// equal ids, and the receiver drops the second. journal/notices.md has the reasons.
//
// Invariants:
//   - One id has one body, of under 20 KB.
//   - Once the replicas agree, the last event about an alarm that is new to the receiver is the true one.
//   - An alarm that may have been announced gets its closed.
//   - A call for action is never paced the first time, nor is a rise to a step that the desk has not had of that alarm.
package webhook
