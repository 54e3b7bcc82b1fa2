package otlp

import (
	"bytes"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/format/gateway"
	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A labeller makes the labels of a resource's series.
//
// Most of that work is on the names: translating, joining, merging with the resource's, and sorting.
// But a point nearly always has the keys of the point before, in the same order. Then only its values are replaced.
type labeller struct {
	gateway.Labels
	attributes attributes
	// If canReplace is set, slots has an entry for each attribute of the last point, in the order in which they were sent.
	slots      []slot
	canReplace bool
	// replaced counts the slots that have the present point's value.
	replaced int
}

// A slot says which label an attribute's key has become.
type slot struct {
	key   []byte
	index int
}

// forget makes the next point take the long way, as it must in another resource or scope, or in a metric of another kind.
func (l *labeller) forget() { l.canReplace = false }

// beginPoint is followed by a call of offer for each of a point's attributes, and then by sealPoint.
func (l *labeller) beginPoint() { l.replaced = 0 }

// offer takes the value of a KeyValue, if its key is the one that the point before had there.
func (l *labeller) offer(pair []byte) {
	if !l.canReplace || l.replaced == len(l.slots) {
		l.forget()
		return
	}
	s := &l.slots[l.replaced]
	key, anyValue, err := cutPair(pair)
	var value []byte
	if err == nil && bytes.Equal(key, s.key) {
		value, err = textOf(anyValue)
	}
	if err != nil || len(value) == 0 || l.Bytes()+len(value) > series.MaxLabelBytes {
		l.forget()
		return
	}
	l.Replace(s.index, value)
	l.replaced++
}

// sealPoint seals the labels of a point, whose metric is of the given kind.
func (l *labeller) sealPoint(point []byte, kind protofield.Tag, r *resource, scope *attributes, names *namer) error {
	if l.canReplace && l.replaced == len(l.slots) {
		return l.Reseal()
	}
	l.attributes.reset()
	sent := 0
	pairs := protofield.Scan(point)
	for ; seek(&pairs, attributeTagOf(kind)); sent++ {
		key, value, err := cutPair(pairs.Bytes)
		if err != nil {
			return err
		}
		l.attributes.add(key, value, names)
	}
	l.slots = l.slots[:0]
	for _, a := range l.attributes.all {
		l.slots = append(l.slots, slot{key: a.key})
	}
	l.attributes.finish()
	hasClash, err := l.seal(r, boundLabelOf(kind), &l.attributes, scope, r.promoted())
	if l.canReplace = err == nil && !hasClash && len(l.attributes.all) == sent; l.canReplace {
		l.findSlots(names)
	}
	return err
}

// seal takes the resource's job and instance, and then the lists' attributes. It reports whether an attribute's name was
// taken, by an earlier label, by the metric's name, or by the label that the series will get for its bound.
func (l *labeller) seal(r *resource, boundLabel string, lists ...*attributes) (hasClash bool, _ error) {
	l.forget()
	l.Reset()
	l.Add(jobLabel, r.job)
	l.Add(instanceLabel, r.instance)
	for _, list := range lists {
		if list.err != nil {
			return false, list.err
		}
		for _, a := range list.all {
			if string(a.name) == model.MetricNameLabel || string(a.name) == boundLabel {
				a.name, hasClash = gateway.Exported(a.name), true
			}
			hasClash = l.Merge(a.name, a.value) || hasClash
		}
	}
	return hasClash, l.Seal()
}

func (l *labeller) findSlots(names *namer) {
	for i := range l.slots {
		name, _ := names.label(l.slots[i].key) // it has done so before
		l.slots[i].index = l.Index(name)
	}
}

// boundLabelOf names the label that holds a bound in the series of a metric of this kind, if there is one.
func boundLabelOf(kind protofield.Tag) string {
	switch kind {
	case histogram:
		return asBucket.label()
	case summary:
		return asQuantile.label()
	}
	return ""
}
