package command

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
)

// FirstKey is the number that stands for a command's first key. No series has it, or any after it.
const FirstKey = 1 << 60

// A Draft is a Write, a Replace or an Accepted that is taken apart to be changed. It shares that command's memory.
type Draft struct {
	Kind       Kind
	Generation uint64
	Keys       []series.Key

	items []Item
}

// ReadDraft takes a command apart.
func ReadDraft(command []byte) (*Draft, error) {
	var (
		r     Reader
		group [64]Item
	)
	if err := r.ResetUnnumbered(command); err != nil {
		return nil, err
	}
	d := &Draft{Generation: r.Generation, Keys: r.Keys, Kind: KindOf(command)}
	for {
		items, err := r.Read(group[:])
		if err != nil || len(items) == 0 {
			return d, err
		}
		d.items = append(d.items, items...)
	}
}

// Names reports whether an item has the given number.
func (d *Draft) Names(number uint64) bool {
	return slices.ContainsFunc(d.items, func(item Item) bool { return item.Number == number })
}

// NumbersEnd returns one more than the highest number by which an item names its series, or 0.
func (d *Draft) NumbersEnd() (end uint64) {
	for _, item := range d.items {
		if item.Number < FirstKey {
			end = max(end, item.Number+1)
		}
	}
	return end
}

// LeaveOutAll removes every item, and reports whether there was any. The keys stay.
func (d *Draft) LeaveOutAll() bool {
	return d.leaveOut(func(Item) bool { return true })
}

// LeaveOutKeyed removes the items that name their series by a key, and reports whether any did. The keys stay.
func (d *Draft) LeaveOutKeyed() bool {
	return d.leaveOut(func(item Item) bool { return item.Number >= FirstKey })
}

// LeaveOutNumbersFrom removes the items that name their series by a number from first on, and reports whether any did.
func (d *Draft) LeaveOutNumbersFrom(first uint64) bool {
	return d.leaveOut(func(item Item) bool { return first <= item.Number && item.Number < FirstKey })
}

func (d *Draft) leaveOut(matches func(Item) bool) bool {
	before := len(d.items)
	d.items = slices.DeleteFunc(d.items, matches)
	return len(d.items) < before
}

// Encode returns a new command.
func (d *Draft) Encode() []byte {
	w := NewWriter(nil, d.Kind, d.Generation, d.Keys)
	for i := range d.items {
		w.AddUnnumbered(&d.items[i])
	}
	return w.Bytes()
}

// ResetUnnumbered is Reset, with the numbers from FirstKey on for the keys.
func (r *Reader) ResetUnnumbered(command []byte) error {
	err := r.Reset(command)
	for i := range r.Keys {
		r.Numbers = append(r.Numbers, FirstKey+uint64(i))
	}
	return err
}

// AddUnnumbered adds an item that was read after ResetUnnumbered, from a command with the same keys.
func (w *Writer) AddUnnumbered(item *Item) {
	number := item.Number
	if number >= FirstKey {
		number = w.UseKey(int(number - FirstKey))
	}
	w.Add(number, item)
}
