package store

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// MaxCommandBytes is the size of the largest command, but for what a verdict may add.
const MaxCommandBytes = batch.MaxBytes + 64

// A preparation is the scratch memory of one Prepare.
type preparation struct {
	ids     []series.ID
	numbers []uint64
	starts  []uint32 // of the items in their batch
	keys    []series.Key
	indexes map[series.ID]int // in keys
	decoder batch.Decoder
	command []byte
}

var preparations = sync.Pool{New: func() any { return &preparation{indexes: make(map[series.ID]int)} }}

// Judge is how a leader makes a command. It compares a batch with the store, or else lists the items whose keys it needs.
// The verdict is open in pending. Without a reading, it defers the items that take a file to compare.
// The screen may be nil. A bad batch fails with fault.BadRequest. The verdict does not share the batch's memory.
func (s *Store) Judge(
	pending *verdict.Pending, items []byte, replace bool, screen Screen, reading *Reading,
) (_ *verdict.Verdict, unknown []int, err error) {
	judged, unknown, err := s.judgeOnce(pending, items, replace, screen, reading)
	if judged == nil || reading == nil || reading.Fetch == nil || len(reading.Unfetched) == 0 || reading.Failure != nil {
		return judged, unknown, err
	}
	reading.awaited, reading.extracts = reading.Unfetched[0].Item, make(extracts)
	judgeAgain := func() (stillAwaits bool) {
		pending.Close(judged, s.Applied())
		reading.Unfetched = nil
		judged, unknown, err = s.judgeOnce(pending, items, replace, screen, reading)
		return judged != nil && reading.Failure == nil && len(reading.Unfetched) > 0 && reading.Unfetched[0].Item == reading.awaited
	}
	for {
		if err := reading.Fetch(); err != nil {
			reading.Failure, reading.Failed = err, reading.awaited
			return judged, nil, nil
		}
		if extracted := len(reading.extracts); !judgeAgain() || len(reading.extracts) == extracted {
			return judged, unknown, err
		}
		if reading.Archive.Close(); !judgeAgain() { // which plans the next round in an empty batch
			return judged, unknown, err
		}
	}
}

func (s *Store) judgeOnce(
	pending *verdict.Pending, items []byte, replace bool, screen Screen, reading *Reading,
) (_ *verdict.Verdict, unknown []int, err error) {
	judged := pending.Open(s.Applied) // before the view, which then has all of that
	p := preparations.Get().(*preparation)
	defer p.recycle()
	v, err := s.versions.Acquire()
	if err == nil {
		defer v.Release()
		unknown, err = s.prepare(v, p, items, replace)
	}
	if err == nil && len(unknown) == 0 {
		w := verdict.Write{Command: bytes.Clone(p.command), IDs: p.ids, NewIDs: slices.Collect(maps.Keys(p.indexes)), MaxBytes: MaxCommandBytes}
		err = s.compare(v, judged, w, p.screen(v, items, screen), reading)
	}
	if err != nil || len(unknown) > 0 {
		pending.Close(judged, s.Applied())
		return nil, unknown, err
	}
	return judged, nil, nil
}

// Prepare turns a batch into a command that Apply compares, as release fd531f7c does. It is for a store without a log.
func (s *Store) Prepare(items []byte, replace bool) (cmd []byte, unknown []int, err error) {
	v, err := s.versions.Acquire()
	if err != nil {
		return nil, nil, err
	}
	defer v.Release()
	p := preparations.Get().(*preparation)
	defer p.recycle()
	if unknown, err = s.prepare(v, p, items, replace); err != nil || len(unknown) > 0 {
		return nil, unknown, err
	}
	return bytes.Clone(p.command), nil, nil
}

// prepare sets p.command, unless it lacks keys.
func (s *Store) prepare(v *version.View, p *preparation, items []byte, replace bool) (unknown []int, err error) {
	if len(items) > batch.MaxBytes {
		return nil, fault.New(fault.BadRequest, "a batch has %d bytes; the limit is %d", len(items), batch.MaxBytes)
	}
	if err := p.readIDs(items); err != nil {
		return nil, err
	}
	if err := s.findNumbers(v, p.ids, p.numbers); err != nil {
		return nil, s.versions.Notice(err)
	}
	if slices.Contains(p.numbers, 0) {
		unknown, err = s.collectKeys(v, p, items)
		if len(unknown) > 0 || err != nil {
			return unknown, err
		}
	}
	kind := command.Write
	if replace {
		kind = command.Replace
	}
	return nil, p.encode(kind, v.Generation(), items)
}

