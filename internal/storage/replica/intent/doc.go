// Package intent keeps a deletion or replacement from changing samples that were written after it began.
//
// An edit can be held up anywhere: in a proxy, in a frozen server, or in the queue of a socket. Its client may meanwhile
// give up and write to the same range. So an edit first declares its intent to the shard's leader, at a time when its
// client is known to wait, and each of its calls names that intent. The leader screens all writes against its open intents,
// and appends an edit only while its intent is still open.
//
// # Invariant
//
// If a write goes into the log after an intent was declared, and before the edit, the edit changes none of its samples.
// A repeat of saved values counts as a write, since its sender is told that they are saved. So does another replacement.
// A write is screened as it is judged, and again as it is appended, against the intents that were declared while it waited.
//
// A write that meets an intent has one of three effects:
//
//   - It shortens a deletion, if it is later than every sample that its series had when the intent was declared. The deletion
//     then ends at the newest of those, which loses it nothing. Most live samples are of this kind.
//   - It is deferred, and its server sends it again, until the edit has landed or [maxHold] has passed. So late and repeated
//     samples cannot starve an edit. Other items of the same call go on.
//   - It ends the intent. The edit then gets wire.Lapsed, and its client must begin again.
//
// For example, a client declares the deletion of a meter whose newest sample is of 12:00. The meter reports 12:01, and is
// confirmed at once. When the deletion arrives, it removes the samples through 12:00.
//
// Intents live in the leader's memory, and count only in the term in which they were declared, because no other leader has
// screened its writes for them. To forget one is always safe.
package intent
