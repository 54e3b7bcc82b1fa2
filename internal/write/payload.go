package write

import (
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// keyLengthBytes bounds what a key's length adds to an item.
const keyLengthBytes = 2

// A sentSpan is a span in a call, and what the last attempt carried of it.
type sentSpan struct {
	span
	// sentTo is how far in the request's items that attempt got, and end how far in its own message.
	sentTo, end uint32
	// declaredTo is how far in the request's items the call's own intent reaches.
	declaredTo                          uint32
	needsKeys, isDeferred, needsArchive bool
}

// measure returns the room that the next attempt needs for its payload.
func (c *call) measure() int {
	size := c.keyBytes
	for i := range c.spans {
		size += c.spans[i].size()
	}
	if !c.queue.hasItems() { // it cannot be cut
		return size
	}
	return min(size, c.server.callBytes)
}

// encode returns a message with as many items as fit room, and the spans that it has reached.
// It returns no spans if all their requests are over.
func (c *call) encode(header wire.WriteRequest, room []byte) (message []byte, sent []sentSpan) {
	message = header.Append(room[:0:len(room)])
	c.payloadAt = len(message)
	c.attempts++
	for i := range c.spans {
		if i%warmSpans == 0 {
			warm(c.spans[i:min(i+warmSpans, len(c.spans))])
		}
		s := &c.spans[i]
		s.sentTo = s.to
		if items := s.request.items.Load(); items != nil {
			sent = c.spans[:i+1]
			if !s.needsKeys && s.size() <= cap(message)-len(message) {
				message = append(message, items.Bytes[s.from:s.to]...)
			} else {
				message = c.appendItems(message, s, items.Bytes[s.from:s.to])
			}
		}
		if s.end = uint32(len(message)); s.sentTo < s.to {
			break
		}
	}
	return message, sent
}

const warmSpans = 64

// warm starts loading spans into the processor's cache. A live one has two or three items, and
// the way to them is three cache misses. Taken a link at a time for many spans, those overlap.
func warm(spans []sentSpan) {
	var buffers [warmSpans]*flow.Buffer
	for i := range spans {
		buffers[i] = spans[i].request.items.Load()
	}
	for i := range spans {
		if buffers[i] != nil {
			vector.Prefetch(buffers[i].Bytes[spans[i].from:spans[i].to])
		}
	}
}

// appendItems appends as many of a span's items as fit, with the keys that the leader has asked for.
func (c *call) appendItems(message []byte, s *sentSpan, items []byte) []byte {
	keys := s.request.keys.Load()
	for len(items) > 0 {
		item, rest, _ := batch.Cut(items) // the splitter has made them
		size := len(items) - len(rest)
		if attempt, isUnknown := c.unknown[item.ID]; isUnknown && s.needsKeys && attempt < c.attempts && len(item.Key) == 0 {
			item.Key, c.unknown[item.ID] = keys.key(item.ID), c.attempts // the key serves the series' later items too
			size += len(item.Key) + keyLengthBytes
		}
		if size > cap(message)-len(message) {
			break
		}
		message, items = item.Append(message), rest
	}
	s.sentTo = s.to - uint32(len(items))
	return message
}

// An itemFinder finds the items of a message by rising indexes, and their spans.
type itemFinder struct {
	message []byte
	spans   []sentSpan
	item    batch.Item
	// passed counts the items up to item, which ends at end.
	passed, end int
}

func (c *call) newItemFinder(message []byte, sent []sentSpan) itemFinder {
	return itemFinder{message: message, spans: sent, end: c.payloadAt}
}

// find sets f.item. It returns nil if the message has no such item, or the item's request is over.
func (f *itemFinder) find(index int) *sentSpan {
	for ; f.passed <= index; f.passed++ {
		item, rest, err := batch.Cut(f.message[f.end:])
		if err != nil {
			return nil
		}
		f.item, f.end = item, len(f.message)-len(rest)
	}
	for int(f.spans[0].end) < f.end {
		f.spans = f.spans[1:]
	}
	if index != f.passed-1 || f.spans[0].request.isOver() {
		return nil
	}
	return &f.spans[0]
}

// includeKeys makes the next attempt carry the keys of some items, and reports whether it will differ from the last.
// It leaves out the series that their senders may not begin.
func (c *call) includeKeys(message []byte, sent []sentSpan, unknown []int) (changed bool, refused overLimit) {
	items := c.newItemFinder(message, sent)
	for _, index := range unknown {
		if s := items.find(index); s != nil && !s.needsKeys {
			s.needsKeys, changed = true, true
		}
	}
	// The calls to all shards need the same requests' keys. Each begins elsewhere, so that they share the work.
	for i := range sent {
		if s := &sent[(i+c.shard.number)%len(sent)]; s.needsKeys {
			_ = c.server.loadKeys(s.request) // an error has failed the request
		}
	}

	if c.unknown == nil {
		c.unknown = make(map[series.ID]int, len(unknown))
	}
	items = c.newItemFinder(message, sent)
	refused = overLimit{}
	for _, index := range unknown {
		s := items.find(index)
		if _, isNoted := c.unknown[items.item.ID]; s == nil || isNoted {
			continue
		}
		if key := s.request.keys.Load().key(items.item.ID); key != nil && c.allowNew(s, items.item.ID, refused) {
			c.unknown[items.item.ID], c.keyBytes, changed = 0, c.keyBytes+len(key)+keyLengthBytes, true
		}
	}
	return changed, refused
}

// noteRefusals gives each request its own.
func (c *call) noteRefusals(message []byte, sent []sentSpan, reply wire.WriteReply) {
	items := c.newItemFinder(message, sent)
	for _, refusal := range reply.Refusals {
		if refusal.Reason == batch.Deferred {
			continue
		}
		if s := items.find(refusal.Item); s != nil && refusal.Reason == batch.Archived {
			s.needsArchive = true
		} else if s != nil {
			refuseItem(s.request, items.item, refusal, reply.Cutoff)
		}
	}
}

// conclude ends the spans that are saved. It returns those for the late queues.
func (c *call) conclude(sent []sentSpan) (late, archived []span) {
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	for i := range sent {
		s := &sent[i]
		advanced := s.from < s.sentTo
		switch s.from = s.sentTo; {
		case s.request.isOver():
		case s.size() == 0:
			s.request.spanSaved()
		case c.pinned && c.leavesForArchive(*s):
			s.request.fail(c.queue.failure("its leader was lost while the write was under way, so send that again"))
		case s.isDeferred && !c.pinned && (s.needsArchive || c.queue == c.queue.archived):
			archived = append(archived, s.span)
		case s.isDeferred && !c.pinned:
			late = append(late, s.span)
		case advanced && !s.needsKeys && !c.pinned:
			// It is larger than a call, so others go before its rest. A rest that an
			// unanswered attempt may have carried stays, since only this call knows of that.
			c.queue.add(s.span)
		default:
			c.keepsDeferred = c.keepsDeferred || s.isDeferred
			continue
		}
		s.request = nil
	}
	c.spans = slices.DeleteFunc(c.spans, func(s sentSpan) bool { return s.request == nil })
	return late, archived
}

// failItem fails the request of one item, so that the others do not wait with it.
// It reports whether the next attempt will differ from the last.
func (c *call) failItem(message []byte, sent []sentSpan, index int, reason string) (changed bool) {
	items := c.newItemFinder(message, sent)
	s := items.find(index)
	if s == nil {
		return false
	}
	s.request.fail(c.queue.failure(reason).Because(fault.Uncompared))
	return true
}

// refuseItem passes on the leader's refusal of an item.
func refuseItem(r *request, item batch.Item, refusal batch.Refusal, cutoff int64) {
	reason := reasonConflict
	if refusal.Reason == batch.Expired {
		reason = reasonRetention
		r.noteExpired(refusal.Count, cutoff)
	} else {
		r.noteConflicts(refusal.Count)
	}
	r.refuse(item.ID, refusal.Count, func() Refusal {
		example := Refusal{Key: item.Key, Time: refusal.Time, Reason: reason}
		samples, _ := new(batch.Decoder).Decode(item.Run) // the splitter has made it
		if at := samples.Between(refusal.Time, refusal.Time); at.Len() > 0 {
			example.Value = at.Values[0]
		}
		return example
	})
}
