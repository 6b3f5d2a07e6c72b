// Package recovery keeps the key to which a network's backups seal their secrets. See journal/sealed-backups.md.
//
// The key is an X25519 identity of age. A backup needs only its public half, which is in the network's
// recovery.json. The private half is in no backup. It is in up to three places:
//
//   - recovery.key in the network's directory. That exposes nothing, since the directory has every secret that the
//     key protects. The file keeps the earlier keys too, for the backups that were sealed to them.
//   - A spare in the configuration folder of the user who takes the backups, until the third is confirmed. It outlasts
//     the directory, and a restore on the same machine finds it by itself.
//   - The operator's own copy, away from the machine. Commands ask for it until it has been read back.
package recovery
