package quorum

import (
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A digest has its piece's whole key, so for short series it costs as much as the piece. A witness therefore goes over to
// blocks: one hash for each run of pieces (stream.Block). The reader hashes the data replica's pieces in the same way, and
// passes them on once the two hashes agree.
//
//	data:     | up  volts  watts | wh  wind ...        the bars are the borders of frames
//	witness:    2 pieces   2 pieces
//
// The first block lies in one frame, and is checked there. The second does not. The reader copies watts, so that
// its frame can go and the next can come, and yields the copy once it has seen wh.
//
// A hash does not say where two replicas differ. After a mismatch the reader opens both inputs again at its cursor,
// and asks for digests for a while. All the rules for replicas that differ are written in terms of those.

// A witness sends so many digests before it goes over to blocks. A query of the last minutes often meets a write that only one
// replica has yet, and should not pay for a mismatch unless it is large. A range of keys is a part of a large job, and does not wait.
// Each mismatch multiplies the number, so replicas that often differ stay with digests.
const (
	plainDigests, plainDigestsInRange = 2048, 1
	plainGrowth, maxPlainDigests      = 4, 1 << 20
)

func firstPlainDigests(req *stream.Request) int {
	if len(req.Through) > 0 || !req.After.IsZero() {
		return plainDigestsInRange
	}
	return plainDigests
}

// A blockCheck is the state of a Reader between the blocks of a witness.
type blockCheck struct {
	// list has the unconfirmed blocks of the witness's record at hand. It is empty unless that record has been begun.
	list stream.BlockList
	// held has copies of the first pieces of the first of those blocks, whose frames have gone. seen is their hash so far.
	held *flow.Buffer
	seen stream.Block
	// isAhead says that the data input has given up records beyond the cursor, which only this witness may confirm.
	// Another might be on the node that has sent them.
	isAhead bool

	// The last block that was confirmed consists of the records in copies, which lie in held,
	// and then the next inFrame pieces of the data input.
	copies  []byte
	inFrame int
}

// checkBlock compares the data input's next pieces with the witness's next block. It confirms that block,
// or holds what the frame at hand has of it, or gives up on blocks and opens the inputs again.
func (q *Reader) checkBlock(data, witness stream.Record) {
	c := &q.blocks
	if len(c.list) == 0 {
		c.list = witness.Blocks()
	}
	switch {
	case data != nil && data.Kind() == stream.Progress: // the witness does not say where its next piece is
		q.data.Pop()
		c.isAhead = true
		q.group.Run.Pause(0) // which tells the parent that the shard is at work
	case data == nil || !q.isWhole(data):
		q.leaveBlocks()
	default:
		if run, seen, isWhole := q.hashBlock(); !q.confirm(seen) && (isWhole || !q.hold(run, seen)) {
			q.leaveBlocks()
		}
	}
}

// hashBlock extends the pieces seen so far by those of the frame at hand, which it does not consume. It stops
// at the end of the witness's next block, and then isWhole is set, or at anything but a piece that could pass.
func (q *Reader) hashBlock() (run []byte, seen stream.Block, isWhole bool) {
	want, _ := q.blocks.list.Cut()
	unread := q.data.Unread()
	rest := unread
	for seen = q.blocks.seen; seen.Pieces < want.Pieces; {
		record, after, err := stream.Cut(rest)
		if err != nil || record.Kind() != stream.Piece || record.Contested() {
			break
		}
		stream.PrefetchHead(after)
		seen.Add(record)
		rest = after
	}
	return unread[:len(unread)-len(rest)], seen, seen.Pieces >= want.Pieces
}

// confirm reports whether seen is the witness's next block, and if so lets its pieces pass.
func (q *Reader) confirm(seen stream.Block) bool {
	c := &q.blocks
	want, rest := c.list.Cut()
	if seen != want || seen.Pieces == 0 {
		return false
	}
	if c.list, c.inFrame, c.isAhead = rest, seen.Pieces-c.seen.Pieces, false; c.seen.Pieces > 0 {
		c.copies, c.seen = c.held.Bytes, stream.Block{}
	}
	if len(rest) == 0 {
		q.witness.Pop()
	}
	return true
}

// hold consumes a run of the data input's pieces, and keeps copies. It fails if there are none, or no memory for them.
func (q *Reader) hold(run []byte, seen stream.Block) bool {
	c := &q.blocks
	if c.held == nil {
		held, err := q.group.Run.NewBuffer(stream.MaxHeldBytes)
		if err != nil {
			return false
		}
		c.held = held
	}
	if len(run) == 0 || len(run) > cap(c.held.Bytes)-len(c.held.Bytes) {
		return false
	}
	c.held.Bytes = append(c.held.Bytes, run...)
	for q.data.Pop(); c.seen.Pieces+1 < seen.Pieces; c.seen.Pieces++ {
		q.data.PeekInFrame()
		q.data.Pop()
	}
	c.seen, c.isAhead = seen, true
	return true
}

func (q *Reader) leaveBlocks() {
	q.plainDigests = min(max(q.plainDigests*plainGrowth, plainDigests), maxPlainDigests)
	q.openInputs()
}

// nextConfirmed returns the next piece of the last block that was confirmed, or nil if it has no more.
func (q *Reader) nextConfirmed() (record stream.Record, err error) {
	switch c := &q.blocks; {
	case len(c.copies) > 0:
		record, c.copies, err = stream.Cut(c.copies)
	case c.inFrame > 0:
		if record, err = q.data.Peek(); err == nil {
			q.data.Pop()
			c.inFrame--
		}
	}
	if record != nil {
		q.noteAgreement(record)
	}
	return record, err
}

// appendConfirmed is AppendReady for blocks. It goes on to the next block only if that lies wholly in the frame at hand.
func (q *Reader) appendConfirmed(dst []stream.Record) []stream.Record {
	for len(dst) < cap(dst) {
		record, err := q.nextConfirmed() // Next meets the same error
		if record != nil {
			dst = append(dst, record)
		} else if err != nil || len(q.blocks.list) == 0 {
			break
		} else if _, seen, _ := q.hashBlock(); !q.confirm(seen) {
			break
		}
	}
	return dst
}

// releaseCopies frees the copies of a block's pieces once all have been yielded.
func (q *Reader) releaseCopies() {
	if c := &q.blocks; c.held != nil && c.seen.Pieces == 0 && len(c.copies) == 0 {
		q.group.Run.Release(c.held)
		c.held = nil
	}
}

// dropBlocks forgets the witness's blocks, and any pieces that wait for one.
func (q *Reader) dropBlocks() {
	q.blocks = blockCheck{held: q.blocks.held}
	q.releaseCopies()
}
