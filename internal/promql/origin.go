package promql

import (
	"bytes"
	"errors"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// An origin is the selector from which a vector's series have their labels.
//
// When a label is dropped or overwritten, two series can come to have the same labels. They are then one series,
// or an error if both have a point at one step. They may lie on any shards, so finding them takes every series to
// the root, which an aggregation otherwise avoids. But there are none if all the selected series agree on those
// labels, as is usual. So a plan assumes that, and asks storage before it runs. If it is wrong, it is compiled again.
type origin struct {
	// selectors has one element, and is shared with the vector that reads it.
	selectors []selector.Selector
	stage     *stage
	// The plan takes the series to agree on the labels in assumed. They are known not to on those in differing.
	assumed, differing []string
	// It also takes them to lack those in lacked. Once verified, like is a series that they agree with.
	lacked []string
	like   series.Key
	// isVerified outlasts a failure at a later origin, after which the plan may be opened again.
	isVerified bool
}

// assume reports whether the plan may rely on a claim about the series.
func (o *origin) assume(c distinctness) bool {
	if c.names(o.differing) || o.hasAny(c.lacked) {
		return false
	}
	o.assumed, o.lacked = withNames(withNames(o.assumed, c.alike), c.lacked), withNames(o.lacked, c.lacked)
	return true
}

// withNames adds names to a sorted list, but for those that it has.
func withNames(sorted, names []string) []string {
	for _, name := range names {
		if i, found := slices.BinarySearch(sorted, name); !found {
			sorted = slices.Insert(sorted, i, name)
		}
	}
	return sorted
}

func (o *origin) hasAny(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return len(o.like.Get(name)) > 0 })
}

// isRefuted reports whether storage has shown an assumption to be false.
func (o *origin) isRefuted() bool { return len(o.differing) > 0 || o.hasAny(o.lacked) }

// A distinctness says that a vector's series stay distinct without the labels in alike, and that none of them has those in lacked.
type distinctness struct{ alike, lacked []string }

// names reports whether c is about any of some labels.
func (c distinctness) names(labels []string) bool {
	return overlap(c.alike, labels) || overlap(c.lacked, labels)
}

// An agreement reports whether the plan may rely on a claim. A nil one allows that for none.
type agreement func(distinctness) bool

func (a agreement) covers(c distinctness) bool { return a != nil && a(c) }

// except returns a for series in which some labels have been given other values.
func (a agreement) except(rewritten []string) agreement {
	return func(c distinctness) bool { return !c.names(rewritten) && a.covers(c) }
}

// agreementOfUnion returns the agreement of "or". Series from its two sides that differ only in labels which matching
// drops are in one match group, and so never share a step. Any other label may tell the sides apart, unless both lack it.
func agreementOfUnion(matching grouping, left, right vector) agreement {
	return func(c distinctness) bool {
		ofSides := distinctness{lacked: slices.Clip(c.lacked)}
		for _, name := range c.alike {
			if matching.drops([]string{name}) {
				ofSides.alike = append(ofSides.alike, name)
			} else {
				ofSides.lacked = append(ofSides.lacked, name)
			}
		}
		return left.membersAgreeOn(ofSides) && right.membersAgreeOn(ofSides)
	}
}

// membersAgreeOn reports whether a claim holds for the series that v.members gives.
func (v vector) membersAgreeOn(c distinctness) bool {
	if v.nameless {
		c = distinctness{slices.DeleteFunc(slices.Clone(c.alike), isMetadata), slices.DeleteFunc(slices.Clone(c.lacked), isMetadata)}
	}
	if len(c.alike)+len(c.lacked) == 0 {
		return true
	}
	if v.isUnion && len(v.rewritten) == 0 {
		return v.agreement.covers(c)
	}
	return v.agreementOfGroups().covers(c)
}

// agreementOfGroups returns the agreement of distinct series that keep some or all of v's labels.
func (v vector) agreementOfGroups() agreement {
	own := v.agreement.except(v.rewritten)
	if v.isUnion { // groups may lack the labels that kept its sides apart
		return func(c distinctness) bool { return own.covers(distinctness{lacked: slices.Concat(c.alike, c.lacked)}) }
	}
	return own
}