func (p *preparation) recycle() {
	clear(p.keys)
	clear(p.indexes)
	p.ids, p.starts, p.keys = p.ids[:0], p.starts[:0], p.keys[:0]
	preparations.Put(p)
}

func (p *preparation) readIDs(items []byte) error {
	for at := 0; at < len(items); {
		size, err := batch.Size(items[at:])
		if err != nil {
			return fault.New(fault.BadRequest, "item %d: %v", len(p.ids), err)
		}
		p.ids, p.starts = append(p.ids, series.ReadID(items[at:])), append(p.starts, uint32(at))
		at += size
	}
	p.numbers = slices.Grow(p.numbers[:0], len(p.ids))[:len(p.ids)]
	return nil
}

// collectKeys takes the keys of the new series from the batch, and returns the items that lack one.
func (s *Store) collectKeys(v *version.View, p *preparation, items []byte) (unknown []int, _ error) {
	for i, number := range p.numbers {
		if number != 0 {
			continue
		}
		item, _, _ := batch.Cut(items[p.starts[i]:]) // readIDs has checked it
		if _, known := p.indexes[item.ID]; known {
			continue
		}
		if len(item.Key) == 0 {
			unknown = append(unknown, i)
			continue
		}
		if err := s.checkKey(item); err != nil {
			return nil, err
		}
		p.indexes[item.ID] = len(p.keys)
		p.keys = append(p.keys, item.Key)
	}
	// The margin is for the commands that are in the log and not yet applied.
	if _, next := v.Active.Series.Numbers(); next > segment.MaxNumber-1<<32 {
		return nil, fault.New(fault.BadRequest, "the shard has had %d series, which is its limit", next)
	}
	return unknown, nil
}

func (s *Store) checkKey(item batch.Item) error {
	if err := item.Key.Validate(); err != nil {
		return fault.New(fault.BadRequest, "%v", err)
	}
	switch {
	case item.Key.Generated():
		return fault.New(fault.BadRequest, "series %.200q is generated, and cannot be written", item.Key.String())
	case !s.holds(item.Key):
		return fault.New(fault.BadRequest, "series %.200q does not belong to shard %d", item.Key.String(), s.versions.ID.Shard)
	case s.versions.Hasher.ID(item.Key) != item.ID:
		return fault.New(fault.BadRequest, "series %.200q came with the ID of another", item.Key.String())
	}
	return nil
}

func (p *preparation) encode(kind command.Kind, generation uint64, items []byte) error {
	w := command.NewWriter(p.command[:0], kind, generation, p.keys)
	for i, number := range p.numbers {
		if number == 0 {
			number = w.UseKey(p.indexes[p.ids[i]])
		}
		if t, v, single := batch.Sample(items[p.starts[i]:]); single && !series.IsContested(v) {
			w.AddSample(number, t, v)
			continue
		}
		item, _, _ := batch.Cut(items[p.starts[i]:]) // readIDs has checked it
		if err := p.checkRun(item.Run); err != nil {
			return err
		}
		w.AddRun(number, item.Run)
	}
	p.command = w.Bytes()
	return nil
}

func (p *preparation) checkRun(run batch.Run) error {
	samples, err := p.decoder.Decode(run)
	if err != nil {
		return fault.New(fault.BadRequest, "%v", err)
	}
	if slices.ContainsFunc(samples.Values, series.IsContested) {
		return fault.New(fault.BadRequest, "the NaN %#x is reserved", series.ContestedNaN)
	}
	return nil
}

// CutoffCommand hides and refuses the samples before t. It may move the cutoff back, as far as Purged.
func CutoffCommand(t int64) []byte { return command.WithInteger(command.Cutoff, t) }

// PurgeCommand removes the samples before t for good, or those before the cutoff if that is earlier.
func PurgeCommand(t int64) []byte { return command.WithInteger(command.Purge, t) }

// IsEdit reports whether a command deletes or replaces samples.
func IsEdit(cmd []byte) bool {
	return command.Deletes(cmd) || command.KindOf(cmd) == command.Replace
}