// verify empties assumed, and moves to differing the labels on which storage shows the series to differ.
func (o *origin) verify(ev *evaluation) error {
	if o.isVerified {
		return nil
	}
	// Most likely no series has any of the labels, but for the selector's name. Then one question settles it.
	var usual series.Key
	if o.stage.Name != "" {
		usual = o.stage.named(nil)
	}
	first, err := o.findUnlike(ev, usual)
	for other := first; other != nil; {
		if other, err = o.findUnlike(ev, first); other == nil {
			break
		}
		o.assumed = slices.DeleteFunc(o.assumed, func(name string) bool {
			differs := !bytes.Equal(other.Get(name), first.Get(name))
			if differs {
				o.differing = append(o.differing, name)
			}
			return differs
		})
	}
	if err != nil {
		return err
	}
	if first == nil {
		first = usual
	}
	if !ev.template.AllowPartial { // or a shard that has not answered may have others
		o.narrowTo(first)
	}
	o.assumed, o.like, o.isVerified = nil, first, true
	return nil
}

// narrowTo selects only the series that agree with key on the assumed labels. That leaves out
// none but those which are saved during the query, and which it therefore need not show.
func (o *origin) narrowTo(key series.Key) {
	o.selectors[0] = slices.Clip(o.selectors[0])
	for _, name := range o.unsure() {
		like := selector.Matcher{Type: labels.MatchEqual, Name: name, Value: string(key.Get(name))}
		o.selectors[0] = append(o.selectors[0], like)
	}
}

// unsure returns the assumed labels, but for a name that the selector fixes.
func (o *origin) unsure() []string {
	isFixed := func(name string) bool { return name == model.MetricNameLabel && o.stage.Name != "" }
	return slices.DeleteFunc(slices.Clone(o.assumed), isFixed)
}

// findUnlike returns a selected series that differs from key in an assumed label, or nil.
func (o *origin) findUnlike(ev *evaluation, key series.Key) (found series.Key, _ error) {
	w := o.stage.Operations[0].Window
	if w.Grid.Steps == 0 || len(o.assumed) == 0 {
		return nil, nil
	}
	req := ev.template
	req.Start, req.End = w.needs()
	isIrregular := o.stage.Name != "" // whether only such series can be found, which sort first
	var selectors []selector.Selector
	for _, name := range o.unsure() {
		unlike := selector.Matcher{Type: labels.MatchNotEqual, Name: name, Value: string(key.Get(name))}
		selectors = append(selectors, append(slices.Clip(o.selectors[0]), unlike))
		isIrregular = isIrregular && unlike.Value == "" && isMetadata(name)
	}
	if isIrregular {
		req.Through = o.stage.lastIrregular()
	}
	for req.Selectors = range slices.Chunk(selectors, selectorsAtOnce(selectors)) {
		err := ev.readStored(req, func(record stream.Record) error {
			if record.Kind() != stream.Piece {
				return nil
			}
			found = bytes.Clone(record.Key())
			return errStopped
		})
		if errors.Is(err, errStopped) {
			return found, nil
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// selectorsAtOnce returns how many copies of a query's selector may go in one request.
// Those of a large one could together pass the limits that the query itself keeps.
func selectorsAtOnce(selectors []selector.Selector) int {
	const smallBytes = 256 << 10
	if selector.Cost(selectors) <= smallBytes && matcherBytes(selectors) <= probeBytes {
		if grown, err := selector.Expand(selector.Patterns(selectors)); err == nil && grown.Bytes <= smallBytes {
			return max(len(selectors), 1)
		}
	}
	return 1
}

// probeBytes limits the text of the selectors that go together, of which each child is sent a copy.
const probeBytes = 2 << 10

func matcherBytes(selectors []selector.Selector) (n int) {
	for _, m := range slices.Concat(selectors...) {
		n += len(m.Name) + len(m.Value)
	}
	return n
}

// verifyOrigins makes sure that the plan assumes nothing false.
func (p *Plan) verifyOrigins(ev *evaluation) error {
	for _, o := range p.origins {
		if err := o.verify(ev); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(p.origins, (*origin).isRefuted) {
		cautious := p.recompile()
		p.result, p.prepare, p.hidden = cautious.result, cautious.prepare, cautious.hidden
	}
	p.origins = nil
	return nil
}
